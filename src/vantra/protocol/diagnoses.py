"""Diagnoses: response curves, recommended limits, and the harm in a sender's ordinary operation.

Times are service time. Values are in the parameter's unit, and effects in the channel's. Harm is an effect
against the channel's goal; on a channel without a goal, it is the effect's size.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec

from vantra.protocol.verdicts import UndecidedReason, Verdict

# The `round_id` of the trial reports that answer a `Recommendation`. No round has this id.
OPERATION_ROUND_ID = 0
OUTDATED_AGENT_REASON = "outdated_agent"  # The sender's agent, or its node, cannot push explicit values.
SHORTENED_REASON = "shortened"  # A sustained check was too short to rule out a slow part.
# These two are also derived when a result is read.
NOT_SUSTAINED_REASON = "not_sustained"  # The result is from a release that made no sustained check.
UNDECIDED_REASON = "undecided"  # The pair has no current, final verdict to diagnose.

Moment = Literal["mean", "variance"]
UnmeasuredReason = Literal["not_diagnosed", "diagnosis_running", "incomplete", "no_trials"]
Shape = Literal["none", "linear", "quadratic", "dead_zone", "saturation", "step", "peak", "irregular"]


class Tolerance(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The harm that is acceptable on `channel` of `receiver` (default: of every receiver).

    It applies to all senders together.
    """

    channel: str
    harm: float
    receiver: str | None = None
    # For a level, such as a charge: `harm` is then the acceptable change within this time.
    horizon_seconds: float | None = None


class DiagnosisRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Without `senders` and `pairs`, it selects every harmful coupling.

    A sender stands for all of its couplings, and a (sender, receiver) pair also for the harmful ones.
    """

    senders: tuple[str, ...] = ()
    pairs: tuple[tuple[str, str], ...] = ()
    tolerances: tuple[Tolerance, ...] = ()  # Other channels use `min_effect`.
    # Skip the senders whose diagnosis is current. The others keep their earlier tolerances.
    is_incremental: bool = False

    def list_named_senders(self) -> set[str]:
        return {*self.senders, *(sender for sender, _ in self.pairs)}


class DiagnosisPolicy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Keeps limits and harms current without an operator. It is off by default because it moves setpoints
    # beyond a reviewed plan; turn it on once the cost of a diagnosis is known. See journal/diagnosis.md.
    runs_after_sweeps: bool


class SenderPlan(msgspec.Struct, frozen=True):
    sender: str
    owner: str
    receivers: tuple[str, ...]
    held_neighbors: tuple[str, ...]  # Other senders that reach the measured channels.
    push_ranges: dict[str, tuple[float, float]]


class DiagnosisPlan(msgspec.Struct, frozen=True):
    """The expected cost of a request."""

    pair_count: int
    held_loop_count: int
    held_loop_hours: float
    pulse_count: int
    senders: tuple[SenderPlan, ...]
    duration_hours: float = 0.0  # With rests, and without blackouts.
    limiting_reasons: tuple[UndecidedReason, ...] = ()  # The cost covers only what these limits allow.


class CurvePoint(msgspec.Struct, frozen=True, gc=False):
    """The measured steady-state change when the parameter moves from neutral to `value`."""

    value: float
    effect: float
    effect_error: float  # Standard error of `effect`.


class SideResponse(msgspec.Struct, frozen=True):
    """The most probable shape between neutral and one extreme. It is "none" unless a response is confirmed.

    `shape_probability` is then that of no response at all.
    """

    side: Literal["low", "high"]
    shape: Shape
    shape_probability: float
    knee: float | None  # The value at which a dead zone ends, a saturation starts, or a step or peak lies.
    largest_effect: float
    largest_effect_error: float | None = None  # Its standard error. None in results without sustained checks.


class ResponseCurve(msgspec.Struct, frozen=True):
    """One channel's response to one parameter, with the other parameters at neutral."""

    parameter: str
    sides: tuple[SideResponse, ...]
    points: tuple[CurvePoint, ...]
    # The fitted curve, linear between these increasing values.
    values: tuple[float, ...]
    effects: tuple[float, ...]


class JointCheck(msgspec.Struct, frozen=True):
    """A measurement with several parameters away from neutral together."""

    values: dict[str, float]
    effect: float
    effect_error: float
    exceeds_tolerance: bool


class SustainedCheck(JointCheck, frozen=True):
    """The steady-state effect of a push that was as long as the hold cap allows."""

    seconds: float


class ChannelDiagnosis(msgspec.Struct, frozen=True):
    receiver: str
    channel: str
    moment: Moment
    unit: str
    goal: Literal["minimize", "maximize"] | None
    min_effect: float
    tolerance: float
    time_constant_seconds: float
    delay_seconds: float
    curves: tuple[ResponseCurve, ...]
    joint_checks: tuple[JointCheck, ...]
    unheld_loops: tuple[str, ...]  # Of the verdict: the effect is direct, or through one of them.
    sustained_checks: tuple[SustainedCheck, ...] = ()  # In their order, so those at the limits come last.
    slow_lag_seconds: float | None = None  # Of a second, slower part of the response, which `curves` include.
    # By parameter, the minimum and maximum beyond which a slow part that `curves` lack could do harm.
    steady_ranges: dict[str, tuple[float, float]] = {}
    # Of a level, which keeps moving during a push. `curves` and `tolerance` are changes within this time.
    horizon_seconds: float | None = None
    has_excursion_harm: bool = False  # A limit is set by isolated excursions, whose mean `curves` include.
    sender_count: int = 1  # `tolerance` is one of this many equal parts of the stated one.


