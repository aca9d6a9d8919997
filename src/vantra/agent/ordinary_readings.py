"""Reads the channels in the last ordinary trials before a hold, with which the hold's means are compared."""

import math
import operator
from collections import deque
from collections.abc import Mapping, Sequence

from vantra.agent.context import Context
from vantra.agent.neighbors import NeighborPushes
from vantra.agent.sampling import Sample, Sampler
from vantra.protocol.records import ObjectiveMeans

WINDOW_TRIALS = 32
# With fewer readings, a tuner's exploration would add more variance than the comparison adds evidence.
MIN_READING_COUNT = 8
# The last read starts this long before the takeover, so that it has returned before the hold's first.
CLOSING_TRIALS = 1


def _is_increasing(values: Sequence[float]) -> bool:
    return values[0] < values[-1] and all(map(operator.le, values, values[1:]))


class OrdinaryReadings:
    """Times are service time, unless they are named `local_`."""

    def __init__(self, context: Context, neighbors: NeighborPushes) -> None:
        self.is_enabled = True
        self.sampler = Sampler(context)
        self._context = context
        self._neighbors = neighbors
        self._samples: deque[Sample] = deque(maxlen=WINDOW_TRIALS)
        self._window = (math.inf, math.inf)

    def update_window(self, hold_start: float | None, local_written_at: float, is_sampled: bool) -> None:
        """`hold_start` is that of a scheduled hold. With `is_sampled`, the guardrails' reads are used."""
        context, configuration = self._context, self._context.configuration
        has_goal = any(channel.goal for channel in configuration.loop.channels)
        if hold_start is None or not (self.is_enabled and has_goal and context.clock.is_known):
            self._window = (math.inf, math.inf)
            self.sampler.set_origin(None)
            return
        offset, trial_seconds = context.clock.offset, configuration.trial_seconds
        end = hold_start - configuration.transition_seconds - (1 + CLOSING_TRIALS) * trial_seconds
        origin = end - WINDOW_TRIALS * trial_seconds
        start = max(origin, local_written_at + offset + configuration.settling_seconds + trial_seconds)
        self._window = (start, end)
        is_open = context.poll_deadline(start - offset) and not context.poll_deadline(end - offset)
        self.sampler.set_origin(origin if is_open and not is_sampled else None)

    def add_sample(self, sample: Sample) -> None:
        start, end = self._window
        if start <= sample.time <= end:
            push = self._neighbors.find_window(sample.time)
            if push is None or push[0] > sample.time:
                self._samples.append(sample)

    def compare_readings(
        self, times: Sequence[float], readings: Mapping[str, Sequence[float]]
    ) -> dict[str, ObjectiveMeans]:
        """Return `Observation.objective_means` for a hold's readings. No sample serves two holds."""
        configuration, means = self._context.configuration, dict[str, ObjectiveMeans]()
        max_age = configuration.transition_seconds + 2 * WINDOW_TRIALS * configuration.trial_seconds
        samples = [sample for sample in self._samples if times and sample.time >= times[0] - max_age]
        self._samples.clear()
        if len(samples) < MIN_READING_COUNT:
            return means
        seconds = (times[0] + times[-1] - samples[0].time - samples[-1].time) / 2
        for channel in configuration.loop.channels:
            ordinary = [sample.values[channel.id] for sample in samples if channel.id in sample.values]
            held = list(filter(math.isfinite, readings.get(channel.id, ())))
            is_usable = channel.goal and held and len(ordinary) >= MIN_READING_COUNT
            # The mean of a counter only tells when it was read.
            if is_usable and not (_is_increasing(ordinary) and _is_increasing(held)):
                means[channel.id] = ObjectiveMeans(
                    sum(ordinary) / len(ordinary), sum(held) / len(held), seconds
                )
        return means
