"""Messages between an agent and any coordinator, one MessagePack value per WebSocket frame.

Any message may be lost, repeated, delayed or reordered. Agents repeat a request until it is
answered, and every handler is idempotent. Times are service time unless named `local_`.
"""

import math
import zlib

import msgspec

from vantra.fleet.model import Loop, Settings
from vantra.protocol.alignment import AlignedTrain, AlignmentRecord
from vantra.protocol.records import AppliedPulse, Observation, TrialLog, VoidReason
from vantra.protocol.rounds import Experiment, Hold

PROTOCOL_VERSION = 1
# Raised when `Loop` or `Settings` gains a field. An agent rejects the fields of a higher level.
FEATURE_LEVEL = 1
AGENT_PATH = "/v1/agent"

# A smaller amplitude restarts a pair's tests, which the last digits of a reading must not do.
APPLIED_FRACTION_DIGITS = 2


def compute_endpoint_id(url: str) -> int:
    """Return the short form of a node's address, for `Hello.endpoint_ids` and routes."""
    return zlib.crc32(url.lower().rstrip("/").encode())


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Hello(Message, frozen=True):
    """The first message on each connection."""

    loop: str
    incarnation: str
    protocol_version: int = PROTOCOL_VERSION
    # Unfinished rounds that the agent knows; each that was cancelled is answered with `CancelRound`.
    round_ids: tuple[int, ...] = ()
    # A watchdog only proves neutral. It gets no assignments, and the loop does not count as online.
    is_watchdog: bool = False
    accepts_hints: bool | msgspec.UnsetType = msgspec.UNSET  # Only agents up to release 0.4.0 send it.
    # Stops that bind the agent. Another node may have the only copy, so each holds until it is cleared.
    stop_ids: tuple[str, ...] = ()
    reports_trials: bool = False  # Whether the agent answers `Assignment.report_window`.
    # Whether the agent applies `Experiment.push_values` and can decode `Recommendation`.
    supports_diagnosis: bool = False
    feature_level: int = 0
    max_hold_seconds: float | None = None  # The agent's own cap, if it has one.
    # In its first session: the time since its first trial, in which it may have overwritten another's pushes.
    unseen_seconds: float = 0.0
    keeps_stop_session: bool = False  # Whether the agent applies `NotReady.ends_session`.
    offline_seconds: float = 0.0  # Like `unseen_seconds` in a later session: the time since the previous one.
    accepts_fragments: bool = False  # Whether the agent's transport joins `Fragment` messages.
    endpoint_ids: tuple[int, ...] = ()  # Of the nodes that the agent can dial, if it follows routes.
    accepts_preemption: bool = False  # Whether the agent applies `Assignment.is_preempted`.

    @property
    def is_outdated(self) -> bool:
        """Whether the agent is older than release 0.4.0. A watchdog need only decode its configuration."""
        is_supported = self.feature_level > 0 if self.is_watchdog else self.keeps_stop_session
        return self.accepts_hints is not msgspec.UNSET and not is_supported


class WelcomeReceived(Message, frozen=True):
    version: int


class RoundReceived(Message, frozen=True):
    """Acknowledges each `Assignment`, or each `CancelRound` if `is_cancelled`."""

    round_id: int
    is_cancelled: bool = False


class ClockRequest(Message, frozen=True):
    local_time: float


class Availability(Message, frozen=True):
    """The agent refuses holds for `rest_seconds` from now, for example after a restart."""

    rest_seconds: float
    # True from a veto of `can_participate` until that allows holds again, and then False. None before any.
    has_veto: bool | None = None
    can_align: bool = False  # Whether it can follow `Assignment.aligned_trains`.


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
    # The holder, if it is another incarnation that provably cannot write again.
    incarnation: str | None = None
    # The smallest fraction of a planned push that was in force. Rounding to a declared step does not count.
    applied_fraction: float = 1.0
    # Each pulse's values in force. Empty if they were the planned ones, or for probes if `applied_fraction`
    # is 1.
    applied_values: tuple[dict[str, float], ...] = ()
    # Writes that may have taken effect out of order. Each counts against `max_pushes_per_day`.
    late_write_count: int = 0


