"""How a simulated tuner chooses the parameters of a trial."""

import math
import random

from vantra.fleet.model import Loop, Parameter
from vantra.simulation.scenario import ConvergedTuner, ReactiveTuner

EXPLORATION_LIMIT = 0.8
# Keeps a reactive tuner off neutral, which the plant would record as a hold.
_REACTIVE_DITHER = 0.02


def compute_value(parameter: Parameter, position: float) -> float:
    span = parameter.high - parameter.neutral if position > 0 else parameter.neutral - parameter.low
    return parameter.neutral + position * span


def get_search_range(converged: ConvergedTuner | None) -> tuple[float, float]:
    """Return the center and the radius of the positions that a tuner draws."""
    return (converged.position, converged.radius) if converged else (0.0, EXPLORATION_LIMIT)


class TunerPolicy:
    """Draws positions at random, or with `reactive`, responds to one of the loop's channels."""

    def __init__(
        self, loop: Loop, reactive: ReactiveTuner | None, converged: ConvergedTuner | None, rng: random.Random
    ) -> None:
        self._search_range = get_search_range(converged)
        self._loop = loop
        self._reactive = reactive
        self._rng = rng
        self._average = 0.0
        self._read_at = -math.inf

    def choose_values(self, reading: float | None, now: float) -> dict[str, float]:
        """`reading` is the current value of the reactive channel, if there is one."""
        center, radius = self._search_range
        if self._reactive:
            limit, radius = EXPLORATION_LIMIT - _REACTIVE_DITHER, _REACTIVE_DITHER
            center = min(limit, max(-limit, self._compute_reaction(self._reactive, reading, now)))
        return {
            name: compute_value(parameter, self._rng.uniform(center - radius, center + radius))
            for name, parameter in self._loop.parameters.items()
        }

    def _compute_reaction(self, reactive: ReactiveTuner, reading: float | None, now: float) -> float:
        if reading is None or math.isnan(reading):
            return 0.0
        weight = -math.expm1((self._read_at - now) / reactive.average_seconds)
        self._average += weight * (reading - self._average)
        self._read_at = now
        return reactive.gain * (reading - self._average)
