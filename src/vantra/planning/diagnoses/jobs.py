"""Sizes the experiment that serves a `PushRequest`. Durations are in cells of the fleet's `trial_seconds`."""

import math
from typing import NamedTuple

import numpy as np

from vantra.diagnosis.assessment import Placement, PushRequest
from vantra.diagnosis.cases import Target
from vantra.diagnosis.directions import Direction, split_sides
from vantra.experiment.lag import Lag
from vantra.planning.rounds.arrays import IntArray
from vantra.planning.rounds.demand import RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import compute_phase_cells
from vantra.planning.rounds.request import RoundRequest

# In time constants: a phase beyond its first trial, and the hold before the first pulse.
PHASE_TIME_CONSTANTS = 1.5
LEAD_TIME_CONSTANTS = 3.0
VARIANCE_PULSE_TRIALS = 8
# Each phase is half as long again with this probability, so that no periodic disturbance follows the pulses.
EXTENSION_PROBABILITY = 0.15
# Fractions of a hold with a sustained push: the short pulse and its gap, and the neutral phases around all.
SHORT_PULSE_FRACTION = 1 / 7
SHORT_GAP_FRACTION = 1 / 24
SUSTAINED_LEAD_FRACTION = 1 / 24
SUSTAINED_TAIL_FRACTION = 1 / 10
# A sustained push waits while a budget or a blackout leaves less than this fraction of its loops' cap. It is
# also the most by which a further loop may shorten it.
MIN_CAP_FRACTION = 0.75


class Timing(NamedTuple):
    lead: int
    width: int
    gap: int
    tail: int


class Job(NamedTuple):
    """All of `loops` hold for `length`."""

    sender: str
    targets: list[Target]
    loops: list[str]
    length: int
    pushes: list[Direction]
    edges: list[list[int]]  # The (start, end) of each push.
    is_sustained: bool = False


def compute_cap_cells(fleet: FleetArrays) -> IntArray:
    """Return each loop's longest hold, without budgets or blackouts."""
    return RoundDemand(fleet, RoundRequest(round_id=0, sweep_id=0, earliest_start=0, demands={})).cap_cells


def size_job(
    fleet: FleetArrays,
    sender: str,
    request: PushRequest,
    cap_cells: IntArray,
    pulse_limit: int,
    rng: np.random.Generator,
) -> Job | None:
    """Return as much of `request` as the limits allow. A neighbor that cannot hold only adds noise."""

    def get_cap(loop_id: str) -> int:
        return int(cap_cells[fleet.loop_indexes[loop_id]])

    def compute_min_cap(target: Target) -> float:
        indexes = [fleet.loop_indexes[x] for x in (sender, target.receiver)]
        caps = np.minimum(fleet.max_hold_seconds[indexes], target.max_hold_seconds)
        seconds = (caps - fleet.margin_seconds[indexes]).min()
        return request.is_sustained * MIN_CAP_FRACTION * float(seconds) / fleet.cell_seconds - 2

    loops, targets, timing, min_cap = [sender], [], Timing(0, 0, 0, 0), 0.0
    for target in request.lags:
        members = list(dict.fromkeys([*loops, target.receiver]))
        cap = min(map(get_cap, members))
        if cap < max(min_cap, compute_min_cap(target)):
            continue
        merged = Timing._make(map(max, timing, _compute_timing(fleet, sender, target, request, cap)))
        if merged.lead + merged.width + merged.tail <= cap and len(members) <= fleet.held_limit:
            loops, timing, min_cap = members, merged, max(min_cap, compute_min_cap(target))
            targets.append(target)
    if not (targets and pulse_limit and request.pushes):
        return None
    shortest = max(timing.lead + timing.width + timing.tail, min_cap)
    neighbors = (x for target in targets for x in target.neighbors if get_cap(x) >= shortest)
    loops = list(dict.fromkeys([*loops, *neighbors]))[: fleet.held_limit]
    if request.is_sustained:
        cap = min(map(get_cap, loops))
        cap = min(cap, max(round(request.cap_fraction * cap), 2 * (timing.lead + timing.width + timing.tail)))
        cells = _place_sustained_pulses(timing, cap, min(len(request.pushes), pulse_limit) > 1)
        if len(request.pushes) == 1:
            ((start, end),), (first, last) = cells, (round(x * cap) for x in request.placement.value)
            if min(end, last) - max(start, first) >= timing.width:
                cells = [[max(start, first), min(end, last)]]
        return Job(sender, targets, loops, cap, request.pushes[-len(cells) :], cells, is_sustained=True)

    phases = np.tile([timing.gap, timing.width], min(len(request.pushes), pulse_limit))
    phases += (phases + 1) // 2 * (rng.random(len(phases)) < EXTENSION_PROBABILITY)
    phases[:2] = timing.lead, timing.width
    edges = phases.cumsum().reshape(-1, 2)
    edges = edges[edges[:, 1] + timing.tail <= min(map(get_cap, loops))]
    pushes = [request.pushes[index] for index in rng.permutation(len(edges))]
    pushes.sort(key=split_sides)  # A slow part of the response builds up over consecutive pulses of one side.
    return Job(sender, targets, loops, int(edges[-1, 1]) + timing.tail, pushes, edges.tolist())


def _place_sustained_pulses(timing: Timing, cap: int, has_short_pulse: bool) -> list[list[int]]:
    """Return the edges of a sustained push, after those of a short pulse if that leaves it half of `cap`."""
    start = timing.lead + round(SUSTAINED_LEAD_FRACTION * cap)
    end = cap - max(timing.tail, round(SUSTAINED_TAIL_FRACTION * cap))
    if end - start < timing.width:
        return [[timing.lead, cap - timing.tail]]
    short_end = start + max(timing.width, round(SHORT_PULSE_FRACTION * cap))
    next_start = short_end + max(timing.gap, round(SHORT_GAP_FRACTION * cap))
    if has_short_pulse and end - next_start >= max(cap / 2, timing.width):
        return [[start, short_end], [next_start, end]]
    return [[start, end]]


def _compute_timing(
    fleet: FleetArrays, sender: str, target: Target, request: PushRequest, cap: int
) -> Timing:
    index, lag, own_lag = fleet.loop_indexes[sender], request.lags[target], target.summary.own_lag
    if (
        request.placement is Placement.LATE
    ):  # Its analysis does not need the response to settle after the push.
        lag = Lag(0.0, lag.delay)
    trial = math.ceil(target.trial_seconds / fleet.cell_seconds - 1e-9)
    phase = int(compute_phase_cells(fleet, np.array(index), np.array(trial)))
    waits = np.array(
        [
            1.5 * max(lag.delay, own_lag.delay) + LEAD_TIME_CONSTANTS * own_lag.time_constant,
            PHASE_TIME_CONSTANTS * lag.time_constant,
            lag.delay + lag.time_constant,
        ]
    )
    waits /= fleet.cell_seconds
    if target.moment == "variance":
        waits[1] += VARIANCE_PULSE_TRIALS * trial
    # Under a tight cap, more of each transient is fitted instead of awaited.
    fraction = np.clip((cap - 3 * phase - 4) / max(waits.sum(), 1.0), 0.25, 1.0)
    lead, width, tail = (phase + np.round(fraction * waits).astype(int)).tolist()
    return Timing(lead + 1, width, width, tail + 1)
