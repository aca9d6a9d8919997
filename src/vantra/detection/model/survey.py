"""Screen trial logs for responses, and measure the variance that responses too weak to fit add together."""

import zlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.evidence import LogKey, ParameterLog, Table
from vantra.detection.model.curve_search import CurveStart
from vantra.detection.model.curves import RAMP, STEP, evaluate_terms, filter_trials
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.responses import MAX_LONG_DELAY_TRIALS
from vantra.detection.model.stacking import StackedReadings
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag

# Running sums of one parameter's regression of the changes between readings on an odd and an even shape.
# Each segment is weighted by the inverse variance of its changes.
SURVEY_DTYPE = np.dtype(
    [
        ("key", "<u8"),  # See `_encode_keys`.
        ("weight", "<f8"),  # Of the changes during which the parameter was not neutral.
        ("scores", "<f8", 2),
        ("products", "<f8", 3),  # Odd with odd, odd with even, and even with even.
        ("null_variance", "<f8"),  # Of the first score, without a response.
    ]
)
_ODD_AND_EVEN = np.array([(RAMP, 0, 1, -1), (RAMP, 0, 1, 1)], float)
# One of these correlates well with any response that is monotonic on each side, or that peaks at mid-range.
_SHAPES = np.array(
    [*_ODD_AND_EVEN, (RAMP, 0, 1, 0), (RAMP, 0, 0, 1), (STEP, 0.6, 1, 0), (STEP, 0.6, 0, 1), (STEP, 0, 1, -1)]
)
SLOW_TIME_CONSTANT_TRIALS = 4.0
# The log of the number of independent lags that a survey tries besides the expected one.
LAG_SEARCH_PENALTY = 3.0
# Residuals are clipped at this many standard deviations.
CLIP_SCORE = 4.0


def _clip_residuals(residuals: FloatArray) -> FloatArray:
    limit = CLIP_SCORE * np.sqrt(residuals @ residuals / len(residuals))
    return np.asarray(np.minimum(np.maximum(residuals, -limit), limit))


@compile_kernel
def _sum_later_values(values: FloatArray, decay: float) -> FloatArray:
    """Return each value plus the later ones, weighted by `decay` per step.

    `scipy.signal.lfilter` computes the same, but importing it adds about a second to every process.
    """
    sums = values.copy()
    for index in range(len(sums) - 2, -1, -1):
        sums[index] += decay * sums[index + 1]
    return sums


@compile_kernel
def _correlate_trials(
    times: FloatArray, residuals: FloatArray, starts: FloatArray, shapes: FloatArray, delays: FloatArray
) -> FloatArray:
    """Return the squared correlation of each delayed shape with each of the two columns of `residuals`."""
    count, width = len(times), shapes.shape[1]
    result, moments = np.zeros((len(delays), width, 2)), np.zeros((2, 2))
    for index in range(count):
        for kind in range(2):
            moments[kind, 0] += residuals[index, kind]
            moments[kind, 1] += residuals[index, kind] ** 2
    trials = np.empty(count, np.uint64)  # The one in force at each reading.
    for delay in range(len(delays)):
        trial = 0
        for index in range(count):
            while trial + 1 < len(starts) and starts[np.uint64(trial + 1)] < times[index] - delays[delay]:
                trial += 1
            trials[index] = trial
        for shape in range(width):
            first_sum = second_sum = value_sum = square_sum = 0.0
            for index in range(count):
                value = shapes[trials[index], shape]
                first_sum += value * residuals[index, 0]
                second_sum += value * residuals[index, 1]
                value_sum += value
                square_sum += value * value
            norm = square_sum - value_sum**2 / count
            if norm > 1e-6 * square_sum:
                for kind, product_sum in enumerate((first_sum, second_sum)):
                    product = product_sum - value_sum * moments[kind, 0] / count
                    result[delay, shape, kind] = product**2 / (norm * moments[kind, 1] + 1e-30)
    return result


def build_survey_columns(times: FloatArray, log: ParameterLog, lag: Lag) -> FloatArray:
    """Return a few responses to `log`, one of which correlates well with any response of that `lag`."""
    starts, positions = log.get_trials()
    lags = np.array([(lag.time_constant, lag.delay)], float)
    return filter_trials(times, starts, evaluate_terms(positions, _SHAPES), lags)


