"""The sequential test that clears a sender, channel and probe, or makes it a suspect."""

import functools

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from vantra.detection.evidence import ChannelModel, Evidence, Tests
from vantra.detection.noise import BLOCK_TRIALS, compute_shape_weights, count_blocks
from vantra.detection.regression import SHAPE_UNIT_VARIANCES
from vantra.detection.sensor import compute_min_effect
from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Settings

# Look k alone would miss with this share of the miss budget; later looks repeat the last share. Looks
# overlap, so together they stay within the budget if the information at most doubles from one to the next.
MISS_SHARES = np.array([0.74, 0.29, 0.15, 0.07, 0.025, 0.01, 0.004, 0.001])
# `look_count` is 1 after the first look, and grows by this much for each further look or doubling.
LOOK_STEP = 8
# Looks overlap less at a smaller miss budget, so the shares are scaled: (log10 of the budget, factor).
_SHARE_FACTORS = np.array([(-9, 0.45), (-6, 0.53), (-4, 0.63), (-3, 0.71), (-2, 0.78), (-1, 0.97)]).T
# A look spends budget only if `min_effect` is this many standard errors and the error has fallen.
MIN_LOOK_DEFLECTION = 2.3
MAX_LOOK_ERROR_RATIO = 0.92
# A suspect's estimate exceeds this many standard errors and this fraction of `min_effect`.
SUSPECT_SCORE = 4.0
SUSPECT_EFFECT = 0.62
PREVIOUS_SUSPECT_SCORE = 1.5
CONTRADICTION_SCORE = 4.0
WEAK_SCORE = 2.0
# Variance that exploration adds through one probe's side of a coupling, relative to its squared effect.
WEAK_EXPLORATION_VARIANCE = 0.07
# Clearances are checked again when `min_effect` falls by more than sampling error explains.
REVISION_RATIO = 0.75
# Relative variance of the estimated noise unit, times the number of differences behind it.
# White noise gives 0.75; the rest covers the error that all looks at one test share.
UNIT_VARIANCE = 2.5
# Strongly correlated noise needs more looks per test, and gets twice that allowance.
_IS_CORRELATED_SHAPE = SHAPE_UNIT_VARIANCES > 1.1


def compute_min_effects(evidence: Evidence, tests: Tests, settings: Settings) -> FloatArray:
    """Return each test's smallest effect of interest, or NaN where it is not known yet."""
    min_effects = np.array([compute_min_effect(model, settings) for model in evidence.channels])
    return np.asarray(min_effects[tests["channel"]])


@functools.cache
def _tabulate_boundaries(miss_budget: float) -> FloatArray:
    steps = np.arange(256) - 1
    looks = np.where(steps < LOOK_STEP, steps, steps / LOOK_STEP)  # Older records count whole looks.
    shares = np.exp(np.interp(looks, np.arange(len(MISS_SHARES)), np.log(MISS_SHARES)))
    return np.asarray(-ndtri(miss_budget * np.interp(np.log10(miss_budget), *_SHARE_FACTORS) * shares))


def compute_boundaries(look_counts: NDArray[np.uint8], settings: Settings) -> FloatArray:
    """Return by how many standard errors the look that leads to `look_counts` must exclude `min_effect`."""
    return _tabulate_boundaries(1 - settings.detection_probability)[look_counts]


def advance_look_counts(look_counts: NDArray[np.uint8], growths: FloatArray) -> NDArray[np.uint8]:
    """Return the counts after a look with `growths` times the information of the previous one."""
    steps = np.ceil(LOOK_STEP * np.log2(np.fmax(growths, 2.0)))
    return np.where(look_counts > 0, np.minimum(look_counts + steps, 255), 1).astype(np.uint8)


def pool_estimate(tests: Tests, index: int, effect: float, variance: float) -> None:
    test = tests[index]
    old_weight, weight = float(test["error"]) ** -2, 1 / variance
    test["effect"] = (old_weight * float(test["effect"]) + weight * effect) / (old_weight + weight)
    test["error"] = (old_weight + weight) ** -0.5


def discard_contradicted_evidence(tests: Tests, index: int, effect: float, variance: float) -> None:
    """Screen a suspect again if a train shows far less than its pooled effect: that was a disturbance."""
    test = tests[index]
    pooled = abs(float(test["effect"]))
    if abs(effect) < min(pooled / 2, pooled - CONTRADICTION_SCORE * variance**0.5):
        test["effect"], test["error"], test["look_error"] = 0.0, np.inf, np.inf


