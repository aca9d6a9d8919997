"""A linear plant for `IdealSweep` with any step response, and noise that is a moving average."""

import bisect

import numpy as np

from tests.detection.sweeps import StrictSweep, build_scenario

TRIAL_SECONDS = 15.0
MAX_TRIAL_COUNT = 100_000
SETTLING_SECONDS = 1500.0  # Every step response is 1 from then on.
STEP_RESPONSES = {
    "moving_average": lambda t: np.minimum(t / 300, 1),
    "rejected": lambda t: 1 + 2 * np.exp(-t / 60),
    "inverse": lambda t: 1 - 2 * np.exp(-t / 45),
    "two_parts": lambda t: 1 - np.exp(-t / 120) / 2,
    "oscillating": lambda t: 1 - np.exp(-t / 90) * np.cos(2 * np.pi * t / 120),
}


class LinearPlant:
    """`gains` are by receiver and sender. `step_responses` are those to the own loop and to the others.

    The noise is an average over `averaged_count` trials, and has a standard deviation of 1.
    """

    def __init__(self, loop_ids, gains, step_responses, averaged_count, seed):
        self._loop_ids, self._gains, self._step_responses = loop_ids, gains, step_responses
        self._rng = np.random.default_rng(seed)
        sums = self._rng.normal(size=(len(loop_ids), MAX_TRIAL_COUNT)).cumsum(axis=1)
        self._noise = (sums[:, averaged_count:] - sums[:, :-averaged_count]) / averaged_count**0.5
        self._times = {x: [-np.inf] for x in loop_ids}
        self._positions = {x: [0.0] for x in loop_ids}
        self._next_trials = dict.fromkeys(loop_ids, 0.0)

    def get_trial_offset(self, loop_id):
        return 0.0

    def read_parameters(self, loop_id, now):
        while self._next_trials[loop_id] <= now:
            self._times[loop_id].append(self._next_trials[loop_id])
            self._positions[loop_id].append(self._rng.uniform(-1, 1))
            self._next_trials[loop_id] += TRIAL_SECONDS
        return {"x": self._positions[loop_id][-1]}

    def write_parameters(self, loop_id, values, now):
        self.read_parameters(loop_id, now)
        self._next_trials[loop_id] = np.inf
        self._times[loop_id].append(now)
        self._positions[loop_id].append(values["x"])

    def start_exploration(self, loop_id, now):
        self._next_trials[loop_id] = now

    def read_channels(self, loop_id, now):
        row = self._loop_ids.index(loop_id)
        value = 100 + self._noise[row, int(now / TRIAL_SECONDS)]
        for sender, gain in zip(self._loop_ids, self._gains[row], strict=True):
            if gain:
                self.read_parameters(sender, now)
                first = bisect.bisect(self._times[sender], now - SETTLING_SECONDS)
                positions = self._positions[sender][first - 1 :]
                responses = self._step_responses[sender != loop_id](
                    now - np.array(self._times[sender][first:])
                )
                value += gain * (positions[0] + np.diff(positions) @ responses)
        return {"load": float(value)}


def create_sweep(step_responses, seed, gain_range=(3, 12), averaged_count=1, loop_ids="abcdefgh", **scenario):
    """Return a sweep, and the gains by sender and receiver. A quarter of the pairs are coupled."""
    rng, shape = np.random.default_rng(seed), (len(loop_ids), len(loop_ids))
    gains = (rng.random(shape) < 0.25) * rng.uniform(*gain_range, shape)
    np.fill_diagonal(gains, 40)
    sweep = StrictSweep(build_scenario(loop_ids, [], **scenario), seed)
    sweep.plant = LinearPlant(loop_ids, gains, step_responses, averaged_count, seed)
    return sweep, {
        (sender, receiver): float(gains[row, column])
        for row, receiver in enumerate(loop_ids)
        for column, sender in enumerate(loop_ids)
        if row != column
    }