class HoldProgress(Message, frozen=True):
    """The sender of a completed experiment held from `start` until at least `end`.

    It is not answered or repeated, because the hold's observation replaces it if it is lost.
    """

    experiment_id: str
    start: float
    end: float


class NeutralProven(Message, frozen=True):
    """The reply to `ProveNeutral`. `highest_token` is the largest that the loop was ever granted."""

    epoch: int
    highest_token: int = 0
    incarnations: tuple[str, ...] = ()  # The processes that have held the lock of this agent's marker.


class GuardrailHeartbeat(Message, frozen=True):
    """Every guardrail reading is fresh and within its limits.

    A loop with a guardrail sends this or `GuardrailViolation` once a trial, until after the last of
    `Assignment.neighbor_pushes`. During one of those, two trials without either count as a stale reading.
    """


class GuardrailViolation(Message, frozen=True):
    channel: str
    value: float  # NaN for a missing or stale reading.
    time: float
    # In a report that a new session repeats: the time since the reading, and that from the violation's first.
    age_seconds: float = 0.0
    duration_seconds: float = 0.0
    time_error: float | None = None  # Bound on the error of `time`. Without it, no delay in transit is seen.


class SubmitObservation(Message, frozen=True):
    observation: Observation


class ReportTrials(Message, frozen=True):
    """Sent once, unanswered, when `Assignment.report_window` ends or its round is cancelled.

    `log.times` starts with the window, or is empty if the agent does not know its tuner's parameters.
    """

    round_id: int
    log: TrialLog


class ReportAlignment(Message, frozen=True):
    """Sent once, unanswered, when the last of `Assignment.aligned_trains` has ended or is given up."""

    round_id: int
    record: AlignmentRecord


class StopConfirmed(Message, frozen=True):
    """The reply to each `StopState`. Unless `stop_ids` is empty, the loop neither pushes nor holds."""

    stop_ids: tuple[str, ...]
    version: int = 0


class Welcome(Message, frozen=True):
    """The reply to `Hello`; sent again when the loop's configuration changes."""

    loop: Loop
    settings: Settings
    version: int = 0  # Increases within one connection.
    epoch: int = 0  # Changes with a restore, after which round ids may repeat.
    acquire_delay_seconds: float = 0.0  # Differs by loop, so that senders do not all acquire at once.
    accepts_trials: bool = False  # Whether the node can decode `ReportTrials`.
    accepts_repeated_reports: bool = False  # Whether it applies `GuardrailViolation.age_seconds`.
    has_recommendation: bool = False  # Whether a `Recommendation` follows at once.
    accepts_alignment: bool = False  # Whether the node can decode `ReportAlignment`.


class NotReady(Message, frozen=True):
    """The reply to `Hello` of a node that can only deliver stops. `Welcome` follows when it is ready."""

    # The node has lost its quorum after `Welcome`. It delivers stops until it is ready, and then disconnects.
    ends_session: bool = False
    # Set if every node would reject the loop. The node answers each `Hello` so, or with `Rejected`.
    rejection_reason: str = ""


class Route(Message, frozen=True):
    """Advice for an agent with `Hello.endpoint_ids`. It is not acknowledged, and a later one replaces it."""

    route: tuple[int, ...]  # Those of the ids to try first if this connection fails.


class Rebalance(Message, frozen=True):
    """The connection is about to close because another worker should serve the agent. Nothing has failed."""

    route: tuple[int, ...] = ()  # As in `Route`.


class Fragment(Message, frozen=True):
    """A part of a large encoded message. On a slow link, each part shows that the node is not silent."""

    data: bytes
    is_last: bool = False


class Rejected(Message, frozen=True):
    reason: str


class ClockReply(Message, frozen=True):
    local_time: float
    service_time: float
    error_seconds: float  # Bound on the node's own error against service time.
    # Changes when service time restarts after the loss of all nodes. Earlier offsets are then invalid.
    timeline: int = 0