def survey_logs(
    readings: StackedReadings, expected_lags: dict[LogKey, Lag]
) -> dict[LogKey, tuple[float, CurveStart]]:
    """Return, by parameter, about the log-likelihood that its curve would gain, and a start."""
    fast, results = _clip_residuals(readings.residuals), {}
    # A slow response to a trial shows in the readings that follow it.
    slow = _sum_later_values(fast, np.exp(-1 / SLOW_TIME_CONSTANT_TRIALS))
    residuals = np.column_stack([fast, slow])
    for key, lag in expected_lags.items():
        trials = readings.list_trials(key)
        middle = len(trials.starts) // 2
        step = min(readings.trial_seconds, trials.starts[middle] - trials.starts[middle - 1])
        step = max(step, readings.trial_seconds / 4)
        delays = step * np.arange(-2.0, MAX_LONG_DELAY_TRIALS + 1)
        delays[0], times = lag.delay, readings.times[trials.is_logged]
        shapes = evaluate_terms(trials.positions, _SHAPES)
        fractions = _correlate_trials(times, residuals[trials.is_logged], trials.starts, shapes, delays)
        gains = (2 - len(times)) / 2 * np.log1p(-np.minimum(fractions, 0.999))
        gains[1:] -= LAG_SEARCH_PENALTY
        delay, shape = divmod(int(gains.argmax()) // 2, len(_SHAPES))
        start = CurveStart(_SHAPES[shape : shape + 1], Lag(0.0, float(delays[delay])), lag, 0.0, False)
        results[key] = float(gains.max()), start
    return results


def _encode_keys(keys: Sequence[LogKey]) -> NDArray[np.uint64]:
    return np.array([sender << 32 | zlib.crc32(name.encode()) for sender, name in keys], np.uint64)


def reindex_survey(survey: bytes, new_indexes: NDArray[np.int_]) -> bytes:
    """Return the table `survey` with each sender's new index. A negative one deletes its rows."""
    table = np.frombuffer(survey, SURVEY_DTYPE)
    senders = new_indexes[table["key"] >> 32]
    table = table[senders >= 0]
    table["key"] = senders[senders >= 0].astype(np.uint64) << 32 | table["key"] & 0xFFFFFFFF
    return bytes(table[table["key"].argsort()].tobytes())


def add_segment(survey: bytes, fit: SegmentFit, logs: Sequence[ParameterLog]) -> bytes:
    """Return the table `survey` with the sums of `logs` in one more segment."""
    design, lags = fit.design, np.array([(fit.model.own_lag.time_constant, fit.model.own_lag.delay)], float)
    is_usable = (design.added_variances < 0.1)[:-1]
    if not logs or is_usable.sum() < 3:
        return survey
    changes = _clip_residuals(np.diff(fit.residuals)[is_usable])
    variance = max(float(changes @ changes) / len(changes), 1e-8)
    correlation = float(changes[1:] @ changes[:-1]) / len(changes) / variance
    trials = (log.get_trials() for log in logs)
    parts = [filter_trials(design.times, x, evaluate_terms(y, _ODD_AND_EVEN), lags) for x, y in trials]
    responses = np.array(parts).T
    odd, even = np.diff(responses, axis=1)[:, is_usable]
    rows, weight = np.zeros(len(logs), SURVEY_DTYPE), 1 / variance / design.scale**2
    rows["key"] = _encode_keys([log.key for log in logs])
    norms = (odd * odd).sum(axis=0)
    rows["weight"] = weight * (responses[1, 1:] > responses[1].max(axis=0) / 100)[is_usable].sum(axis=0)
    rows["scores"] = weight * design.scale * np.array([changes @ odd, changes @ even]).T
    rows["products"] = weight * np.array([norms, (odd * even).sum(axis=0), (even * even).sum(axis=0)]).T
    rows["null_variance"] = weight * (norms + 2 * correlation * (odd[1:] * odd[:-1]).sum(axis=0))
    rows = np.frombuffer(survey + rows.tobytes(), SURVEY_DTYPE)
    keys, indexes = np.unique(rows["key"], return_inverse=True)
    table = np.zeros(len(keys), SURVEY_DTYPE)
    table["key"] = keys
    for name in ("weight", "scores", "products", "null_variance"):
        np.add.at(table[name], indexes, rows[name])
    return table.tobytes()


def _explain_changes(table: Table) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return, by row: the sum of squares explained, its mean per shape by chance, and the shape count."""
    (odd, even), (norm, product, even_norm) = table["scores"].T, table["products"].T
    norm = norm + 1e-300
    rest = even_norm - product * (product / norm)
    has_even = rest > 0.01 * even_norm  # A tuner that stays on one side does not tell the shapes apart.
    explained = odd**2 / norm + (even - product / norm * odd) ** 2 / np.where(has_even, rest, np.inf)
    return explained, np.maximum(table["null_variance"] / norm, 0.1) * (explained > 0), 1.0 + has_even


def compute_pooled_gains(survey: bytes, keys: Sequence[LogKey]) -> FloatArray:
    """Return the log-likelihood that a response with the own lag gains in all segments, by key."""
    table, codes = np.frombuffer(survey, SURVEY_DTYPE), _encode_keys(keys)
    if not len(table):
        return np.zeros(len(keys))
    indexes = np.minimum(table["key"].searchsorted(codes), len(table) - 1)
    explained, expected, _ = _explain_changes(table[indexes])
    return np.asarray(explained / (2 * expected + 1e-9) * (table["key"][indexes] == codes))


def estimate_hidden_variances(survey: bytes, subtracted: Sequence[LogKey], unit: float) -> dict[int, float]:
    """Return, by sender, what its parameters other than `subtracted` add to the squared noise unit.

    Each estimate is nearly unbiased, and so often negative. Only their sum is of use.
    """
    table = np.frombuffer(survey, SURVEY_DTYPE)
    table = table[~mark_members(table["key"], _encode_keys(subtracted)) & (table["weight"] > 0)]
    explained, expected, counts = _explain_changes(table)
    senders, indexes = np.unique(table["key"] >> 32, return_inverse=True)
    variances, errors = (
        x / table["weight"] / 2 / unit**2 for x in (explained - expected * counts, 2 * expected)
    )
    # A response that is still hidden is about as large as the noise at most, whatever a noisy segment shows.
    variances = np.bincount(indexes, np.minimum(variances / (1 + errors**2), 1.0) * unit**2)
    return dict(zip(senders.tolist(), variances.tolist(), strict=True))
