"""The event-rate rule: outliers, level shifts and error codes meet a test's pulses only by chance."""

from vantra.detection.model.events import MAX_COINCIDENCE_SCORE, SIGNIFICANT_SCORE
from vantra.detection.model.looks import History
from vantra.detection.rules.interface import MeasuredTests, MeasurementRequest, RuleResult
from vantra.detection.rules.results import request_uncleared
from vantra.experiment.rule_ids import RuleId


def evaluate_rule(fit: MeasuredTests, history: History) -> dict[int, RuleResult]:
    scores, measurement = fit.coincidences.scores, fit.measurement
    request = MeasurementRequest(RuleId.EVENT_RATE, deficit=1.0)
    results = request_uncleared(
        request, fit, history, fit.coincidences.is_rate_open & ~measurement.is_partial
    )
    # The fall that belongs to a coincident rise may be at any delay.
    request = request._replace(delay=float(measurement.family.lags[:, 1].max()))
    results |= request_uncleared(request, fit, history, scores > MAX_COINCIDENCE_SCORE)
    return results | dict.fromkeys((scores >= SIGNIFICANT_SCORE).nonzero()[0].tolist(), request)
