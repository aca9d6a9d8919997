"""Let responses at every lag compete with the spikes and level shifts that a segment's fit selected.

The fit offers each look one lag, so it takes the edges of a response at another lag for disturbances. That
removes the looks in which the response is largest, and the others then clear it.
"""

import functools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import BoolArray
from vantra.detection.model import kalman
from vantra.detection.model.design import Design, SignalModel
from vantra.detection.model.pooling import ANY_LOOK
from vantra.detection.model.regression import SegmentFit, list_penalties
from vantra.detection.model.responses import (
    MAX_EXCESS_DELAY_TRIALS,
    MAX_EXCESS_TIME_CONSTANT_TRIALS,
    MAX_LONG_DELAY_TRIALS,
    compute_responses,
    repeat_lags,
)
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag

# A candidate's prior, relative to that of a disturbance. A disturbance has about 100 candidates.
CANDIDATE_ODDS = 0.01
# In standard errors: the smallest level shift that is removed under every lag. The edge of a slow response
# of the smallest size to find often scores 5 as a shift, and no lag explains it clearly better.
MIN_SHIFT_SCORE = 7.0
MAX_ISOLATED_COUNT = 3  # With more level shifts in a hold, they are a part of its noise.
MAX_DISTURBED_FRACTION = 0.25  # Of a selected response's edges.
MAX_SPIKE_READINGS = 2  # A longer disturbance is fitted as two level shifts.
# Each is a quarter of the next, so that every time constant correlates well with one of them.
_TIME_CONSTANT_TRIALS = (0, *(MAX_EXCESS_TIME_CONSTANT_TRIALS / 4**power for power in (2, 1, 0)))


@functools.lru_cache(maxsize=64)
def _list_candidate_lags(delay_count: int, trial_seconds: float) -> FloatArray:
    """A sharp response needs every delay; a smooth one every second."""
    trials = [(x, y) for x in _TIME_CONSTANT_TRIALS for y in range(0, delay_count, 2 if x else 1)]
    return np.asarray(np.array(trials, float) * trial_seconds)


def _insert_columns(
    design: Design,
    columns: FloatArray,
    deviations: FloatArray,
    owners: NDArray[np.int64],
    sources: NDArray[np.int64] | int,
) -> Design:
    def insert(old: NDArray[Any], new: NDArray[Any]) -> NDArray[Any]:
        return np.concatenate([old[..., : len(design.looks)], new, old[..., len(design.looks) :]], axis=-1)

    return design._replace(
        columns=np.ascontiguousarray(insert(design.columns, columns)),
        deviations=insert(design.deviations, deviations),
        owners=insert(design.owners, owners),
        sources=insert(design.sources, np.full(len(deviations), sources)),
        is_curve_error=insert(design.is_curve_error, np.zeros(len(deviations), bool)),
    )


def _compute_max_delay(model: SignalModel, sender: int) -> float:
    if sender in model.neighbors and model.neighbors[sender].is_confirmed:
        return model.get_lag(sender).delay + MAX_EXCESS_DELAY_TRIALS * model.trial_seconds
    return np.inf


@compile_kernel
def mark_near_candidates(candidates: FloatArray, is_disturbed: BoolArray) -> BoolArray:
    """Mark the columns that change at a disturbance and are longer than a spike, which would be alike."""
    count = candidates.shape[1]
    sums, peaks, changes, near_changes = (
        candidates[0].copy(),
        candidates[0].copy(),
        np.zeros(count),
        np.zeros(count),
    )
    for index in range(1, len(candidates)):
        for column in range(count):
            value = candidates[index, column]
            change = abs(value - candidates[index - 1, column])
            sums[column], peaks[column] = sums[column] + value, max(peaks[column], value)
            changes[column] = max(changes[column], change)
            near_changes[column] = max(near_changes[column], change * is_disturbed[index])
    is_near = np.empty(count, np.bool_)
    for column in range(count):
        is_long = sums[column] > MAX_SPIKE_READINGS * peaks[column]
        is_near[column] = is_long and near_changes[column] > changes[column] / 2
    return is_near


