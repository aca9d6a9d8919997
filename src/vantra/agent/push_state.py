"""Whether a push may be in force at the actuator, and by when it must have ended."""

from vantra.agent.context import Context
from vantra.agent.limits import Values


class PushState:
    """`token` is set from before the first write under a token until a write without one is confirmed.

    It is set again if an earlier write under that token may have taken effect since.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self.token: int | None = None
        self.revoked_token: int | None = None  # Sent with writes until one is confirmed.
        self.deadline = 0.0
        self.levels: tuple[Values, ...] = ()  # The latest experiment's neutral, and then its targets.
        self.is_rising = False  # The current move has a token.
        self._is_displaced = False  # From a write under a token until the next confirmed move without one.
        self._has_missed_deadline = False

    def assume_push(self, token: int) -> None:
        configuration = self._context.configuration
        self.token = token
        self.deadline = self._context.now + configuration.trial_seconds + configuration.transition_seconds

    def revoke_token(self, token: int) -> None:
        self.revoked_token = max(token, self.revoked_token or 0)

    def extend_deadline(self) -> None:
        """The agent is working on the return, so a watchdog must not take over."""
        self.deadline = max(self.deadline, self._context.now + self._context.configuration.trial_seconds)

    def check_deadline(self) -> None:
        self._has_missed_deadline |= self._is_displaced and self._context.now >= self.deadline

    def record_push_write(self, token: int) -> None:
        self.token, self._is_displaced = token, True

    def record_return(self) -> bool:
        """Call when a move without a token is confirmed. Return whether the push outlasted its deadline."""
        has_missed_deadline = self._has_missed_deadline
        self._is_displaced = self._has_missed_deadline = False
        return has_missed_deadline
