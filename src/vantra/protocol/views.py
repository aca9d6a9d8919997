"""What readers of the map receive. Times are service time; sizes are in the channel's unit."""

from collections.abc import Sequence
from enum import StrEnum
from operator import attrgetter
from typing import Any, Generic, Literal, TypeVar

import msgspec
from msgspec.structs import astuple

from vantra.fleet.difference import FleetDifference
from vantra.fleet.model import Loop, ParameterAmplitudes
from vantra.fleet.visibility import UNRESTRICTED, Visibility
from vantra.protocol.fleets import PendingChange
from vantra.protocol.reasons import ReasonDescription
from vantra.protocol.verdicts import Effect, EvidenceTrace, TimeSpan, UndecidedReason, Verdict

DEFAULT_PAGE_SIZE = 100
MAX_PAGE_SIZE = 10_000

Item = TypeVar("Item")


class ResultPage(msgspec.Struct, Generic[Item], frozen=True):
    """Following `next_cursor`, on any node, continues the snapshot at `revision`."""

    items: list[Item]
    total_count: int | None  # None where counting would read the whole map.
    revision: int
    next_cursor: str | None


class PairStatus(StrEnum):
    COUPLED = "coupled"
    UNCOUPLED = "uncoupled"
    UNCOUPLED_AT_REDUCED_AMPLITUDE = "uncoupled_at_reduced_amplitude"
    OPEN = "open"  # No verdict yet; a sweep is working on it.
    UNDECIDED = "undecided"  # No verdict; see `reason`.
    NOT_MEASURED = "not_measured"  # No sweep has covered it.
    NO_SHARED_RESOURCE = "no_shared_resource"  # No resource of the sender reaches a receiver's channel.
    MONITOR_ONLY_SENDER = "monitor_only_sender"


class EffectRow(msgspec.Struct, frozen=True, gc=False):
    """The steady-state change of one channel under one probe: of its mean, or of its standard deviation."""

    channel: str
    probe_index: int
    effect: float
    effect_error: float
    baseline: float
    lag_seconds: float | None
    moment: Literal["mean", "variance"]
    longest_push_seconds: float | None  # None if not recorded.
    min_effect: float | None  # Of the channel, at the time of the verdict. None if not recorded.
    # The channel integrates the effect, which is the change within this time and does not settle. Else None.
    horizon_seconds: float | None
    rate_per_hour: float | None  # Of such an effect.


class BoundRow(msgspec.Struct, frozen=True, gc=False):
    """The smallest effect on a channel that the evidence excludes, for lags of up to `lag_seconds`."""

    channel: str
    ruled_out_effect: float
    lag_seconds: float | None  # None if not recorded.
    # A response that the sender's own trials keep on is excluded only if it ends within this time after its
    # cause. None if not recorded.
    release_seconds: float | None
    # The smallest such response that is excluded. None if not recorded, or if no release is excluded.
    release_effect: float | None
    raw_effect: float | None  # See `ChannelBound.raw_effect`.
    horizon_seconds: float | None  # Of a counter: the sizes are changes of its increase within this time.


class VerdictFields(msgspec.Struct, frozen=True, gc=False):
    """A `Verdict` with named fields."""

    sender: str
    receiver: str
    coupled: bool
    channel: str
    probe_index: int
    rise: float
    fall: float
    threshold: float
    effect: float
    effect_error: float
    ruled_out_effect: float
    baseline: float
    amplitude: float
    p_value: float | None
    tokens: tuple[int, ...]
    version: int
    sweep_id: int
    decided_at: float
    ruled_out_lag_seconds: float | None
    probe_count: int | None
    token: int
    unheld_loops: tuple[str, ...]
    longest_push_seconds: float | None
    is_provisional: bool
    revised_at: float | None
    noise_units: tuple[tuple[str, float], ...]
    parameter_amplitudes: ParameterAmplitudes
    evidence_spans: tuple[TimeSpan, ...]
    effects: Sequence[EffectRow]
    bounds: Sequence[BoundRow]
    earlier_bounds: Sequence[BoundRow]
    rate_per_hour: float | None  # Of the confirmed effect, if the channel integrates it.


class VerdictRow(VerdictFields, frozen=True, gc=False):
    """A row of an export, and a superset of a `verdicts.jsonl` row."""

    is_outdated: bool = False  # The configuration of the sender or receiver changed after `decided_at`.


# The leading fields that a row copies from a `Verdict`.
get_copied_fields = attrgetter(*VerdictFields.__struct_fields__[:-4])


