"""A receiver's channel: a chain of process blocks, the receiver's own effect, noise and sensor blocks."""

import math
import random
from dataclasses import dataclass

from benchmarks.composed_plants import blocks
from benchmarks.composed_plants.blocks import (
    STEP_SECONDS,
    Block,
    declare_state,
    draw_log_uniform,
    draw_uniform,
)

EXTRA_BLOCK_COUNTS = (0, 1, 1, 2, 2, 3)
TAIL_DEGREES_OF_FREEDOM = 4


@dataclass
class CorrelatedNoise:
    """Ornstein-Uhlenbeck noise."""

    deviation: float
    seconds: float
    value: float = declare_state()

    def draw_value(self, rng: random.Random) -> float:
        decay = math.exp(-STEP_SECONDS / self.seconds)
        self.value = decay * self.value + rng.gauss(0, self.deviation * math.sqrt(1 - decay * decay))
        return self.value


@dataclass
class ComposedPlant:
    """Positions range from -1 to 1. The unit of the reading is the standard deviation of its white noise."""

    block_types: tuple[str, ...]
    goal: str
    sender_gain: float  # The input of the first block sums this and the next two terms.
    shared_gain: float  # Of the receiver's position.
    background_load: CorrelatedNoise
    process_blocks: list[Block]
    scale: float  # From the last process block to the reading.
    own_gain: float  # Of the receiver's position, directly on the reading.
    own_lag: blocks.Lag
    has_heavy_tails: bool
    correlated_noise: CorrelatedNoise
    daily_amplitude: float
    sensor_blocks: list[Block]
    # The position at which each tuner has converged; None for one that explores.
    sender_position: float | None
    receiver_position: float | None

    def advance(self, sender: float, receiver: float, time: float, rng: random.Random) -> float:
        """Return the reading after one more step, before a counter wraps it."""
        value = self.sender_gain * sender + self.shared_gain * receiver + self.background_load.draw_value(rng)
        for block in self.process_blocks:
            value = block.advance(value, time, rng)
        noise = rng.gauss(0, 1)
        if self.has_heavy_tails:  # Student's t, with the same standard deviation.
            degrees = TAIL_DEGREES_OF_FREEDOM
            noise *= math.sqrt((degrees - 2) / rng.gammavariate(degrees / 2, 2))
        noise += self.correlated_noise.draw_value(rng)
        noise += self.daily_amplitude * math.sin(math.tau * time / blocks.DAY_SECONDS + 1)
        own_effect = self.own_gain * self.own_lag.advance(receiver, time, rng)
        value = blocks.SENSOR_OFFSET + self.scale * value + own_effect + noise
        for block in self.sensor_blocks:
            value = block.advance(value, time, rng)
        return value

    @property
    def modulus(self) -> float:
        return next(
            (x.modulus for x in self.sensor_blocks if isinstance(x, blocks.WrappingCounter)), math.inf
        )

    @property
    def quantum(self) -> float:
        return next((x.quantum for x in self.sensor_blocks if isinstance(x, blocks.Quantizer)), 0.0)


def draw_plant(block_type: str, scale: float, rng: random.Random) -> ComposedPlant:
    """Return a plant with a block of `block_type`, and up to three of other types."""
    other_types = [name for name in blocks.BLOCK_TYPES if name != block_type]
    types = [block_type, *rng.sample(other_types, rng.choice(EXTRA_BLOCK_COUNTS))]
    rng.shuffle(types)
    process_types = [name for name in types if name in blocks.PROCESS_BLOCKS]
    sensor_types = [name for name in blocks.SENSOR_BLOCKS if name in types]

    def draw_sometimes(probability: float, value: float) -> float:
        return value if rng.random() < probability else 0.0

    def draw_sign() -> int:
        return rng.choice((-1, 1))

    def draw_tuner_position() -> float | None:
        return draw_sometimes(0.2, draw_sign() * draw_uniform(rng, 0.1, 0.75)) or None

    own_seconds = draw_log_uniform(rng, 0.5, 60)
    return ComposedPlant(
        block_types=(*process_types, *sensor_types),
        goal=rng.choice(["minimize", "maximize"]),
        sender_gain=draw_sign(),
        shared_gain=draw_sometimes(0.4, draw_sign() * draw_uniform(rng, 0.2, 1.2)),
        background_load=CorrelatedNoise(
            draw_sometimes(0.5, draw_log_uniform(rng, 0.003, 0.1)), draw_log_uniform(rng, 30, 900)
        ),
        process_blocks=[blocks.PROCESS_BLOCKS[name](rng) for name in process_types],
        scale=scale,
        own_gain=draw_sometimes(0.8, draw_sign() * draw_log_uniform(rng, 5, 1000)),
        own_lag=blocks.Lag(own_seconds, own_seconds),
        has_heavy_tails=rng.random() < 0.2,
        correlated_noise=CorrelatedNoise(draw_uniform(rng, 0, 0.5), draw_log_uniform(rng, 30, 180)),
        daily_amplitude=draw_uniform(rng, 0, 40),
        sensor_blocks=[blocks.SENSOR_BLOCKS[name](rng) for name in sensor_types],
        sender_position=draw_tuner_position(),
        receiver_position=draw_tuner_position(),
    )
