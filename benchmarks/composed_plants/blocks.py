"""Physical blocks, each with one input and one output, and the ranges of their random parameters.

A process block works on signals of about -1 to 1. A sensor block works on the noisy reading, in units of the
white noise's standard deviation. Every block draws the same random numbers whatever its input, so that two
runs with one seed have the same noise.
"""

import math
import random
import statistics
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Protocol

STEP_SECONDS = 5.0
DAY_SECONDS = 86400.0


class Block(Protocol):
    def advance(self, value: float, time: float, rng: random.Random) -> float:
        """Return the output after one more step with the input `value`."""


def declare_state(value: Any = 0.0) -> Any:
    return field(default=value, init=False, repr=False)


def draw_log_uniform(rng: random.Random, low: float, high: float) -> float:
    return float(f"{math.exp(rng.uniform(math.log(low), math.log(high))):.3g}")


def draw_uniform(rng: random.Random, low: float, high: float) -> float:
    return round(rng.uniform(low, high), 2)


def clip(value: float, low: float, high: float) -> float:
    return min(high, max(low, value))


CURVES: dict[str, Callable[[float, float], float]] = {
    "dead_zone": lambda x, knee: x - clip(x, -knee, knee),
    "saturation": lambda x, knee: clip(x, -knee, knee),
    "rectifier": lambda x, knee: max(0.0, x - knee),
    "threshold": lambda x, knee: float(x > knee),
    "square": lambda x, _: x * x,
    "exponential": lambda x, knee: math.expm1(clip(x, -2, 2) / (0.3 + knee)) / math.expm1(1 / (0.3 + knee)),
    "sigmoid": lambda x, knee: math.tanh(5 * (x - knee)),
}


@dataclass
class Nonlinearity:
    curve: str
    knee: float
    bias: float  # Moves the operating point along the curve.

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        return CURVES[self.curve](value + self.bias, self.knee)


@dataclass
class Lag:
    """First order, with a time constant for each direction."""

    rise_seconds: float
    fall_seconds: float
    level: float = declare_state()

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        seconds = self.rise_seconds if value > self.level else self.fall_seconds
        self.level -= (value - self.level) * math.expm1(-STEP_SECONDS / seconds)
        return self.level


@dataclass
class Resonance:
    """A lag of second order, which overshoots if `damping` is below 1."""

    period_seconds: float
    damping: float
    level: float = declare_state()
    velocity: float = declare_state()

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        angle = math.tau * STEP_SECONDS / self.period_seconds
        self.velocity = (self.velocity + angle * (value - self.level)) / (1 + 2 * self.damping * angle)
        self.level += angle * self.velocity
        return self.level


@dataclass
class _Window:
    seconds: float
    values: deque[float] = field(default_factory=deque, init=False, repr=False)

    def append_value(self, value: float) -> None:
        self.values.append(value)
        if (len(self.values) - 1) * STEP_SECONDS > self.seconds:
            self.values.popleft()


class Delay(_Window):
    def advance(self, value: float, time: float, rng: random.Random) -> float:
        self.append_value(value)
        return self.values[0]


class MovingMedian(_Window):
    def advance(self, value: float, time: float, rng: random.Random) -> float:
        self.append_value(value)
        return statistics.median(self.values)


class MovingMaximum(_Window):
    def advance(self, value: float, time: float, rng: random.Random) -> float:
        self.append_value(value)
        return max(self.values)


@dataclass
class Integrator:
    """A tank or a battery, with a level from -1 to 1."""

    fill_seconds: float  # For the input 1 to raise the level by 1.
    inflow: float  # At the input 0.
    leak_seconds: float
    level: float = declare_state()

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        rate = (value + self.inflow) / self.fill_seconds - self.level / self.leak_seconds
        self.level = clip(self.level + rate * STEP_SECONDS, -1, 1)
        return self.level


@dataclass
class Thermostat:
    """An on/off cooler of capacity 1 keeps a temperature from -1 to 1. The input changes the heat load."""

    load: float  # At the input 0. From 0 to 1, it is the duty cycle.
    load_gain: float
    heating_seconds: float  # For the load 1 to raise the temperature by 1.
    output: str  # "power" or "temperature".
    temperature: float = declare_state()
    is_on: bool = declare_state(False)

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        # The loss to the surroundings bounds the temperature where the cooler cannot.
        heat = self.load + self.load_gain * value - self.is_on - 0.03 * self.temperature
        self.temperature += heat * STEP_SECONDS / self.heating_seconds
        self.is_on = self.temperature > (-1 if self.is_on else 1)
        return float(self.is_on) if self.output == "power" else self.temperature


@dataclass
class Relay:
    """A stage that starts above one threshold and stops below a lower one."""

    on_threshold: float
    off_threshold: float
    is_on: bool = declare_state(False)

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        self.is_on = value > (self.off_threshold if self.is_on else self.on_threshold)
        return float(self.is_on)


@dataclass
class Backlash:
    """A valve or a gear that follows its input only beyond a gap on either side."""

    gap: float
    position: float = declare_state()

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        self.position = clip(self.position, value - self.gap, value + self.gap)
        return self.position


