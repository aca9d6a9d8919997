"""The mean rule: a change of the mean by `min_effect` is excluded under every lag within the bound."""

import numpy as np

from vantra.detection.model.looks import History
from vantra.detection.rules.interface import MeasuredTests, RuleResult
from vantra.detection.rules.results import summarize_members
from vantra.experiment.rule_ids import RuleId


def evaluate_rule(fit: MeasuredTests, history: History) -> dict[int, RuleResult]:
    is_bounded, is_pursued = fit.measurement.family.factors == 1, np.zeros_like(fit.exclusions.is_excluded)
    return summarize_members(RuleId.MEAN, fit, history, is_bounded, fit.exclusions.bounds, is_pursued)