def _build_effect_row(effect: Effect) -> EffectRow:
    fields: tuple[Any, ...] = (*astuple(effect), effect.rate_per_hour)
    return EffectRow(*fields)


def build_verdict_row(verdict: Verdict, is_outdated: bool = False) -> VerdictRow:
    fields: tuple[Any, ...] = (
        *get_copied_fields(verdict),
        [_build_effect_row(effect) for effect in verdict.list_effects()] if verdict.coupled else [],
        [BoundRow(*astuple(bound)) for bound in verdict.bounds],
        [BoundRow(*astuple(bound)) for bound in verdict.earlier_bounds],
        verdict.rate_per_hour,
        is_outdated,
    )
    return VerdictRow(*fields)


class EffectView(EffectRow, frozen=True, gc=False):
    """An effect in the terms of the fleet's configuration."""

    resources: tuple[str, ...]  # Through which the sender reaches the channel.
    push_values: dict[str, float]  # Empty if the sender has changed since.
    unit: str
    goal: Literal["minimize", "maximize"] | None
    percent: float | None  # Of |baseline|. None if that is within noise of zero, and for a variance.
    harmful: bool | None  # Against `goal`, or a rise of the standard deviation. None without a goal.


class BoundView(BoundRow, frozen=True, gc=False):
    """A bound in the terms of the fleet's configuration."""

    resources: tuple[str, ...]
    unit: str


class VerdictView(VerdictFields, frozen=True, gc=False):
    """A verdict in the terms of the fleet's configuration.

    `harmful` covers all `effects`. The other fields that an effect also has describe the confirmed one.
    """

    effects: Sequence[EffectView]
    bounds: Sequence[BoundView]
    earlier_bounds: Sequence[BoundView]
    sender_owner: str
    receiver_owner: str
    resources: tuple[str, ...]
    push_values: dict[str, float]
    neutral_values: dict[str, float]  # Empty, like `covered_pushes`, if the sender has changed since.
    unit: str
    goal: Literal["minimize", "maximize"] | None
    percent: float | None
    harmful: bool | None  # True if any effect is harmful; else None if any has no goal.
    is_outdated: bool  # The configuration of the sender or receiver changed after `decided_at`.
    covered_pushes: list[dict[str, float]]
    covered_hours: list[tuple[int, int]]  # The whole hours of the day, in UTC, that `evidence_spans` touch.


class EarlierHarm(msgspec.Struct, frozen=True, gc=False):
    """The largest harmful effect in a pair's saved verdict. The fields are as in `EffectView`."""

    sweep_id: int
    channel: str
    moment: Literal["mean", "variance"]
    effect: float
    unit: str
    horizon_seconds: float | None


class EstimateView(msgspec.Struct, frozen=True, gc=False):
    """What the readings show so far of a pair's least cleared test. It is no verdict."""

    sender: str
    receiver: str
    is_suspect: bool  # The pair looks coupled, but no randomized train has confirmed it.
    is_open: bool
    reason: UndecidedReason | None
    channel: str
    moment: Literal["mean", "variance"]
    effect: float
    effect_error: float
    ruled_out_effect: float
    unit: str
    goal: Literal["minimize", "maximize"] | None
    harmful: bool | None
    resources: tuple[str, ...]
    push_values: dict[str, float]
    neutral_values: dict[str, float]
    open_rules: tuple[str, ...]  # The rules that keep the pair from a verdict, such as `raw_readings`.
    horizon_seconds: float | None = None  # As in `EffectRow`.
    earlier_harm: EarlierHarm | None = None  # The estimate may be of another push, which helps.


class PairSummary(msgspec.Struct, frozen=True, gc=False):
    """`status` is that of the newest verdict, if any, even if a later sweep set `is_open` or `reason`."""

    sender: str
    receiver: str
    status: PairStatus
    is_open: bool = False
    reason: UndecidedReason | None = None
    unheld_loops: tuple[str, ...] = ()  # If coupled: the sender acts directly or through one of them.
    is_outdated: bool = False  # Of the verdict. An archived map has it only for those that it keeps.
    decided_at: float | None = None  # Likewise. A sweep whose work does not fit renews the oldest first.


class PairView(msgspec.Struct, frozen=True):
    """An archived map has no `trace` or `undecided_bounds`, and a `verdict` only for a pair once coupled."""

    sender: str
    receiver: str
    status: PairStatus
    is_open: bool
    reason: UndecidedReason | None
    verdict: VerdictView | None
    trace: EvidenceTrace | None
    revision: int
    reason_description: ReasonDescription | None
    undecided_bounds: list[BoundView]  # What the sweep had ruled out when it stopped.
    estimate: EstimateView | None  # Of an open or undecided pair.


