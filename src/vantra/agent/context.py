"""What the agent's state machines share: the current time, the configuration and their outputs."""

import math
from enum import StrEnum
from typing import Any

from vantra.agent.clock_offset import ClockOffset
from vantra.agent.limits import LoopConfiguration
from vantra.agent.marker import WriteRecord
from vantra.agent.resolution import Resolution
from vantra.protocol.messages import AgentMessage

_TIME_RESOLUTION_SECONDS = 1e-6
# The last read-back that can confirm an edge comes 3/8 of a trial after it. A source whose samples are
# younger than this always has one by then.
MAX_PROMPT_SAMPLE_AGE_TRIALS = 1 / 3
# Each read converts a sample's time to the local clock anew, with an error below this.
SAMPLE_TIME_ERROR_TRIALS = 0.1
# The longest wait for the next sample. With the default trial, Prometheus drops a series after this long.
MAX_SAMPLE_WAIT_TRIALS = 20


class CallKind(StrEnum):
    APPLY = "apply"
    READ = "read"
    READ_PARAMETERS = "read_parameters"
    CAN_PARTICIPATE = "can_participate"
    PAUSE_CONTROLLER = "pause_controller"
    RESUME_CONTROLLER = "resume_controller"
    SAVE_MARKER = "save_marker"
    FLAG_MARKER = "flag_marker"
    SAVE_LAST_WRITE = "save_last_write"
    LOAD_LAST_WRITE = "load_last_write"


class Call:
    """A request to the runtime to invoke a callback, and later its outcome. It may never finish."""

    __slots__ = (
        "arguments",
        "error",
        "finished_at",
        "is_periodic",
        "kind",
        "last_write",
        "measured_at",
        "result",
        "sample_times",
        "started_at",
    )

    def __init__(self, kind: CallKind, arguments: tuple[Any, ...], started_at: float) -> None:
        self.kind = kind
        self.arguments = arguments
        self.started_at = started_at
        self.measured_at = started_at  # Earlier if `read_parameters` has returned a `DatedReading`.
        self.sample_times: dict[str, tuple[float, float]] = {}  # The earliest and latest of each of those.
        self.last_write: WriteRecord | None = None  # The journal's record when those were returned.
        self.finished_at: float | None = None
        self.result: Any = None
        self.error: BaseException | None = None
        self.is_periodic = kind is CallKind.READ  # Its result alone causes no control transition.

    @property
    def has_succeeded(self) -> bool:
        return self.finished_at is not None and self.error is None


class Context:
    """Times are on the agent's local clock unless they are documented as service time.

    The state machines are level-triggered: each `advance` compares the state with `now`, appends
    outputs and registers, through `poll_deadline`, the next time at which it must run.
    """

    def __init__(
        self, configuration: LoopConfiguration, callbacks: frozenset[CallKind], speed: float
    ) -> None:
        self.configuration = configuration
        self.can_apply = CallKind.APPLY in callbacks
        self.has_readback = CallKind.READ_PARAMETERS in callbacks
        self.has_dated_readback = False  # `read_parameters` has returned a `DatedReading`.
        self.max_sample_age_seconds = 0.0  # Of `read_parameters`, in and since the last complete hold.
        self._recent_sample_age_seconds = 0.0  # Likewise, only since that hold.
        self.has_veto = CallKind.CAN_PARTICIPATE in callbacks
        self.has_controller = CallKind.RESUME_CONTROLLER in callbacks
        self.resolution = Resolution(configuration.owner_limits.steps, configuration.owner_limits.ranges)
        self.speed = speed  # Plant seconds per event-loop second, for network timeouts.
        self.clock = ClockOffset()
        self.needs_clock_sync = False
        # The local clock had not stepped or stopped against service time by this time.
        self.clock_verified_at = -math.inf
        # The agent missed a deadline of its marker, so a watchdog's write may take effect until this time.
        self.watchdog_active_until = -math.inf
        self.now = -math.inf
        self.wakeup_time = math.inf
        self.messages: list[AgentMessage] = []
        self.calls: list[Call] = []
        self.abandoned_calls: list[Call] = []
        self.warnings: list[str] = []

    @property
    def service_time(self) -> float:
        return self.now + self.clock.offset

    @property
    def has_slow_readback(self) -> bool:
        """Whether `read_parameters` returns samples that are too rare for an edge to wait for one."""
        max_seconds = MAX_PROMPT_SAMPLE_AGE_TRIALS * self.configuration.settings.trial_seconds
        return self.max_sample_age_seconds > max_seconds

    @property
    def sample_wait_seconds(self) -> float:
        """How long after a write a read may first see a sample of it. It grows with the sample's age."""
        trial_seconds = self.configuration.trial_seconds
        seconds = min(self.max_sample_age_seconds + 2 * trial_seconds, MAX_SAMPLE_WAIT_TRIALS * trial_seconds)
        return seconds if self.has_slow_readback else 0.0

    @property
    def call_timeout_seconds(self) -> float:
        """One trial, but at least one event-loop second."""
        return max(self.configuration.trial_seconds, self.speed)

    def record_sample_age(self, seconds: float) -> None:
        self.has_dated_readback = True
        self.max_sample_age_seconds = max(self.max_sample_age_seconds, seconds)
        self._recent_sample_age_seconds = max(self._recent_sample_age_seconds, seconds)

    def is_later_sample(self, measured_at: float, previous_measured_at: float) -> bool:
        return (
            measured_at > previous_measured_at + SAMPLE_TIME_ERROR_TRIALS * self.configuration.trial_seconds
        )

    def expire_sample_ages(self) -> None:
        """Call after a complete hold, whose reads show the source's interval. Earlier outages then lapse."""
        self.max_sample_age_seconds, self._recent_sample_age_seconds = self._recent_sample_age_seconds, 0.0

    def poll_deadline(self, time: float) -> bool:
        """Return whether `time` is reached. If not, request a wake-up for it."""
        if self.now + _TIME_RESOLUTION_SECONDS >= time:
            return True
        if time < self.wakeup_time:
            self.wakeup_time = time
        return False

    def start_call(self, kind: CallKind, *arguments: Any) -> Call:
        call = Call(kind, arguments, self.now)
        self.calls.append(call)
        return call

    def poll_pending_call(self, call: Call) -> bool:
        """Return whether to keep waiting for `call`. It is abandoned after its timeout."""
        if call.finished_at is not None:
            return False
        if self.poll_deadline(call.started_at + self.call_timeout_seconds):
            self.abandoned_calls.append(call)
            self.warnings.append(f"{call.kind} did not return within {self.call_timeout_seconds:g} s")
            return False
        return True
