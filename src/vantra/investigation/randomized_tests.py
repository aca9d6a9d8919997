"""The two tests of a suspect (P6). Each is valid under any noise, because the service draws its schedule.

Nothing but the readings and the `Suspect`, which is fixed before the draw, enters a statistic.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import logsumexp, softmax

from vantra.detection.confirmation import cfar
from vantra.experiment.lag import FloatArray, Lag
from vantra.fleet.model import Channel
from vantra.investigation.features import LAG_DELAYS
from vantra.investigation.noise import (
    NOISE_MODEL_COUNT,
    build_whitener,
    compute_log_bayes_factors,
    compute_spread_evidence,
)
from vantra.investigation.ranking import MIN_READING_COUNT, Suspect
from vantra.investigation.recordings import RecordedTrain, Recording, sample_log

# Parameters follow a train if they share this fraction of its variance.
MIN_RELAYED_FRACTION = 0.4
SIZING_LAG_COUNT = 24
MIN_E_VALUE = 0.1  # The part of an attempt's level that a round never stakes.
# A hold begins up to a trial before its plan, and the fitted lag may be wrong. These are the shifts of its
# entry and exit in trials, each with its prior probability.
_EDGE_SHIFTS = (
    (0, 0, 0.4),
    (-1, 0, 0.4),
    (1, 0, 0.04),
    (1, 1, 0.04),
    (0, 1, 0.04),
    (-1, -1, 0.04),
    (-2, -1, 0.04),
)


class HoldDesign(NamedTuple):
    """The distribution of a suspect's hold: any interval of at least `min_length` of the slots."""

    start: float
    slot_seconds: float
    slot_count: int
    min_length: int
    max_length: int

    def list_intervals(self) -> NDArray[np.int64]:
        """Return the first slot and the end of each possible hold."""
        firsts, ends = np.triu_indices(self.slot_count + 1, self.min_length)
        return np.column_stack([firsts, ends])[ends - firsts <= self.max_length]

    def draw_hold(self, rng: np.random.Generator) -> tuple[float, float]:
        first, end = rng.choice(self.list_intervals()).tolist()
        return self.start + first * self.slot_seconds, self.start + end * self.slot_seconds


def _select_train_readings(
    recording: Recording, train: RecordedTrain, channel: Channel
) -> tuple[float, FloatArray, FloatArray]:
    """Return when the readings start to settle, from the hold or an earlier train, and the readings."""
    (times, values), designs = recording.get_series(channel), [x.design for x in recording.trains]
    start = max([recording.start, *(x.end for x in designs if x.end <= train.design.start)])
    end = min([math.inf, *(x.start for x in designs if x.start >= train.design.end)])
    is_used = (start < times) & (times < end)
    return start, times[is_used], values[is_used]


def estimate_effect(recording: Recording, train: RecordedTrain, channel: Channel) -> tuple[float, float]:
    """Return the mean steady-state effect of a detected train and its standard error, over all lags."""
    (start, times, values), design = _select_train_readings(recording, train, channel), train.design
    starts = design.start + design.cell_seconds * np.flatnonzero(train.schedule)
    edges, longest = np.column_stack([starts, starts + design.cell_seconds]), 4 * design.cell_seconds
    time_constants = [0.0, *np.geomspace(recording.trial_seconds / 4, longest, SIZING_LAG_COUNT)]
    lags = (
        Lag(x, y * recording.trial_seconds)
        for x in time_constants
        for y in np.arange(0, max(LAG_DELAYS) + 0.5, 0.5)
    )
    columns = np.array([_compute_hold_responses(times, edges, x).sum(axis=0) for x in lags]).T
    effects, variances, log_weights = [], [], []
    for model in range(NOISE_MODEL_COUNT):
        matrix, log_determinant = build_whitener((times - start) / recording.trial_seconds, model)
        whitened, residuals = matrix @ columns, matrix @ (values - np.median(values))
        energies = (whitened**2).sum(axis=0) + 1e-12
        effects.append(residuals @ whitened / energies)
        sums = np.maximum(residuals @ residuals - effects[-1] ** 2 * energies, 1e-300)
        variances.append(sums / (len(residuals) - 1) / energies)
        log_weights.append(-(log_determinant + len(residuals) * np.log(sums)) / 2)
    weights = softmax(log_weights)
    effect = float((weights * effects).sum())
    return effect, math.sqrt((weights * (variances + (np.array(effects) - effect) ** 2)).sum())


