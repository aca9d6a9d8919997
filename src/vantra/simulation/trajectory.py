"""The loops' parameter positions over time, in the ring buffers that `dynamics` reads."""

import math
import random
from collections.abc import Sequence

import numpy as np

from vantra.simulation.dynamics import TRAJECTORY_DTYPE, read_positions
from vantra.simulation.scenario import Scenario
from vantra.simulation.tuner import get_search_range

Positions = Sequence[float]

_INITIAL_CAPACITY = 16
_SPARE_SEGMENT_COUNT = 4  # Retained beyond `retention_seconds`, for reads that arrive slightly late.


class Trajectories:
    """Piecewise-constant positions, by index in `fleet.loops`. Each loop starts by exploring.

    One that a change adds is at neutral until then, where it affects nothing.
    """

    def __init__(self, scenario: Scenario, seed: int) -> None:
        loops = scenario.fleet.loops
        self.records = np.zeros(len(loops), TRAJECTORY_DTYPE)
        max_parameter_count = max((len(loop.parameters) for loop in loops), default=0)
        self.segments = np.zeros((len(loops), _INITIAL_CAPACITY, 2 + max_parameter_count))
        self.retention_seconds = [0.0] * len(loops)
        self.trial_offsets: list[float] = []
        self._first_segments = self.records["first_segment"]
        self._last_segments = self.records["last_segment"]
        self._parameter_counts = [len(loop.parameters) for loop in loops]
        self._search_ranges = [get_search_range(scenario.plant.converged_tuners.get(x.id)) for x in loops]
        self._last_rows: list[tuple[float, ...]] = [(-math.inf,)] * len(loops)
        added_ids = scenario.plant.list_changed_loops("add")
        for index, loop in enumerate(loops):
            rng = random.Random(f"{seed}/loop/{loop.id}")
            trial_seconds = loop.get_trial_seconds(scenario.fleet.settings)
            self.trial_offsets.append(rng.uniform(0, trial_seconds))
            self.records[index] = (rng.getrandbits(64), trial_seconds, len(loop.parameters), 0, -1)
            positions = [0.0] * len(loop.parameters) if loop.id in added_ids else None
            self.append_segment(index, self.trial_offsets[index] - trial_seconds, positions)
        if max_parameter_count:
            self.read_positions(0, [])  # Compiles the kernel before the first read.

    def append_segment(self, index: int, time: float, positions: Positions | None) -> None:
        """A segment without `positions` explores: it redraws them in every trial."""
        radius = 0.0
        if positions is None:
            center, radius = self._search_ranges[index]
            positions = [center] * self._parameter_counts[index]
        values = (radius, *positions)
        if not radius and values == self._last_rows[index][1:]:
            return
        # A start identifies its segment, so starts increase strictly.
        time = max(time, math.nextafter(self._last_rows[index][0], math.inf))
        first, last = self._first_segments.item(index), self._last_segments.item(index) + 1
        capacity = self.segments.shape[1]
        if last - first == capacity:
            spare_end = self.segments.item(index, (first + _SPARE_SEGMENT_COUNT) % capacity, 0)
            if spare_end <= time - self.retention_seconds[index]:
                self._first_segments[index] = first + 1
            else:  # Both copies of a segment have its index modulo the old capacity.
                self.segments, capacity = np.concatenate([self.segments] * 2, axis=1), 2 * capacity
        row = self._last_rows[index] = (time, *values)
        self.segments[index, last % capacity, : len(row)] = row
        self._last_segments[index] = last

    def read_positions(self, index: int, times: Sequence[float]) -> list[list[float]]:
        """Return the last segment's positions by parameter and time, also if several start at one time."""
        start = self._last_rows[index][0]
        positions: list[list[float]] = read_positions(
            self.records, self.segments, index, np.array(times, float), start
        ).tolist()
        return positions