class ParameterLimit(msgspec.Struct, frozen=True):
    """A recommended range. `low` and `high` replace the fleet's fields of the same names."""

    loop: str
    parameter: str
    low: float
    high: float
    neutral: float
    configured_low: float
    configured_high: float
    # The (receiver, channel) that sets each end. None if the end is the furthest value that may be pushed.
    low_cause: tuple[str, str] | None
    high_cause: tuple[str, str] | None

    @property
    def is_narrowed(self) -> bool:
        return (self.low, self.high) != (self.configured_low, self.configured_high)


class Diagnosis(msgspec.Struct, frozen=True):
    """The result for one sender. A later one has a larger `sweep_id`, and no smaller `token`."""

    sender: str
    sweep_id: int
    decided_at: float
    tokens: tuple[int, ...]
    amplitude: float  # Below 1, a guardrail kept the pushes, and so the limits, within this fraction.
    limits: tuple[ParameterLimit, ...]
    channels: tuple[ChannelDiagnosis, ...]
    tolerances: tuple[Tolerance, ...]
    receivers: tuple[str, ...]
    # Receivers that the limits may not protect, with an `UndecidedReason` or one of the reasons above.
    incomplete_receivers: dict[str, str]

    @property
    def token(self) -> int:
        return max(self.tokens, default=0)


class DiagnosisRecord(Diagnosis, frozen=True):
    """A diagnosis as it is stored, with the verdict of each receiver at that time."""

    verdicts: tuple[Verdict, ...]
    # The length of the shortest sustained check: 0 without any, and None in results of earlier releases.
    sustained_seconds: float | None = None
    fleet_version: int = 0  # Whose goals the limits follow; 0 if not recorded.
    # When each of `tolerances` was given, which determines its unit. Empty if not recorded.
    tolerance_times: tuple[float, ...] = ()
    # Earlier couplings, with only the harms that the fleet's probes and channels cannot measure again.
    # `limits` stay within their ranges, but they leave the diagnosis current and complete.
    retained_verdicts: tuple[Verdict, ...] = ()

    def list_protected_receivers(self) -> list[str]:
        return sorted({*self.receivers, *(verdict.receiver for verdict in self.retained_verdicts)})

    def list_incomplete_receivers(self) -> dict[str, str]:
        """Return the reason for each of `receivers` that the limits may not protect."""
        reasons = dict.fromkeys(
            self.receivers if self.sustained_seconds is None else (), NOT_SUSTAINED_REASON
        )
        return reasons | list_provisional_receivers(self.verdicts) | self.incomplete_receivers


def list_provisional_receivers(verdicts: Iterable[Verdict]) -> dict[str, str]:
    """A provisional verdict may lack a harmed channel, which a diagnosis then does not measure."""
    return {verdict.receiver: UNDECIDED_REASON for verdict in verdicts if verdict.is_provisional}


class ChannelHarm(msgspec.Struct, frozen=True):
    """The harm that the sender's recent trials do, according to the measured curves."""

    sender: str
    receiver: str
    channel: str
    moment: Moment
    unit: str
    tolerance: float
    mean_harm: float  # Trials that help count as 0. With an `unmeasured_share`, it is a lower bound.
    harmful_share: float  # Of the trials, those whose harm exceeds `tolerance` or is not measured.
    # Since when the share has been clearly above its lowest level since the diagnosis.
    drifted_since: float | None
    lowest_share: float
    updated_at: float
    unheld_loops: tuple[str, ...] = ()
    unmeasured_share: float = 0.0  # The part of `harmful_share` for which the curves do not hold.
    # The part of `mean_harm` that ends if each value is clipped to the limits. None if not recorded.
    removable_harm: float | None = None


class RemovedHarm(msgspec.Struct, frozen=True):
    """The sender's recent trials stay within the tolerance of a channel that `verdict` lists."""

    verdict: Verdict
    channel: str
    moment: Moment


class Operation(msgspec.Struct, frozen=True):
    """Where a sender runs outside holds. Older trials have exponentially less weight."""

    sender: str
    sweep_id: int  # Of the diagnosis.
    updated_at: float
    trial_count: float  # The total weight.
    # By parameter, the share of trials in equal bins from `configured_low` to `configured_high`.
    histograms: dict[str, tuple[float, ...]]
    harms: tuple[ChannelHarm, ...]


class DiagnosisView(msgspec.Struct, frozen=True):
    diagnosis: Diagnosis | None
    # The configuration of one of its loops, or one of the sender's harmful couplings, has changed since.
    is_outdated: bool
    operation: Operation | None
    sustained_seconds: float | None = None  # See `DiagnosisRecord`.
    running_receivers: tuple[str, ...] = ()  # Those that the active sweep is diagnosing for this sender.


class LimitRow(ParameterLimit, frozen=True):
    """A row of the exported recommendations."""

    owner: str
    sweep_id: int
    is_outdated: bool
    is_complete: bool  # False if the diagnosis has `incomplete_receivers`.
    incomplete_receivers: dict[str, str]
    sustained_seconds: float | None  # See `DiagnosisRecord`.


class HarmTotal(msgspec.Struct, frozen=True):
    """The harm that all senders do to one channel together."""

    mean_harm: float  # The sum over the measured senders. It is a lower bound unless `is_complete`.
    tolerance: float | None  # The stated one, which the senders share.
    sender_count: int
    is_complete: bool


class HarmRow(ChannelHarm, frozen=True):
    sender_owner: str = ""
    receiver_owner: str = ""
    is_outdated: bool = False
    is_complete: bool = True  # For this receiver.
    horizon_seconds: float | None = None  # See `ChannelDiagnosis`.
    total: HarmTotal | None = None  # Of a mean that several senders harm.


class UnmeasuredPair(msgspec.Struct, frozen=True):
    """A harmful coupling whose harm in ordinary operation is unknown."""

    sender: str
    receiver: str
    reason: UnmeasuredReason
