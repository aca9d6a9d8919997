"""The recurrence rule: a response that has clearly shown is refuted by looks, also at its time of day."""

from vantra.detection.model.look_assessment import LookAssessment
from vantra.detection.model.looks import History
from vantra.detection.rules.interface import MeasuredTests, MeasurementRequest, RuleResult, TimedLook
from vantra.experiment.rule_ids import RuleId

MAX_DOUBLING_COUNT = 4  # Of the length of the looks for an absent response.


def _request_look(assessment: LookAssessment) -> MeasurementRequest:
    # Each look for an absent response is longer, or a periodic load could be in step with equal ones.
    # One at a required time of day is short, so that it fits its window and escapes faults.
    count = 0.0 if assessment.required_windows else assessment.absence_count - 1
    deficit = 2 ** min(max(count, 0.0), MAX_DOUBLING_COUNT)
    look = TimedLook(deficit, assessment.required_windows, is_deferred=not assessment.is_contradicted)
    return MeasurementRequest(RuleId.RECURRENCE, delay=assessment.delay, timed_look=look)


def evaluate_rule(fit: MeasuredTests, history: History) -> dict[int, RuleResult]:
    return {test: _request_look(x) for test, x in fit.measurement.assessments.items() if x.is_recurrent}
