"""Score how abrupt changes and error codes coincide with a probe's pulses. No response is fitted for this.

A fit removes such events as disturbances, which is right only if they fall on a sender's pulses by chance.
Each score is a log-likelihood ratio against chance, at the rate of the events outside that sender's pulses.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import BoolArray
from vantra.detection.evidence import (
    EXPLORER_DTYPE,
    LOOK_DTYPE,
    MAX_CACHED_SEGMENT_COUNT,
    PULSE_DTYPE,
    Segment,
    Table,
)
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag

# The alternatives to chance: a push causes an event at this fraction of its readings, or of its edges.
READING_PROBABILITY = 0.3
EDGE_PROBABILITY = 0.75
BLOCK_LENGTH = 4  # Events come in bursts, so those of this many readings count as one.
# The prior of an event at a late or a falling edge, relative to one at the rising edge.
OTHER_EDGE_PENALTY = math.log(4)
# A response that is not always active shows at `READING_PROBABILITY` of its rises. It has this prior, so that
# one coincidence alone does not suggest it.
INTERMITTENCY_PENALTY = math.log(30)
# By Ville's inequality, chance ever reaches this score with a probability of 1 in 1,000.
SIGNIFICANT_SCORE = math.log(1000)
MAX_COINCIDENCE_SCORE = 1.0  # Any event within a pulse on a calm channel exceeds it.


class Events(NamedTuple):
    """The events of one segment. Arrays are by reading."""

    segment: Segment
    times: FloatArray
    is_event: NDArray[np.bool_]


class Background(NamedTuple):
    """Probabilities per reading."""

    event_rate: float
    start_rate: float  # Of a run of events.

    def score_window(self, is_event: NDArray[np.bool_], probability: float) -> float:
        """Score consecutive readings, among which the push causes an event with `probability`."""
        if True not in is_event.tolist():
            return math.log(1 - probability) if len(is_event) else 0.0
        chance = 1 - (1 - self.event_rate) * (1 - self.start_rate) ** (len(is_event) - 1)
        return math.log(1 - probability + probability / chance)

    def score_blocks(self, is_event: NDArray[np.bool_]) -> float:
        blocks = (is_event[x : x + BLOCK_LENGTH] for x in range(0, len(is_event), BLOCK_LENGTH))
        return sum(self.score_window(x, 1 - (1 - READING_PROBABILITY) ** len(x)) for x in blocks)


@functools.lru_cache(maxsize=MAX_CACHED_SEGMENT_COUNT)
def _index_edges(looks: bytes, pulses: bytes) -> dict[tuple[int, int | None], list[tuple[float, float]]]:
    keys, edges = np.frombuffer(looks, LOOK_DTYPE).tolist(), defaultdict(list)
    for look, start, end in np.frombuffer(pulses, PULSE_DTYPE).tolist():
        edges[keys[look][:2]].append((start, end))
        edges[keys[look][0], None].append((start, end))
    return dict(edges)


def list_edges(segment: Segment, sender: int, probe: int | None = None) -> FloatArray:
    """Return the start and the end of each pulse of `probe`, or of any of the sender's probes."""
    edges = _index_edges(segment.looks, segment.pulses).get((sender, probe))
    return np.array(sorted(edges)) if edges else np.empty((0, 2))


@compile_kernel
def _mark_intervals(times: FloatArray, edges: FloatArray) -> NDArray[np.bool_]:
    is_pushed = np.zeros(len(times), np.bool_)
    for pulse in range(len(edges)):
        for index, time in enumerate(times):
            is_pushed[index] |= edges[pulse, 0] < time <= edges[pulse, 1]
    return is_pushed


def mark_pulses(times: FloatArray, edges: FloatArray) -> NDArray[np.bool_]:
    return _mark_intervals(np.ascontiguousarray(times, float), np.ascontiguousarray(edges, float))


def mark_exploration(segment: Segment, times: FloatArray, sender: int) -> NDArray[np.bool_]:
    for other, start, end, _, _ in np.frombuffer(segment.explorers, EXPLORER_DTYPE).tolist():
        if other == sender:
            return np.asarray((times <= start) | (times > end))
    return np.zeros(len(times), bool)


@compile_kernel
def _count_other_events(
    counts: FloatArray,
    times: FloatArray,
    is_event: BoolArray,
    edges: FloatArray,
    explorers: Table,
    sender: int,
) -> None:
    """Add the readings outside the pulses `edges` to the `counts` of `estimate_background`."""
    start, end = -np.inf, np.inf
    for explorer in explorers:
        if explorer.sender == sender:
            start, end = explorer.start, explorer.end
    for index, time in enumerate(times):
        is_pushed = False
        for pulse in range(len(edges)):
            is_pushed |= edges[pulse, 0] < time <= edges[pulse, 1]
        for row in range(0 if is_pushed else 2 if start < time <= end else 1):
            counts[row, 0] += is_event[index]
            counts[row, 1] += is_event[index] and not (index > 0 and is_event[index - 1])
            counts[row, 2] += 1


def estimate_background(
    history: Iterable[Events], sender: int, lag: Lag, period_seconds: float
) -> Background:
    """The sender's exploration may cause events too, so it is left out if that lowers the rate."""
    # For all other readings and for those while the sender held: the events, their runs, and the readings.
    counts, offsets = (
        np.array([(0.1, 0.1, 20.0), (1.0, 1.0, 10.0)]),
        (0.0, period_seconds + lag.time_constant),
    )
    for segment, times, is_event in history:
        if len(edges := list_edges(segment, sender)):
            edges = edges + lag.delay + offsets
        explorers = np.frombuffer(segment.explorers, EXPLORER_DTYPE)
        _count_other_events(counts, times, is_event, edges, explorers, sender)
    return Background(*(counts[:, :2] / counts[:, 2:]).min(axis=0).tolist())


def score_coincidence(
    history: Sequence[Events], sender: int, probe: int, lag: Lag, period_seconds: float
) -> float:
    """Return the best score of events within the probe's pulses, at their rise and at their fall."""
    background = estimate_background(history, sender, lag, period_seconds)
    length = 2 + min(round(lag.time_constant / period_seconds), MAX_EXCESS_DELAY_TRIALS)
    delays = np.arange(0, MAX_EXCESS_DELAY_TRIALS + 1, 2) * period_seconds
    intermittent_score = -INTERMITTENCY_PENALTY
    pulse_score, edge_scores = 0.0, -OTHER_EDGE_PENALTY * (np.arange(len(delays) + 1) > 0)
    for segment, times, is_event in history:
        if len(edges := list_edges(segment, sender, probe)):
            edges += lag.delay
            pulse_score += background.score_blocks(is_event[mark_pulses(times, edges)])
            # A response that is slow to fall has no edges between its pulses.
            indexes = times.searchsorted([*(edges[0, 0] + delays), edges[-1, 1]]).tolist()
            edge_scores += [
                background.score_window(is_event[x : x + length], EDGE_PROBABILITY) for x in indexes
            ]
            rises = (is_event[x : x + length] for x in times.searchsorted(edges[:, 0]).tolist())
            intermittent_score += sum(background.score_window(x, READING_PROBABILITY) for x in rises)
    return max(pulse_score, intermittent_score, float(edge_scores.max()))