def _select_responses(fit: SegmentFit) -> tuple[Design, list[tuple[int, Lag]]]:
    """Return the design with the responses that replace disturbances, and their looks and lags."""
    design, model = fit.design, fit.model
    if not fit.disturbance_count or not len(design.pulses):
        return design, []
    extras = fit.extras.copy()
    extras[kalman.SPIKES], extras[kalman.SHIFTS] = design.added_variances, 0.0
    delay_count = MAX_LONG_DELAY_TRIALS + 1 + round(2 * model.own_lag.delay / model.trial_seconds)
    is_disturbed = (fit.extras != extras).any(axis=0)
    elapsed = design.times[is_disturbed, None] - design.pulses[:, 1]
    reach = design.pulses[:, 2] - design.pulses[:, 1] + delay_count * model.trial_seconds
    pulse_looks, is_candidate = design.pulses[:, 0].astype(int), np.zeros(len(design.looks), bool)
    is_candidate[pulse_looks[((elapsed > 0) & (elapsed < reach)).any(axis=0)]] = True
    if not len(looks := is_candidate.nonzero()[0]):
        return design, []
    pulses = design.pulses[is_candidate[pulse_looks]]
    pulses[:, 0] = looks.searchsorted(pulses[:, 0])
    lags = _list_candidate_lags(delay_count, model.trial_seconds)
    candidates = compute_responses(design.times, pulses, repeat_lags(lags, len(looks)))
    is_near = mark_near_candidates(candidates, is_disturbed)
    # A train has shown the delay of a confirmed response, so a much later edge has another cause.
    max_delays = [_compute_max_delay(model, sender) for sender in design.looks["sender"][looks].tolist()]
    is_near &= (lags[:, 1] <= np.array(max_delays)[:, None]).ravel()
    indexes = is_near.nonzero()[0]
    if not len(indexes):
        return design, []
    candidates = candidates.take(indexes, axis=1)
    rows = kalman.build_filter(fit.trials, model.spectrum, extras)
    columns = kalman.whiten_series(rows, np.concatenate([design.columns, candidates], axis=1))
    values = kalman.whiten_series(rows, design.values[:, None].copy())[:, 0].copy()
    precisions = np.zeros(columns.shape[1])
    precisions[: len(design.deviations)] = (design.deviations > 0) / (design.deviations**2 + 1e-12)
    disturbance_count, first_candidate = 2 * len(values), 2 * len(values) + len(design.deviations)
    penalties = list_penalties(model, len(values), len(precisions))
    # Of the pulses that match a response equally well, the latest is the likely cause.
    weights = 1 / (1 + lags[:, 1] / model.trial_seconds)
    penalties[first_candidate:] = (
        penalties[0] - np.log(CANDIDATE_ODDS * weights / weights.mean())[indexes % len(lags)]
    )
    coefficients = kalman.select_terms(rows, columns, values, precisions, penalties)
    if not len(selected := coefficients[first_candidate:].nonzero()[0]):
        return design, []
    # Among many disturbances, some resemble a response by chance, but leave others beside its edges.
    is_left = coefficients[:disturbance_count].reshape(2, -1).any(axis=0)
    changes = np.abs(np.diff(candidates[:, selected], axis=0, prepend=candidates[:1, selected]))
    is_edge = changes > changes.max(axis=0) / 2
    is_beside = np.convolve(is_left, np.ones(3), "same") > 0
    selected = selected[
        (is_edge & is_beside[:, None]).sum(axis=0) <= MAX_DISTURBED_FRACTION * is_edge.sum(axis=0)
    ]
    if not len(selected) or np.count_nonzero(coefficients[:disturbance_count]) >= fit.disturbance_count:
        return design, []
    sources, sizes = looks[indexes[selected] // len(lags)], np.abs(coefficients[first_candidate + selected])
    design = _insert_columns(design, candidates[:, selected], sizes, design.owners[sources], sources)
    responses = [
        (look, Lag(*lag))
        for look, lag in zip(sources.tolist(), lags[indexes[selected] % len(lags)].tolist(), strict=True)
    ]
    return design, responses


def _refit_weak_shifts(fit: SegmentFit) -> SegmentFit:
    """Return the fit in which each weak, isolated level shift may be a part of a slow response.

    Under the own lag, it is removed for all senders but that of the nearest pulse edge, which it may be.
    """
    indexes = fit.extras[kalman.SHIFTS].nonzero()[0]
    if not 0 < len(indexes) <= MAX_ISOLATED_COUNT or not len(fit.design.pulses):
        return fit
    variances = fit.extras[kalman.SHIFTS, indexes]
    steps = 1.0 * (np.arange(len(fit.trials))[:, None] >= indexes)
    # The filter includes each shift's own variance, so this is score**2 / (1 + score**2).
    fractions = variances * fit.score_series(steps)[1]
    if not (is_weak := fractions < MIN_SHIFT_SCORE**2 * (1 - fractions)).any():
        return fit
    design, lag = fit.design, fit.model.own_lag
    times = design.times[indexes[is_weak]] - fit.model.trial_seconds / 2 - lag.total_seconds
    pulses = np.abs(times[:, None, None] - design.pulses[:, 1:3]).min(axis=2).argmin(axis=1)
    owners = design.owners[design.pulses[pulses, 0].astype(int)]
    design = _insert_columns(design, steps[:, is_weak], np.sqrt(variances[is_weak]), owners, ANY_LOOK)
    return SegmentFit(fit.segment, design, fit.model)


def fit_competing_responses(fit: SegmentFit) -> tuple[SegmentFit, list[tuple[int, Lag]]]:
    """Return the fit on which tests are measured, and the look and the lag of each response that it adds."""
    design, responses = _select_responses(fit)
    return _refit_weak_shifts(SegmentFit(fit.segment, design, fit.model) if responses else fit), responses
