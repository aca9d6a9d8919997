"""A channel's response to one parameter of a neighbor: a static curve, followed by a lag."""

import msgspec
import numpy as np

from vantra.detection.model.step_response import StepResponse
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag

# The columns of a table of terms. At position u, a term is its shape at `abs(u)`, times `HIGH` or `LOW` by
# the sign of u.
SHAPE, KNEE, HIGH, LOW = range(4)
# A saturation is linear up to its knee. The other shapes are 0 up to there.
STEP, RAMP, SQUARE, SATURATION = range(4)


class Curve(msgspec.Struct, array_like=True, frozen=True):
    """Sizes are in the channel's unit."""

    lag: Lag
    terms: bytes  # float64
    size: float  # The largest response to the positions that the tuner explored.
    variance: float  # That the exploration adds to a reading.
    score: float  # The response in standard errors.
    reading_count: int  # Behind the fit, which may be from an earlier sweep.
    shape: StepResponse | None = None  # The channel's own, if that replaces `lag`.

    def get_terms(self) -> FloatArray:
        return np.frombuffer(self.terms).reshape(-1, 4).copy()

    def compute_targets(self, positions: FloatArray) -> FloatArray:
        """Return the steady-state response to each of `positions`."""
        return np.asarray(evaluate_terms(positions, self.get_terms()).sum(axis=1))

    def compute_response(self, times: FloatArray, starts: FloatArray, positions: FloatArray) -> FloatArray:
        """Return the response at `times` to trials with `positions` that begin at `starts`."""
        targets = self.compute_targets(positions).reshape(-1, 1)
        if self.shape:
            return self.shape.filter_trials(times, starts, targets)[:, 0]
        lags = np.array([(self.lag.time_constant, self.lag.delay)], float)
        return filter_trials(times, starts, targets, lags)[:, 0]


@compile_kernel
def evaluate_terms(positions: FloatArray, terms: FloatArray) -> FloatArray:
    """Return the value of each term, with one row per position."""
    values = np.zeros((len(positions), len(terms)))
    for index in range(len(positions)):
        side = HIGH if positions[index] > 0 else LOW
        for term in range(len(terms)):
            shape, excess = terms[term, SHAPE], abs(positions[index]) - terms[term, KNEE]
            if shape == SATURATION:
                values[index, term] = terms[term, side] * (terms[term, KNEE] + min(excess, 0.0))
            elif excess > 0:
                values[index, term] = terms[term, side] * (1.0 if shape == STEP else excess)
                values[index, term] *= excess if shape == SQUARE else 1.0
    return values


@compile_kernel
def filter_trials(times: FloatArray, starts: FloatArray, targets: FloatArray, lags: FloatArray) -> FloatArray:
    """Return the lagged response at `times` to each column of `targets`, for each row of `lags` in turn.

    Each row of `targets` is in force from its start to the next. The first has always been in force.
    """
    width = targets.shape[1]
    result, state = np.empty((len(times), len(lags) * width)), np.empty(width)
    for lag in range(len(lags)):
        time_constant, delay, trial, now = lags[lag, 0], lags[lag, 1], 0, -np.inf
        for column in range(width):
            state[column] = targets[0, column]
        for index in range(len(times)):
            is_reached, time = False, times[index] - delay
            while not is_reached:
                is_reached = trial + 1 == len(starts) or starts[trial + 1] >= time
                end = time if is_reached else starts[trial + 1]
                decay = np.exp((now - end) / time_constant) if end - now < 30 * time_constant else 0.0
                for column in range(width):
                    state[column] = targets[trial, column] + decay * (state[column] - targets[trial, column])
                now, trial = end, trial + (not is_reached)
            for column in range(width):
                result[index, lag * width + column] = state[column]
    return result
