"""What a rule returns for one test. A test is cleared when every rule returns a `Bound`."""

from typing import NamedTuple

from vantra.detection.evidence import RawResponse
from vantra.experiment.rule_ids import RuleId


class Bound(NamedTuple):
    """The rule has no objection to a clearance."""

    effect: float = (
        0.0  # The smallest one that it excludes, in the channel's unit; 0 if it has nothing to add.
    )


class MeasurementRequest(NamedTuple):
    """The test stays open. Fields that are 0 leave the choice to the other rules."""

    rule_id: RuleId
    push_seconds: float = 0.0  # The sum of the further pulses.
    width_seconds: float = 0.0  # The least width of a pulse, or of a train's cell.
    is_deferred: bool = False  # It takes effect only when nothing else keeps the pair open.
    overrides_model: bool = (
        False  # The model's estimate of the test is neither a suspect nor a listed effect.
    )
    response: RawResponse | None = None  # It replaces that estimate, and a train tests for it.


RuleResult = Bound | MeasurementRequest
