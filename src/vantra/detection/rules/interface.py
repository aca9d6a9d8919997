"""What a rule reads, and what it returns for one test. A test is cleared when every rule returns a `Bound`.

Each rule is a module with a function `evaluate_rule(fit, history)`, which changes neither argument. Its
results are by the index of the test. A test without a result has `Bound()`.
"""

from typing import NamedTuple

from vantra.detection.evidence import RawResponse
from vantra.detection.model.coincidences import Coincidences
from vantra.detection.model.exclusions import Exclusions
from vantra.detection.model.measurement import Measurement
from vantra.experiment.rule_ids import RuleId
from vantra.protocol.verdicts import TimeSpan, UndecidedReason

ALL_RANGES = 0xFF  # Every bit of the column `cleared`, which has the `LagRange` flags.
MIN_DEFICIT = 0.25  # Of a request, in first looks.


class MeasuredTests(NamedTuple):
    """What the model has fitted to the readings of one channel. The tests are those of a `History`."""

    measurement: Measurement
    exclusions: Exclusions
    coincidences: Coincidences
    planned_ranges: int  # `LagRange` flags.
    is_calibrated: bool


class Bound(NamedTuple):
    """The rule has no objection to a clearance."""

    effect: float = 0.0  # The smallest one that it excludes, in the channel's unit; 0 if it adds nothing.
    ranges: int = ALL_RANGES  # The `LagRange` flags that it covers, which include the planned ones.
    release_seconds: float = 0.0  # The latest release at which it excludes `effect`.


class TimedLook(NamedTuple):
    """A look that can refute an earlier response. It replaces the looks of other requests."""

    deficit: float  # In first looks.
    required_windows: tuple[TimeSpan, ...]  # Empty if any time of day serves.
    is_deferred: bool  # It takes effect only when no other rule requests a look at the test.


class MeasurementRequest(NamedTuple):
    """The test stays open. Fields that are 0 leave the choice to the other rules."""

    rule_id: RuleId
    push_seconds: float = 0.0  # The sum of the further pulses.
    width_seconds: float = 0.0  # The least width of a pulse, or of a train's cell.
    is_deferred: bool = False  # It takes effect only when nothing else keeps the pair open.
    overrides_model: bool = False  # The model's estimate is neither a suspect nor a listed effect.
    response: RawResponse | None = None  # It replaces that estimate, and a train tests for it.
    deficit: float = MIN_DEFICIT  # The information to add, in first looks; 0 if any hold supplies it.
    delay: float = 0.0  # Of the latest response for which the look must wait.
    effect: float = 0.0  # This and the next are as in a `Bound`, for what the rule has excluded so far.
    ranges: int = 0
    timed_look: TimedLook | None = None


class Undecidable(NamedTuple):
    """No affordable measurement would give a bound, so the pair ends without a verdict."""

    reason: UndecidedReason


RuleResult = Bound | MeasurementRequest
