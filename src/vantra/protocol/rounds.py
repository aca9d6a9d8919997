"""Plans. Times are service time: plant seconds on the clock that the coordinators share."""

from enum import StrEnum

import msgspec

from vantra.fleet.model import Loop, Settings

# The `probe_index` of a pulse whose values are in `Experiment.push_values`. No loop has such a probe, so an
# agent refuses the pulse if it, or a node on the way, does not know that field.
EXPLICIT_PROBE_INDEX = 0xFFFF
# A diagnosis beside a sweep has this plus its sweep id as its `priority_id`, so investigations go first.
DIAGNOSIS_PRIORITY_OFFSET = 2**40
AUTOMATIC_ID_OFFSET = 1_000_000  # The ids of the investigations that the service starts are above it.
MIN_OBSERVATION_TIMEOUT_TRIALS = 4.0
MAX_OBSERVATION_TIMEOUT_TRIALS = 20.0
# A round waits half of the rest for its reports, which leaves as long again for their analyses.
OBSERVATION_TIMEOUT_REST_FRACTION = 0.25

# By `RuleId.label` or `NO_RULE`, and then by `HoldRole`. The keys are text, so a record outlasts its rules.
HeldTime = dict[str, dict[str, float]]
NO_RULE = "none"


class HoldRole(StrEnum):
    """Why a loop holds. Time that has several roles counts for the first."""

    RECEIVER = "receiver"  # It reads its channels during a push, or in the reference windows around one.
    SENDER = "sender"
    SETTLING = "settling"  # It waits for the effects of its exploration to end, which includes washouts.
    NOISY_NEIGHBOR = "noisy_neighbor"  # Its exploration would disturb a receiver.
    BYSTANDER = "bystander"  # It could relay a train.
    ALIGNMENT = "alignment"  # It could relay a train, and its next trial waits for the end of a cell.
    IDLE = "idle"  # It is between two of its jobs.
    HANDOVER = "handover"  # Its agent takes over from the tuner, or hands back.
    UNKNOWN = "unknown"


class HoldPosition(StrEnum):
    """Where a loop holds. An agent of release 0.4.0 always uses the default."""

    DEFAULT = "default"  # At its owner's `hold_values` if it does not push, and otherwise at neutral.
    NEUTRAL = "neutral"
    CURRENT = "current"  # At `hold_values` if there are any, and otherwise at its tuner's last values.


def is_automatic(work_id: int) -> bool:
    return AUTOMATIC_ID_OFFSET < work_id < DIAGNOSIS_PRIORITY_OFFSET


def compute_observation_timeout(settings: Settings) -> float:
    """Return how long after its hold a connected agent may submit an observation that others require."""
    seconds = OBSERVATION_TIMEOUT_REST_FRACTION * settings.min_rest_seconds
    trial_count = min(seconds / settings.trial_seconds, MAX_OBSERVATION_TIMEOUT_TRIALS)
    return max(trial_count, MIN_OBSERVATION_TIMEOUT_TRIALS) * settings.trial_seconds


class Pulse(msgspec.Struct, frozen=True, array_like=True):
    """The sender starts to move to the probe at `start`, and back to neutral at `end`."""

    start: float
    end: float
    probe_index: int


class TrainDesign(msgspec.Struct, frozen=True, array_like=True):
    """The distribution of a confirmation's pulses: a uniformly random half of the cells are pushed."""

    start: float
    cell_seconds: float
    cell_count: int
    probe_index: int
    # In a paired train, the other cells push this probe, so that a level which neutral keeps moves both ways.
    opposite_probe_index: int | None = None
    gap_seconds: float = 0.0  # Each cell of a paired train ends with this neutral phase.

    @property
    def end(self) -> float:
        return self.start + self.cell_count * self.cell_seconds


class SlotDesign(msgspec.Struct, frozen=True, array_like=True):
    """The distribution of an interleaved pass: each of its experiments has one pulse, in a random slot."""

    start: float
    slot_seconds: float  # A pulse, and a neutral phase after it.
    pulse_seconds: float
    slot_count: int
    sham_slots: tuple[int, ...] = ()  # Those that no experiment drew.

    @property
    def end(self) -> float:
        return self.start + (self.slot_count - 1) * self.slot_seconds + self.pulse_seconds