@dataclass
class Queue:
    """A server of capacity 1 with a finite buffer. The input changes the arrival rate."""

    utilization: float  # At the input 0.
    arrival_gain: float
    arrival_deviation: float  # Of one step's arrival rate.
    buffer_seconds: float
    output: str  # "backlog", "losses" or "throughput".
    backlog_seconds: float = declare_state()

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        rate = max(0.0, self.utilization + self.arrival_gain * value + rng.gauss(0, self.arrival_deviation))
        work_seconds = self.backlog_seconds + rate * STEP_SECONDS
        self.backlog_seconds = clip(work_seconds - STEP_SECONDS, 0, self.buffer_seconds)
        if self.output == "backlog":
            return self.backlog_seconds / self.buffer_seconds
        if self.output == "losses":
            return max(0.0, work_seconds - STEP_SECONDS - self.buffer_seconds) / STEP_SECONDS
        return min(1.0, work_seconds / STEP_SECONDS)


@dataclass
class ChangingGain:
    """The gain alternates between 1 and `other_gain`, as a sine wave or in steps."""

    other_gain: float
    period_seconds: float
    phase: float
    is_stepped: bool

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        weight = (1 + math.sin(math.tau * (time / self.period_seconds + self.phase))) / 2
        return value * (1 + (self.other_gain - 1) * (round(weight) if self.is_stepped else weight))


@dataclass
class Quantizer:
    quantum: float

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        return self.quantum * round(value / self.quantum)


@dataclass
class WrappingCounter:
    """Adds up its input, which never counts as negative. The plant wraps the reading at `modulus`."""

    modulus: float
    count: float = declare_state()

    def advance(self, value: float, time: float, rng: random.Random) -> float:
        self.count += max(0.0, value) * STEP_SECONDS
        return self.count


def draw_lag(rng: random.Random) -> Block:
    if rng.random() < 0.3:
        return Resonance(draw_log_uniform(rng, 60, 900), draw_uniform(rng, 0.2, 1.2))
    rise_seconds = draw_log_uniform(rng, 5, 300)
    return Lag(rise_seconds, rng.choice([rise_seconds, draw_log_uniform(rng, 5, 600)]))


def draw_hysteresis(rng: random.Random) -> Block:
    if rng.random() < 0.4:
        return Backlash(draw_uniform(rng, 0.05, 0.7))
    on_threshold = draw_uniform(rng, 0.1, 0.95)
    return Relay(on_threshold, round(on_threshold - rng.uniform(0.1, 1.2), 2))


def draw_gain(rng: random.Random) -> Block:
    """Only a stepped gain changes its sign, since a wave would pass through 0 and leave no coupling."""
    is_stepped = rng.random() < 0.5
    sign = -1 if is_stepped and rng.random() < 0.3 else 1
    period_seconds = rng.choice([DAY_SECONDS, draw_log_uniform(rng, 1200, DAY_SECONDS)])
    return ChangingGain(
        sign * draw_uniform(rng, 0.25, 0.7), period_seconds, draw_uniform(rng, 0, 1), is_stepped
    )


SENSOR_OFFSET = 10_000.0  # Far above every response, so that a counter's rate stays positive.

PROCESS_BLOCKS: dict[str, Callable[[random.Random], Block]] = {
    "nonlinearity": lambda rng: Nonlinearity(
        rng.choice(list(CURVES)), draw_uniform(rng, 0.1, 0.9), rng.choice([0, draw_uniform(rng, -0.4, 0.4)])
    ),
    "lag": draw_lag,
    "delay": lambda rng: Delay(draw_log_uniform(rng, 5, 120)),
    "integrator": lambda rng: Integrator(
        draw_log_uniform(rng, 60, 7200),
        rng.choice([0, draw_uniform(rng, -0.3, 0.3)]),
        rng.choice([math.inf, draw_log_uniform(rng, 600, 14400)]),
    ),
    "thermostat": lambda rng: Thermostat(
        draw_uniform(rng, -0.1, 0.9),
        draw_uniform(rng, 0.2, 1),
        draw_log_uniform(rng, 10, 300),
        rng.choice(["power", "power", "temperature"]),
    ),
    "hysteresis": draw_hysteresis,
    "queue": lambda rng: Queue(
        draw_uniform(rng, 0.5, 0.98),
        draw_uniform(rng, 0.1, 0.7),
        draw_log_uniform(rng, 0.005, 0.2),
        draw_log_uniform(rng, 2, 300),
        rng.choice(["backlog", "backlog", "losses", "throughput"]),
    ),
    "gain": draw_gain,
}
# In the order in which a reading passes them.
SENSOR_BLOCKS: dict[str, Callable[[random.Random], Block]] = {
    "median": lambda rng: MovingMedian(draw_log_uniform(rng, 20, 300)),
    "maximum": lambda rng: MovingMaximum(draw_log_uniform(rng, 20, 600)),
    "counter": lambda rng: WrappingCounter(SENSOR_OFFSET * draw_log_uniform(rng, 600, 2 * DAY_SECONDS)),
    "quantizer": lambda rng: Quantizer(draw_log_uniform(rng, 0.5, 50)),
}
BLOCK_TYPES = (*PROCESS_BLOCKS, *SENSOR_BLOCKS)
