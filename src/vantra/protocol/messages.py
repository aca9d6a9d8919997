"""Messages between an agent and any coordinator, one MessagePack value per WebSocket frame.

Any message may be lost, repeated, delayed or reordered. Agents repeat a request until it is
answered, and every handler is idempotent. Times are service time unless named `local_`.
"""

import msgspec

from vantra.fleet.model import Loop, Settings
from vantra.protocol.records import AppliedPulse, Observation, VoidReason
from vantra.protocol.rounds import Experiment, Hold

PROTOCOL_VERSION = 1
AGENT_PATH = "/v1/agent"


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Hello(Message, frozen=True):
    """The first message on each connection."""

    loop: str
    incarnation: str
    protocol_version: int = PROTOCOL_VERSION


class ClockRequest(Message, frozen=True):
    local_time: float


class Availability(Message, frozen=True):
    """The agent refuses holds for `rest_seconds` from now, for example after a restart."""

    rest_seconds: float


class AcquireLease(Message, frozen=True):
    experiment_id: str


class RenewLease(Message, frozen=True):
    experiment_id: str
    token: int


class ReleaseLease(Message, frozen=True):
    """Proof of neutral: every write is resolved, and the experiment will never push again.

    `token` is None if the agent saw no grant. Without `void_reason`, it claims completion.
    """

    experiment_id: str
    token: int | None
    pulses: tuple[AppliedPulse, ...] = ()
    void_reason: VoidReason | None = None


class GuardrailViolation(Message, frozen=True):
    channel: str
    value: float  # NaN for a missing or stale reading.
    time: float


class SubmitObservation(Message, frozen=True):
    observation: Observation


class StopConfirmed(Message, frozen=True):
    """The loop neither pushes nor holds."""

    stop_ids: tuple[str, ...]


class Welcome(Message, frozen=True):
    """The reply to `Hello`; sent again when the loop's configuration changes."""

    loop: Loop
    settings: Settings


class Rejected(Message, frozen=True):
    reason: str


class ClockReply(Message, frozen=True):
    local_time: float
    service_time: float
    error_seconds: float  # Bound on the node's own error against service time.


class Assignment(Message, frozen=True):
    """A loop's part of a round. A loop that is reached but not held gets one without `hold`."""

    round_id: int
    hold: Hold | None
    experiments: tuple[Experiment, ...]
    # Merged intervals in which other senders push on the loop's resources.
    neighbor_pushes: tuple[tuple[float, float], ...]


class CancelRound(Message, frozen=True):
    round_id: int


class LeaseGranted(Message, frozen=True):
    """The reply to a successful `AcquireLease` or `RenewLease`."""

    experiment_id: str
    token: int
    expires_at: float


class LeaseDenied(Message, frozen=True):
    experiment_id: str
    is_retryable: bool


class RevokeLease(Message, frozen=True):
    """A request to end the push and send `ReleaseLease`; also for an earlier incarnation's lease."""

    experiment_id: str
    token: int
    incarnation: str
    reason: VoidReason


class LeaseClosed(Message, frozen=True):
    experiment_id: str


class ObservationProcessed(Message, frozen=True):
    """The observation's result is saved, or the observation is discarded."""

    round_id: int


class StopState(Message, frozen=True):
    """The emergency stops in force for the loop; empty if none."""

    stop_ids: tuple[str, ...]


AgentMessage = (
    Hello
    | ClockRequest
    | Availability
    | AcquireLease
    | RenewLease
    | ReleaseLease
    | GuardrailViolation
    | SubmitObservation
    | StopConfirmed
)
CoordinatorMessage = (
    Welcome
    | Rejected
    | ClockReply
    | Assignment
    | CancelRound
    | LeaseGranted
    | LeaseDenied
    | RevokeLease
    | LeaseClosed
    | ObservationProcessed
    | StopState
)

encode_message = msgspec.msgpack.Encoder().encode
decode_agent_message = msgspec.msgpack.Decoder(AgentMessage).decode
decode_coordinator_message = msgspec.msgpack.Decoder(CoordinatorMessage).decode