class PairFilter(msgspec.Struct, frozen=True):
    """All given conditions must hold. The statuses OPEN and UNDECIDED ignore an older verdict."""

    status: PairStatus | None = None
    reason: UndecidedReason | None = None
    loop: str | None = None
    resource: str | None = None
    visibility: Visibility = UNRESTRICTED


class MapCoverage(msgspec.Struct, frozen=True):
    """The counts add up to `pair_count`. An open or undecided pair is one despite an older verdict."""

    pair_count: int
    coupled_count: int
    uncoupled_count: int
    reduced_amplitude_count: int
    open_count: int
    undecided_count: int
    not_measured_count: int
    undecided_reasons: dict[UndecidedReason, int]
    revision: int
    outdated_count: int = 0  # Of the first three counts, the verdicts from before a fleet change.


class CouplingFilter(msgspec.Struct, frozen=True):
    """All given conditions must hold. `loop` and `owner` match either end of a pair."""

    harmful: bool | None = None  # True also selects channels without a goal, which may be harmed.
    loop: str | None = None
    sender: str | None = None
    receiver: str | None = None
    resource: str | None = None
    owner: str | None = None
    visibility: Visibility = UNRESTRICTED


class LoopCouplings(msgspec.Struct, frozen=True):
    loop: str
    incoming: list[VerdictView]
    outgoing: list[VerdictView]
    revision: int


class LoopPairs(msgspec.Struct, frozen=True):
    loop: Loop
    incoming: list[PairSummary]
    outgoing: list[PairSummary]
    revision: int


class LoopSummary(msgspec.Struct, frozen=True):
    id: str
    kind: str
    owner: str
    resources: tuple[str, ...]


class ResourceSummary(msgspec.Struct, frozen=True):
    id: str
    kind: str
    member_count: int


class ResourceMatrix(msgspec.Struct, frozen=True):
    """`rows[i][j]` is the status of `senders[j]` toward `receivers[i]`.

    H: harmful. E: coupled through another resource. C: otherwise coupled. U: uncoupled.
    R: uncoupled at a reduced amplitude. X: undecided. O: open. N: not measured. -: not a pair.
    P: private, because neither loop belongs to the credential's owner.

    `notes[i][j]` qualifies it. G: an effect is on a channel without a goal, so it may be harmful.
    X: a later sweep could not renew the verdict. F: the verdict is from before a fleet change. -: none.
    """

    resource: ResourceSummary
    senders: list[str]
    receivers: list[str]
    rows: list[str]
    revision: int
    notes: list[str]
    possibly_indirect_pairs: list[PairSummary]


class SearchResults(msgspec.Struct, frozen=True):
    loops: list[LoopSummary]
    resources: list[ResourceSummary]
    loop_count: int  # Matches before the limit.
    resource_count: int


# "unconfirmed": no longer coupled, but without a bound below the earlier effect.
ChangeKind = Literal["new", "resolved", "changed", "unconfirmed"]


class PairChange(msgspec.Struct, frozen=True):
    """`before` and `after` are None unless the pair is coupled in that map."""

    kind: ChangeKind
    sender: str
    receiver: str
    before_status: PairStatus
    before: VerdictView | None
    after: VerdictView | None
    clearance: VerdictView | None  # The uncoupled verdict that replaced `before`.
    # A new coupling whose effects are all near `min_effect`, so that the earlier sweep may have missed it.
    is_marginal: bool
    after_status: PairStatus = PairStatus.COUPLED


class ChangePage(ResultPage[PairChange], frozen=True):
    since: int
    kind_counts: dict[ChangeKind, int]


class HeldLoop(msgspec.Struct, frozen=True):
    loop: str
    round_id: int
    start: float
    end: float


class FleetUpdate(msgspec.Struct, frozen=True):
    version: int
    difference: FleetDifference
    # The version is saved, but a part of it is not in force yet.
    is_pending: bool = False
    pending_changes: tuple[PendingChange, ...] = ()  # Why the first of this request's parts wait.
    risks: tuple[
        str, ...
    ] = ()  # Of a dry run: the changes that permit more than before, or undo a newer one.
    approval_reasons: tuple[str, ...] = ()  # Of a dry run: why an operator must approve an owner's change.
