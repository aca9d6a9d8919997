"""Investigations of one receiver. Times are service time; sizes are in the channel's unit."""

from enum import StrEnum
from typing import Literal

import msgspec

SCREENING_ACTOR = "screening"  # `Investigation.started_by` of those that follow a sweep.

Moment = Literal["mean", "variance"]
# "push" is the randomized train of a verdict. "hold" only returns a sender to neutral at a random time.
Method = Literal["push", "hold"]


class InvestigationRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    loop: str
    channel: str | None = None  # None for all of the loop's channels.
    # Each gets a test even if no reading points to it. It need not share a resource with `loop`.
    senders: tuple[str, ...] = ()


class InvestigationState(StrEnum):
    RUNNING = "running"
    CANCELLING = "cancelling"  # Holds are ending.
    CANCELLED = "cancelled"
    COMPLETED = "completed"

    @property
    def is_finished(self) -> bool:
        return self in (InvestigationState.CANCELLED, InvestigationState.COMPLETED)


class Outcome(StrEnum):
    CAUSE_FOUND = "cause_found"
    NO_CAUSE = "no_cause"  # Every neighbor was held or reported its trials, and none harms the loop.
    UNCONFIRMED = "unconfirmed"  # The readings point to a neighbor, but no randomized test has confirmed it.
    UNEXPLAINED = "unexplained"  # The neighbors disturb the loop, but no single one or pair explains it.
    INCOMPLETE = "incomplete"  # A loop or channel could not be measured. See `Investigation.detail`.


class CandidateStatus(StrEnum):
    UNOBSERVED = "unobserved"  # It has not been held, so only the map and its trials rank it.
    OBSERVED = "observed"
    SUSPECT = "suspect"
    NOT_CONFIRMED = "not_confirmed"  # A randomized test of it has failed.
    CONFIRMED = "confirmed"


class Candidate(msgspec.Struct, frozen=True):
    """A row of the ranking. It is an estimate, and no false-alarm rate applies to it."""

    sender: str
    status: CandidateStatus
    probability: float  # That it harms the loop.
    channel: str | None = None  # This and the next three are set if the map or the readings show an effect.
    effect: float | None = None
    unit: str = ""
    moment: Moment = "mean"
    values: dict[str, float] = {}  # Its parameters when it has `effect`. Empty if unknown.
    partners: tuple[str, ...] = ()  # The effect also needs these loops.
    is_on_map: bool = False  # The map has a harmful coupling from it.


class TrainEvidence(msgspec.Struct, frozen=True):
    """The two edges of the train that confirmed `sender`."""

    sender: str
    token: int
    rise: float
    fall: float
    threshold: float


class Finding(msgspec.Struct, frozen=True):
    """A harm that a randomized test has confirmed, with the conditions of that test."""

    investigation_id: int
    senders: tuple[str, ...]  # Two if they harm only together.
    receiver: str
    channel: str
    unit: str
    method: Method
    moment: Moment
    effect: float  # Of the senders at `sender_values`, relative to neutral.
    sender_values: dict[str, dict[str, float]]  # Empty for a sender that reports no parameters.
    receiver_values: dict[str, float]  # At which it was held. Empty if it reports none.
    p_value: float  # An upper bound.
    found_at: float
    trains: tuple[TrainEvidence, ...] = ()  # Empty for the method "hold".
    # The effect is direct or through one of these. For the method "hold", that is any other neighbor.
    unheld_loops: tuple[str, ...] = ()
    is_undeclared: bool = False  # A sender shares no declared resource with the channel.
    effect_error: float | None = None  # The standard error, if one sender's train has measured `effect`.


class ChannelSummary(msgspec.Struct, frozen=True):
    channel: str
    unit: str
    noise: float  # Standard deviation of a reading.
    # Root mean square of what the neighbors add, beyond the ranked effects. 0 unless it is significant.
    unexplained: float
    is_beyond_guardrail: bool  # A reading was. No loop is pushed then.
    spike_count: int = 0  # Single readings that are worse by 10 times `noise`, and that no neighbor explains.
    ruled_out_effect: float | None = None  # The smallest harm by one neighbor that the readings exclude.


class ExcessNoise(msgspec.Struct, frozen=True):
    """A channel varies far more than usual. It is an estimate, and no false-alarm rate applies to it."""

    channel: str
    unit: str
    noise: float  # Standard deviation of a reading.
    usual_noise: float
    # For the first two, `noise` is the last sweep's, which has cleared every effect that it hides. For
    # "operating_point", `usual_noise` is the sweep's, and `noise` was measured while the neighbors optimized.
    basis: Literal["earlier_sweeps", "similar_channels", "operating_point"]


class Investigation(msgspec.Struct, frozen=True):
    id: int
    request: InvestigationRequest
    state: InvestigationState
    started_at: float
    started_by: str
    detail: str = ""  # What it does or waits for, and once finished, its result.
    next_update_at: float | None = None  # When the current round or rest ends.
    finished_at: float | None = None
    outcome: Outcome | None = None  # Set once it is completed.
    neighbor_count: int = 0
    ranking: tuple[Candidate, ...] = ()  # The first of `neighbor_count`.
    findings: tuple[Finding, ...] = ()
    channels: tuple[ChannelSummary, ...] = ()
    unobserved_loops: tuple[str, ...] = ()  # Once finished, the neighbors that no round could hold.
    round_count: int = 0
    held_loop_hours: float = 0.0
    pulse_count: int = 0


class Screening(msgspec.Struct, frozen=True):
    """The progress and the cost of the screening after the last completed full sweep."""

    sweep_id: int  # 0 before the first.
    screened_count: int  # Receivers whose investigations have ended. One that is repeated counts twice.
    running_count: int
    queued_count: int  # The budget may end before the queue does.
    held_loop_hours: float  # Of the investigations that have ended. The sweep's own cost lacks them.


class ReceiverFindings(msgspec.Struct, frozen=True):
    """What investigations have found for one receiver. One that finds no cause clears it."""

    receiver: str
    investigation_id: int  # The last that has changed it.
    findings: tuple[Finding, ...] = ()
    unexplained_channels: tuple[ChannelSummary, ...] = ()
    excess_noise: tuple[ExcessNoise, ...] = ()
    suspects: tuple[Candidate, ...] = ()  # Several screens point to them, and no test has confirmed that.

    @property
    def is_empty(self) -> bool:
        return not (self.findings or self.unexplained_channels or self.excess_noise or self.suspects)
