"""The calibration rule: the size to exclude rests on a noise unit that undisturbed readings have measured."""

import numpy as np

from vantra.detection.model.looks import History
from vantra.detection.rules.interface import MeasuredTests, MeasurementRequest, RuleResult
from vantra.detection.rules.results import request_uncleared
from vantra.experiment.rule_ids import RuleId


def evaluate_rule(fit: MeasuredTests, history: History) -> dict[int, RuleResult]:
    request = MeasurementRequest(RuleId.CALIBRATION, deficit=0.0)
    return request_uncleared(request, fit, history, np.full(len(history.tests), not fit.is_calibrated))