class Experiment(msgspec.Struct, frozen=True, array_like=True):
    """One sender under one token. Its pulses are ordered, with neutral phases around each.

    The next experiment on one of the sender's locks starts at least one fleet-wide
    `trial_seconds` after this one ends. Release and the next acquire must fit in that gap.
    """

    id: str  # "<round id>-<index>"
    sender: str
    pulses: tuple[Pulse, ...]
    amplitude: float = 1.0
    train: TrainDesign | None = None  # None for a screening experiment.
    # With `max_concurrent_pushes`, the index below that limit which the lease also locks.
    concurrency_index: int | None = None
    # In a diagnosis, each pulse's parameters that are not neutral. `amplitude` is then the largest
    # fraction of the way to an extreme.
    push_values: tuple[dict[str, float], ...] = ()
    is_sustained: bool = False  # In a diagnosis, its last pulse is as long as the hold cap allows.
    aligned_loops: tuple[str, ...] = ()  # Bystanders of its train that align their trials instead of holding.
    slots: SlotDesign | None = None  # Instead of `train`. The lease spans only the pulse.

    def compute_pulse_values(self, loop: Loop) -> list[dict[str, float]]:
        """Return all parameters of each pulse, or nothing if `loop` does not allow one of the pulses."""
        if not 0 < self.amplitude <= 1:
            return []
        if not self.push_values:
            if all(0 <= pulse.probe_index < loop.probe_count for pulse in self.pulses):
                return [loop.compute_push_values(pulse.probe_index, self.amplitude) for pulse in self.pulses]
            return []
        ranges = {name: sorted((p.low, p.high)) for name, p in loop.parameters.items()}
        if len(self.push_values) == len(self.pulses) and all(
            name in ranges and ranges[name][0] <= value <= ranges[name][1]
            for values in self.push_values
            for name, value in values.items()
        ):
            return [loop.get_neutral_values() | values for values in self.push_values]
        return []

    @property
    def start(self) -> float:
        return self.pulses[0].start

    @property
    def end(self) -> float:
        return self.pulses[-1].end

    @property
    def design(self) -> TrainDesign | SlotDesign | None:
        """The distribution from which the pulses were drawn; None for a screening experiment."""
        return self.train or self.slots

    @property
    def lease_start(self) -> float:
        """A train's lease spans all of its cells, or faults would spare the compact schedules (P6)."""
        return self.train.start if self.train else self.start

    @property
    def lease_end(self) -> float:
        return self.train.end if self.train else self.end


class Hold(msgspec.Struct, frozen=True, array_like=True):
    """A loop is at neutral, apart from its own pulses, from `start` to `end`.

    The agent takes over at the tuner's first trial boundary from `start - trial_seconds` on
    (earlier by the loop's ramp and dwell time, if any), and reads every channel at
    `start + (k + 0.5) * trial_seconds`. The planner leaves room for this in caps and rests.
    """

    loop: str
    start: float
    end: float
    # Experiments whose trains or slots this loop tests for a coupled verdict, fixed before the draw,
    # and those that size a confirmed effect.
    confirmations: tuple[str, ...] = ()
    # Loops whose reported holds the detector needs for those tests.
    required_loops: tuple[str, ...] = ()
    # Neighbors whose `TrialLog` over this hold the detector subtracts or tests.
    covariate_loops: tuple[str, ...] = ()
    # Neighbors that could not be held, because they are offline or excluded.
    unavailable_loops: tuple[str, ...] = ()
    # In a diagnosis, by experiment id and channel id, the other loops that must hold for a recording.
    recordings: dict[str, dict[str, tuple[str, ...]]] | None = None
    # Senders whose requests for another look this hold serves. Other pulses reach it by chance.
    retested_senders: tuple[str, ...] = ()
    # By sender, the false-alarm budget that a new attempt among the `confirmations` spends.
    false_alarm_grants: dict[str, float] = {}
    position: HoldPosition = HoldPosition.DEFAULT


class RoundPlan(msgspec.Struct, frozen=True):
    """A timed plan with at most one hold per loop. Round ids increase across sweeps."""

    id: int
    sweep_id: int  # Minus `priority_id` for work that goes ahead of the sweep.
    start: float
    end: float
    holds: tuple[Hold, ...]
    experiments: tuple[Experiment, ...]
    planned_seconds: HeldTime = {}  # Of all holds together.
    # The holds' `false_alarm_grants`, less those of earlier rounds that remained unused.
    false_alarm_charge: float = 0.0

    @property
    def priority_id(self) -> int:
        """Identifies work that goes ahead of the sweep, such as an investigation; 0 in a round of a sweep."""
        return max(-self.sweep_id, 0)

    @property
    def diagnosis_id(self) -> int:
        """The sweep id of its diagnosis, which may run beside a sweep."""
        return self.priority_id - DIAGNOSIS_PRIORITY_OFFSET if self.priority_id else self.sweep_id

    @property
    def is_diagnosis(self) -> bool:
        return bool(self.experiments and self.experiments[0].push_values and not self.experiments[0].train)

    @property
    def is_investigation(self) -> bool:
        return self.priority_id > 0 and not self.is_diagnosis