def restart_tests(tests: Tests, selection: NDArray[np.bool_]) -> list[int]:
    """Discard the evidence and the looks of the tests in `selection`. Return their sender indexes."""
    for name, value in (("error", np.inf), ("look_error", np.inf), ("look_count", 0), ("is_cleared", 0)):
        tests[name][selection] = value
    return list(np.unique(tests["sender"][selection]).tolist())


def find_suspects(tests: Tests, min_effects: FloatArray) -> NDArray[np.bool_]:
    """Mark the tests that are cheaper to confirm than to clear."""
    sizes = np.abs(tests["effect"])
    is_expected = tests["was_coupled"] & (tests["failure_count"] == 0)
    scores = np.where(is_expected, PREVIOUS_SUSPECT_SCORE, SUSPECT_SCORE)
    is_small = sizes < SUSPECT_EFFECT * min_effects
    return np.asarray(~tests["is_cleared"] & (sizes > scores * tests["error"]) & ~is_small)


def update_unheld_variances(evidence: Evidence, tests: Tests, min_effects: FloatArray) -> None:
    """Estimate the noise of the senders that seem coupled but are no suspects, and so need not hold."""
    for channel, model in enumerate(evidence.channels):
        if model.lacks_quiet_hold:
            weak = tests[(tests["channel"] == channel) & ~find_suspects(tests, min_effects)]
            effects = weak["effect"][np.abs(weak["effect"]) > WEAK_SCORE * weak["error"]].astype(float)
            model.unheld_variance = WEAK_EXPLORATION_VARIANCE * float(effects @ effects)


def revoke_clearances(evidence: Evidence, tests: Tests, settings: Settings) -> list[int]:
    """Undo clearances that relied on an overestimated noise unit. Return their sender indexes."""
    senders: set[int] = set()
    for channel, model in enumerate(evidence.channels):
        min_effect = compute_min_effect(model, settings)
        if min_effect < REVISION_RATIO * model.cleared_min_effect:
            bounds = (
                np.abs(tests["effect"]) + compute_boundaries(tests["look_count"], settings) * tests["error"]
            )
            is_revoked = tests["is_cleared"] & (tests["channel"] == channel) & (bounds >= min_effect)
            tests["is_cleared"] &= ~is_revoked
            senders.update(tests["sender"][is_revoked].tolist())
            model.cleared_min_effect = min_effect
        elif min_effect > model.cleared_min_effect:
            model.cleared_min_effect = min_effect
    return sorted(senders)


def _compute_unit_variance(model: ChannelModel) -> float:
    """Return the relative variance that `min_effect` inherits from the estimated noise unit."""
    if model.configuration.min_effect_absolute:
        return 0.0
    correlated_weight = float(compute_shape_weights(model.noise) @ _IS_CORRELATED_SHAPE)
    return UNIT_VARIANCE * (1 + correlated_weight) / BLOCK_TRIALS / max(count_blocks(model.noise), 1)


def clear_tests(evidence: Evidence, tests: Tests, min_effects: FloatArray, settings: Settings) -> None:
    """Clear each test whose confidence bound excludes `min_effect`, and count the look."""
    unit_variances = np.array([_compute_unit_variance(model) for model in evidence.channels])
    errors = np.sqrt(tests["error"].astype(float) ** 2 + unit_variances[tests["channel"]] * min_effects**2)
    is_look = (
        ~tests["is_cleared"]
        & (min_effects > MIN_LOOK_DEFLECTION * errors)
        & (tests["error"] < MAX_LOOK_ERROR_RATIO * tests["look_error"])
    )
    growths = (tests["look_error"][is_look].astype(float) / tests["error"][is_look]) ** 2
    tests["look_count"][is_look] = advance_look_counts(tests["look_count"][is_look], growths)
    tests["look_error"][is_look] = tests["error"][is_look]
    # Until a test gets new data, its last look is repeated with the improving noise unit.
    is_current = (tests["look_count"] > 0) & (tests["error"] == tests["look_error"])
    bounds = np.abs(tests["effect"]) + compute_boundaries(tests["look_count"], settings) * errors
    # A coupling is reported as resolved only after a retest.
    needs_retest = tests["was_coupled"] & (tests["look_count"] == 1)
    tests["is_cleared"] |= is_current & (bounds < min_effects) & ~needs_retest
