"""The delay rule: slower and later responses are excluded at their multiples of `min_effect`.

A late response that shows is pursued, for every sender whose pulse could have caused it.
"""

import numpy as np

from vantra.detection.model.exclusions import MAX_PURSUIT_COUNT, UNEXPLAINED_SCORE
from vantra.detection.model.looks import History
from vantra.detection.rules.interface import MeasuredTests, RuleResult
from vantra.detection.rules.results import summarize_members
from vantra.experiment.rule_ids import RuleId


def evaluate_rule(fit: MeasuredTests, history: History) -> dict[int, RuleResult]:
    measurement, scores = fit.measurement, fit.exclusions.scores
    is_late = (
        measurement.is_placebo & (2 * scores > fit.exclusions.deflections) & (scores > UNEXPLAINED_SCORE)
    )
    is_due = (measurement.look_counts <= MAX_PURSUIT_COUNT)[:, None] | (scores > 2 * UNEXPLAINED_SCORE)
    is_pursued = (is_late | measurement.is_pursued) & is_due & ~fit.exclusions.is_excluded
    is_unbounded = measurement.family.factors != 1
    return summarize_members(RuleId.DELAY, fit, history, is_unbounded, np.zeros(len(scores)), is_pursued)
