"""The variance rule: the pushed readings are not likelier under the rise of the spread that must be found."""

from vantra.detection.model.looks import History
from vantra.detection.rules.interface import MeasuredTests, MeasurementRequest, RuleResult
from vantra.detection.rules.results import request_uncleared
from vantra.experiment.rule_ids import RuleId


def evaluate_rule(fit: MeasuredTests, history: History) -> dict[int, RuleResult]:
    has_spread = (fit.measurement.spreads.log_likelihoods > 0) & ~fit.measurement.is_partial
    return request_uncleared(MeasurementRequest(RuleId.VARIANCE), fit, history, has_spread)