class Assignment(Message, frozen=True):
    """A loop's part of a round. A loop that is reached but not held gets one without `hold`."""

    round_id: int
    hold: Hold | None
    experiments: tuple[Experiment, ...]
    # Merged intervals in which other senders push on the loop's resources, with their ramps back.
    neighbor_pushes: tuple[tuple[float, float], ...]
    # For a loop with a guardrail, the shortest trial of those senders: a hung read is reported within it.
    reaction_seconds: float | None = None
    # The (start, end) for `ReportTrials`, if the loop is one of some hold's `covariate_loops`.
    report_window: tuple[float, float] | None = None
    # The longest dwell time plus ramp of those senders, by which a push may outlast its cancellation.
    return_seconds: float = 0.0
    aligned_trains: tuple[AlignedTrain, ...] = ()  # Only for a loop that has sent `Availability.can_align`.
    # The loop ends its hold and its alignment, but the round goes on, so it still watches `neighbor_pushes`.
    is_preempted: bool = False


class CancelRound(Message, frozen=True):
    round_id: int


class LeaseGranted(Message, frozen=True):
    """The reply to a successful `AcquireLease` or `RenewLease`."""

    experiment_id: str
    token: int
    expires_at: float
    closing_seconds: float = 0.0  # `HoldProgress` is due this long after the last edge.
    # On a resource with a guardrail: the push ends at this service time, unless a later reply extends it.
    all_clear_until: float | None = None


class LeaseDenied(Message, frozen=True):
    experiment_id: str
    is_retryable: bool


class RevokeLease(Message, frozen=True):
    """A request to end the push and send `ReleaseLease`; also for an earlier incarnation's lease."""

    experiment_id: str
    token: int
    incarnation: str
    reason: VoidReason
    # For a replacement that has no marker: the time until the holder's hold may reach its cap.
    seconds_to_cap: float | None = None


class ProveNeutral(Message, frozen=True):
    """After a restore: a request to end any push and never use a token of an earlier epoch again."""

    epoch: int  # Every token of this epoch is larger.


class LeaseClosed(Message, frozen=True):
    """The reply to `ReleaseLease`; repeating that request would change nothing."""

    experiment_id: str


class ObservationProcessed(Message, frozen=True):
    """The observation's result is saved, or the observation is discarded."""

    round_id: int


class StopState(Message, frozen=True):
    """The emergency stops in force for the loop; empty if none."""

    stop_ids: tuple[str, ...]
    version: int = 0  # Increases within one connection when `stop_ids` changes.


class Recommendation(Message, frozen=True):
    """The (minimum, maximum) of each parameter that the loop's diagnosis narrows. Repeated, unanswered.

    The agent reports its trials in `report_window`, up to its next hold, under `OPERATION_ROUND_ID`.
    """

    sweep_id: int
    ranges: dict[str, tuple[float, float]]
    report_window: tuple[float, float] | None = None


AgentMessage = (
    Hello
    | WelcomeReceived
    | RoundReceived
    | ClockRequest
    | Availability
    | AcquireLease
    | RenewLease
    | ReleaseLease
    | HoldProgress
    | NeutralProven
    | GuardrailHeartbeat
    | GuardrailViolation
    | SubmitObservation
    | ReportTrials
    | ReportAlignment
    | StopConfirmed
)
CoordinatorMessage = (
    Welcome
    | NotReady
    | Route
    | Rebalance
    | Fragment
    | Rejected
    | ClockReply
    | Assignment
    | CancelRound
    | LeaseGranted
    | LeaseDenied
    | RevokeLease
    | ProveNeutral
    | LeaseClosed
    | ObservationProcessed
    | StopState
    | Recommendation
)

encode_message = msgspec.msgpack.Encoder().encode
decode_agent_message = msgspec.msgpack.Decoder(AgentMessage).decode
decode_coordinator_message = msgspec.msgpack.Decoder(CoordinatorMessage).decode


def is_valid_assignment(assignment: Assignment) -> bool:
    """Return whether each experiment has a pulse, and each interval is finite and ordered."""
    intervals = [(pulse.start, pulse.end) for e in assignment.experiments for pulse in e.pulses]
    intervals += assignment.neighbor_pushes
    intervals += [(train.start, train.end) for train in assignment.aligned_trains]
    if any(train.cell_seconds <= 0 for train in assignment.aligned_trains):
        return False
    if assignment.report_window:
        intervals.append(assignment.report_window)
    if assignment.hold:
        intervals.append((assignment.hold.start, assignment.hold.end))
    has_pulses = all(experiment.pulses for experiment in assignment.experiments)
    return has_pulses and all(-math.inf < start <= end < math.inf for start, end in intervals)
