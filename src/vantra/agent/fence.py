"""Token and deadline checks for the server of a fenced actuator. No I/O; time is passed in."""

import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

import msgspec

from vantra.agent.actuation import Actuation, WriteRejectedError


class StaleTokenError(WriteRejectedError):
    """The write's token is revoked, expired or superseded."""


class FenceState(msgspec.Struct, frozen=True):
    """What an actuator's server must save durably before it applies a write."""

    highest_token: int = 0
    revoked_token: int = 0  # This token and all lower ones are refused.
    is_pushing: bool = False


class ActuatorFence:
    """Decides which writes one actuator accepts, and when it reverts to neutral.

    Under one lock, the server makes each write inside `track_write`, and writes neutral from `deadline` on
    until that succeeds. A push that was in force in a restored `state` expires at once.
    `admit_write` and `expire_push` suffice for an actuator whose writes cannot fail.
    """

    def __init__(self, neutral: Mapping[str, float], state: FenceState | None = None) -> None:
        self._neutral = dict(neutral)
        self.state = state or FenceState()
        self.deadline = -math.inf if self.state.is_pushing else math.inf

    @contextmanager
    def track_write(self, actuation: Actuation, now: float) -> Iterator[None]:
        """Like `admit_write`, but a push ends only once the block that applies `actuation` has succeeded."""
        deadline = self.deadline
        self.admit_write(actuation, now)
        admitted = self.state, self.deadline
        if deadline < math.inf and not self.state.is_pushing:
            self.state, self.deadline = msgspec.structs.replace(self.state, is_pushing=True), deadline
        yield
        self.state, self.deadline = admitted

    def admit_write(self, actuation: Actuation, now: float) -> None:
        """Record `actuation`, which the caller then applies, or raise `WriteRejectedError`."""
        token, highest_token = actuation.token, self.state.highest_token
        seconds = actuation.deadline_seconds
        revoked_token = max(
            self.state.revoked_token,
            actuation.revoked_token or 0,
            highest_token if now >= self.deadline else 0,
        )
        if token is None:
            # A step of the return leaves part of the push in force, and its writer may die too.
            is_pushing = self.state.is_pushing and seconds is not None and 0 < seconds < math.inf
            self.state = FenceState(highest_token, revoked_token, is_pushing)
            self.deadline = now + seconds if is_pushing and seconds else math.inf
            return
        minimum_token = max(highest_token, revoked_token + 1)
        if token < minimum_token:
            raise StaleTokenError(f"token={token} is stale; the lowest valid token is {minimum_token}")
        if seconds is None or not 0 < seconds < math.inf:
            raise WriteRejectedError(f"deadline_seconds must be positive and finite, got {seconds!r}")
        self.state = FenceState(token, revoked_token, is_pushing=True)
        self.deadline = now + seconds

    def expire_push(self, now: float) -> Actuation | None:
        """If the push is past its deadline, revoke its token and return the neutral write to apply."""
        return self.revoke_token(self.state.highest_token) if now >= self.deadline else None

    def revoke_token(self, token: int) -> Actuation | None:
        """Refuse `token` from now on. If its push is in force, return the neutral write to apply."""
        state = self.state
        must_revert = state.is_pushing and token >= state.highest_token
        self.state = FenceState(
            state.highest_token, max(state.revoked_token, token), state.is_pushing and not must_revert
        )
        if not must_revert:
            return None
        self.deadline = math.inf
        return Actuation(self._neutral, revoked_token=token)
