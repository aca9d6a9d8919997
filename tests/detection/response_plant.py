"""A plant for `IdealSweep` whose responses may be asymmetric, noisy or intermittent. Times are in trials."""

import bisect
import math
import random
from typing import NamedTuple

from tests.detection.sweeps import ChangingSweep, build_scenario
from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS

TRIAL_SECONDS = 15.0
EXPLORED_POSITION = 0.8
TIMEOUT_VALUE = 5000.0


class Response(NamedTuple):
    """The effect of one side of a parameter. Sizes are in noise units, at the extreme."""

    pair: str  # The one-letter ids of the sender and the receiver.
    mean: float = 0.0
    spread: float = 0.0  # The standard deviation of added noise.
    side: int = 1
    parameter: str = "x"
    knee: float = 0.85  # The response is 0 up to this position.
    saturation: float = 0.85  # It is complete from this position, and linear in between.
    rise: float = 0.0  # Time constant.
    fall: float = 0.0
    release: float = 0.0  # The input is the largest of this many past trials.
    onset: float = 0.0  # Or else the smallest of this many.
    delay: float = 0.0
    outlier_rate: float = 0.0
    outlier_size: float | None = None  # None replaces the reading by `TIMEOUT_VALUE`.

    def compute_target(self, position):
        excess = self.side * position - self.knee
        return min(excess / max(self.saturation - self.knee, 1e-9), 1.0) if excess > 0 else 0.0


class ResponsePlant:
    """White noise of 1 around 100. The public attributes may change between rounds."""

    def __init__(self, loop_ids, responses, seed, parameters="x", timeout_rate=0.0):
        self.responses, self.timeout_rate = responses, timeout_rate
        self.own_gain, self.ramp_per_hour = 300.0, 0.0
        self.convert_reading = lambda loop_id, value: value
        self._rng, self._parameters = random.Random(seed), parameters
        self._times = {x: [-math.inf] for x in loop_ids}
        self._values = {x: [dict.fromkeys(parameters, 0.0)] for x in loop_ids}
        self._next_trials = dict.fromkeys(loop_ids, 0.0)
        self._states = {}  # By response: a time, and the fraction of the response at that time.

    def get_trial_offset(self, loop_id):
        return 0.0

    def choose_values(self, loop_id, now):
        return {x: self._rng.uniform(-EXPLORED_POSITION, EXPLORED_POSITION) for x in self._parameters}

    def read_parameters(self, loop_id, now):
        while (time := self._next_trials[loop_id]) <= now:
            self._next_trials[loop_id] += TRIAL_SECONDS
            self._values[loop_id].append(self.choose_values(loop_id, time))
            self._times[loop_id].append(time)
        return self._values[loop_id][bisect.bisect(self._times[loop_id], now) - 1]

    def write_parameters(self, loop_id, values, now):
        self.read_parameters(loop_id, now)
        self._next_trials[loop_id] = math.inf
        self._times[loop_id].append(now)
        self._values[loop_id].append(dict(values))

    def start_exploration(self, loop_id, now):
        self._next_trials[loop_id] = now

    def _advance_response(self, response, now):
        sender, release = response.pair[0], (response.release or response.onset) * TRIAL_SECONDS
        self.read_parameters(sender, now)
        times, values, now = self._times[sender], self._values[sender], now - response.delay * TRIAL_SECONDS
        time, fraction = self._states.get(response, (-math.inf, 0.0))
        time = max(time, now - 10 * TRIAL_SECONDS * max(response.rise, response.fall, 0.1))
        changes = {x + y for x in times[bisect.bisect(times, time - release) :] for y in (0.0, release)}
        for end in sorted(x for x in {*changes, now} if time < x <= now):
            first, last = (bisect.bisect(times, (time + end) / 2 - x) for x in (release, 0.0))
            targets = [response.compute_target(x[response.parameter]) for x in values[first - 1 : last]]
            target = min(targets) if response.onset else max(targets)
            seconds = TRIAL_SECONDS * (response.rise if target > fraction else response.fall)
            time, fraction = end, target + (fraction - target) * math.exp((time - end) / (seconds or 1e-9))
        self._states[response] = time, fraction
        return fraction

    def read_channels(self, loop_id, now):
        rng, timeout_rate = self._rng, self.timeout_rate
        value = 100 + self.own_gain * self.read_parameters(loop_id, now)["x"] + rng.gauss(0, 1)
        value += self.ramp_per_hour * now / 3600
        for response in self.responses:
            if response.pair[1] == loop_id:
                fraction = self._advance_response(response, now)
                value += fraction * rng.gauss(response.mean, response.spread)
                if response.outlier_size is None:
                    timeout_rate += fraction * response.outlier_rate
                elif rng.random() < fraction * response.outlier_rate:
                    value += response.outlier_size * rng.uniform(0.7, 1.3)
        return {
            "load": self.convert_reading(loop_id, TIMEOUT_VALUE if rng.random() < timeout_rate else value)
        }


class ResponseSweep(ChangingSweep):
    def __init__(self, loop_ids, responses, seed, parameters="x", timeout_rate=0.0, **scenario):
        super().__init__(build_scenario(loop_ids, [], parameters, **scenario), seed)
        self.plant = ResponsePlant(loop_ids, responses, seed, parameters, timeout_rate)

    def run_to_deadline(self):
        """Return the final verdicts of this sweep, by sender id + receiver id."""
        while self.time < self._sweep_start + DEFAULT_DEADLINE_SECONDS and (plan := self.plan_round()):
            self.analyze_holds(self.execute_round(plan))
        return {
            x.sender + x.receiver: x
            for state in self.states.values()
            for x in state.verdicts
            if x.sweep_id == state.sweep_id
            and (x.coupled or x.sender not in {*state.open_senders, *state.undecided})
        }


def assert_coupled_or_kept_open(sweep, round_count):
    """After `round_count` rounds, "a" is coupled to "b", or a rule keeps that measured pair open."""
    verdict = sweep.run_rounds(round_count).get(("a", "b"))
    estimate = sweep.states["b"].estimates.get("a")
    assert verdict.coupled if verdict else estimate and estimate.open_rules, (verdict, estimate)


def find_effect(verdict, probe_index, moment="mean"):
    return next((x for x in verdict.effects if (x.probe_index, x.moment) == (probe_index, moment)), None)