def evaluate_train(
    recording: Recording,
    train: RecordedTrain,
    channel: Channel,
    suspect: Suspect,
    level: float,
    train_count: int,
) -> cfar.EdgeResult | None:
    """Return the two edges of a train that is not void, or None if it has too few readings."""
    design, (start, times, values) = train.design, _select_train_readings(recording, train, channel)
    if ((design.start < times) & (times < design.end)).sum() < design.cell_count / 2:
        return None
    matrix = build_whitener((times - start) / recording.trial_seconds, suspect.noise_model).matrix
    boundaries = design.start + design.cell_seconds * np.arange(design.cell_count + 1)
    steps = matrix @ suspect.lag.compute_step_responses(times, boundaries).T
    residuals = matrix @ (values - np.median(values)) / suspect.noise
    edges = cfar.evaluate_edges(
        np.array(train.schedule),
        cfar.Steps(steps.T @ steps, steps.T @ residuals, residuals),
        suspect.active_fraction * suspect.effect / suspect.noise,
        level,
        np.random.default_rng(train.token),
        train_count,
    )
    scale = suspect.noise
    return edges._replace(rise=scale * edges.rise, fall=scale * edges.fall, threshold=scale * edges.threshold)


def list_relays(recording: Recording, train: RecordedTrain, unheld_loops: tuple[str, ...]) -> list[str]:
    """Return the unheld loops whose reported parameters follow the draw. This only rejects detections."""
    design, relays = train.design, []
    ends = design.start + design.cell_seconds * np.arange(1, design.cell_count + 1)
    delays = recording.trial_seconds * np.array([-0.5, 0.5, 1.5])  # A tuner reacts in its next trial.
    for log in filter(None, map(recording.logs.get, unheld_loops)):
        series = (sample_log(log, name, ends + delay) for name in log.positions for delay in delays)
        varying = (x for x in series if np.isfinite(x).all() and np.ptp(x))
        if any(np.corrcoef(x, train.schedule)[0, 1] ** 2 > MIN_RELAYED_FRACTION for x in varying):
            relays.append(log.loop)
    return relays


def evaluate_hold(recording: Recording, design: HoldDesign, channel: Channel, suspect: Suspect) -> float:
    """Return an e-value: the likelihood of the drawn hold, over its mean for all that could have been drawn.

    If the hold does not affect the readings, its expected value is 1.
    """
    times, values = recording.get_series(channel)
    if len(times) < MIN_READING_COUNT or not np.ptp(values):
        return 1.0
    intervals = design.list_intervals()
    drawn = np.round((np.array(recording.planned_holds[suspect.sender]) - design.start) / design.slot_seconds)
    edges = design.start + design.slot_seconds * intervals
    values = (values - np.median(values)) / np.ptp(values)
    matrix = build_whitener((times - recording.start) / recording.trial_seconds, suspect.noise_model).matrix
    by_mean, by_spread = [], []
    for entry_shift, exit_shift, prior in _EDGE_SHIFTS:
        shifted = edges + recording.trial_seconds * np.array([entry_shift, exit_shift])
        columns = _compute_hold_responses(times, shifted, suspect.lag) @ matrix.T
        scores, total = columns @ (matrix @ values), np.sum((matrix @ values) ** 2) + 1e-300
        fractions = (
            np.where(scores * suspect.effect < 0, scores**2, 0.0) / ((columns**2).sum(axis=1) + 1e-12) / total
        )
        by_mean.append(math.log(prior) + compute_log_bayes_factors(fractions, len(matrix)))
        is_held = _compute_hold_responses(times, shifted, Lag(0.0, suspect.lag.total_seconds))
        by_spread.append(math.log(prior) + _compute_quiet_evidence(values, is_held))
    log_likelihoods = logsumexp([*by_mean, *by_spread], axis=0)
    [row] = np.flatnonzero((intervals == drawn).all(axis=1))
    e_value = len(intervals) * math.exp(log_likelihoods[row] - logsumexp(log_likelihoods))
    return MIN_E_VALUE + (1 - MIN_E_VALUE) * e_value


def _compute_hold_responses(times: FloatArray, edges: FloatArray, lag: Lag) -> FloatArray:
    return lag.compute_step_responses(times, edges[:, 0]) - lag.compute_step_responses(times, edges[:, 1])


def _compute_quiet_evidence(values: FloatArray, is_held: FloatArray) -> FloatArray:
    """An exploring sender mostly adds spread, which differences show regardless of drift."""
    return compute_spread_evidence(np.diff(values), is_held[:, 1:] * is_held[:, :-1])
