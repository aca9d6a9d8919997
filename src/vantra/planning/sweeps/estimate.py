"""Carry the cost of one fleet's sweep over to another fleet, and find settings that cannot work."""

import functools
import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.experiment.demand import CHANNEL_DTYPE, decode_payload
from vantra.experiment.trains import MIN_CELL_COUNT
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import compute_takeover_seconds
from vantra.planning.sweeps.workload import compute_duty_cycle, list_channel_seconds
from vantra.protocol.sweeps import LoopCost, MeasuredSweep, SweepCost

# Lags are rounded to powers of this, which bounds the number of distinct opening demands.
_LAG_STEP = 1.05
# A retest costs this much more than its share of a sweep, since fewer pairs share each settling and train.
RETEST_COST_FACTOR = 1.2


class _OpeningDemand(NamedTuple):
    test_seconds: float  # The receiver's hold time for one probe of one sender.
    settling_seconds: float


def extrapolate_cost(topology: Topology, sample: Topology, cost: SweepCost) -> SweepCost:
    """Return the cost of `topology` if each second of its opening demands costs what it did in `sample`."""
    demands, sample_demands = _compute_loop_demands(topology), _compute_loop_demands(sample)
    held_ratio = _divide(sum(x.held_seconds for x in cost.loops.values()), sum(sample_demands.values()))
    pulses_per_probe = _divide(
        sum(x.pulse_count for x in cost.loops.values()), sum(x.probe_count for x in sample.loops.values())
    )
    duration = _compute_duration(topology, demands)
    sample_duration = _compute_duration(sample, sample_demands)
    return SweepCost(
        cost.active_seconds * _divide(duration, sample_duration),
        {
            loop.id: LoopCost(held_ratio * demands[loop.id], pulses_per_probe * loop.probe_count)
            for loop in topology.loops.values()
        },
    )


def estimate_scope(
    topology: Topology, senders: Mapping[str, Collection[str]] | None, previous: MeasuredSweep | None
) -> SweepCost:
    """Return the cost of the pairs with `senders`, by receiver, or of all, without a dry run.

    Without `previous`, it is a lower bound: what one look at each test takes if no hold idles.
    """
    demands = _compute_loop_demands(topology) if senders is None else _compute_pair_demands(topology, senders)
    duration = _compute_duration(topology, demands)
    if previous is None:
        return SweepCost(duration, {x: LoopCost(seconds) for x, seconds in demands.items()})
    sample = Topology(previous.fleet)
    sample_demands, costs = _compute_loop_demands(sample), previous.cost.loops
    ratio = _divide(sum(x.held_seconds for x in costs.values()), sum(sample_demands.values()))
    ratios = {x: cost.held_seconds / sample_demands[x] for x, cost in costs.items() if sample_demands.get(x)}
    sample_duration = _compute_duration(sample, sample_demands)
    if senders is not None:
        duration = _add_retest_overhead(duration, sample_duration)
        demands = {x: _add_retest_overhead(y, sample_demands.get(x, 0.0)) for x, y in demands.items()}
    return SweepCost(
        previous.cost.active_seconds * _divide(duration, sample_duration),
        {x: LoopCost(seconds * ratios.get(x, ratio)) for x, seconds in demands.items()},
    )


def _add_retest_overhead(seconds: float, sweep_seconds: float) -> float:
    return max(seconds, min(RETEST_COST_FACTOR * seconds, sweep_seconds))


def calibrate_cost(estimate: SweepCost, previous_estimate: SweepCost, measured: SweepCost) -> SweepCost:
    """Correct `estimate` by the errors of `previous_estimate`: each loop's own, or else the fleet's."""
    loop_ids = [
        x
        for x, cost in previous_estimate.loops.items()
        if cost.held_seconds and measured.loops.get(x, LoopCost()).held_seconds
    ]

    def compute_ratios(selection: list[str]) -> tuple[float, float]:
        actual, expected = ([cost.loops[x] for x in selection] for cost in (measured, previous_estimate))
        return (
            _divide(sum(x.held_seconds for x in actual), sum(x.held_seconds for x in expected)),
            _divide(sum(x.pulse_count for x in actual), sum(x.pulse_count for x in expected)),
        )

    fleet_ratios, loop_ratios = compute_ratios(loop_ids), {x: compute_ratios([x]) for x in loop_ids}
    loops = {}
    for loop_id, cost in estimate.loops.items():
        held_ratio, pulse_ratio = loop_ratios.get(loop_id, fleet_ratios)
        loops[loop_id] = LoopCost(held_ratio * cost.held_seconds, pulse_ratio * cost.pulse_count)
    duration_ratio = _divide(measured.active_seconds, previous_estimate.active_seconds)
    return SweepCost(duration_ratio * estimate.active_seconds, loops)


def find_problems(topology: Topology) -> Iterator[str]:
    settings, min_pulse_count = topology.settings, MIN_CELL_COUNT // 2
    for loop in topology.loops.values():
        hold_cap, trial_seconds = loop.get_max_hold_seconds(settings), loop.get_trial_seconds(settings)
        lag_seconds = max((channel.lag_seconds for channel in loop.channels), default=0.0)
        ramp_seconds = loop.compute_ramp_seconds()
        phase_seconds = ramp_seconds + max(trial_seconds, settings.trial_seconds + loop.min_dwell_seconds)
        required_seconds = (
            2 * compute_takeover_seconds(loop, settings)
            + max((_get_demand(settings, loop, x).settling_seconds for x in loop.channels), default=0.0)
            + (MIN_CELL_COUNT + 2) * phase_seconds
        )
        if hold_cap < required_seconds:
            yield (
                f"loop {loop.id!r}: max_hold_seconds is {hold_cap:g}, but a confirmation needs "
                f"{required_seconds:.0f} with trial_seconds {trial_seconds:g}, "
                f"lag_seconds {lag_seconds:g}, min_dwell_seconds {loop.min_dwell_seconds:g} "
                f"and a ramp of {ramp_seconds:g} s"
            )
        if (loop.max_pushes_per_day or math.inf) < min_pulse_count and topology.list_receivers(loop.id):
            yield (
                f"loop {loop.id!r}: max_pushes_per_day is {loop.max_pushes_per_day}, "
                f"but a confirmation needs {min_pulse_count} pulses in one hold"
            )


def _divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else 1.0


def _compute_duration(topology: Topology, demands: Mapping[str, float]) -> float:
    """Return how long the busiest loop takes for its hold time in `demands`, with its rests."""
    loops, settings = topology.loops, topology.settings
    return max(
        (seconds / compute_duty_cycle(loops[x], settings) for x, seconds in demands.items()), default=0
    )


def _compute_pair_demands(topology: Topology, senders: Mapping[str, Collection[str]]) -> dict[str, float]:
    """Like `_compute_loop_demands`, for the pairs with `senders` by receiver."""
    seconds: dict[str, float] = defaultdict(float)
    for receiver, sender_ids in senders.items():
        loop = topology.loops[receiver]
        for channel in loop.channels:
            test_seconds = _get_demand(topology.settings, loop, channel).test_seconds
            resources, channel_seconds = set(loop.get_channel_resources(channel)), 0.0
            for sender in map(topology.loops.__getitem__, sender_ids):
                if not resources.isdisjoint(sender.resources):
                    channel_seconds += sender.probe_count * test_seconds
                    seconds[sender.id] = max(seconds[sender.id], sender.probe_count * test_seconds)
            seconds[receiver] = max(seconds[receiver], channel_seconds)
    return seconds


def _compute_loop_demands(topology: Topology) -> dict[str, float]:
    """Return each loop's hold time for its own probes, or for those on its busiest channel if longer."""
    probe_counts = {loop.id: loop.probe_count for loop in topology.loops.values()}
    test_counts = {r: sum(probe_counts[x] for x in ids) for r, ids in topology.senders_by_resource.items()}
    longest_tests: dict[str, float] = defaultdict(float)
    seconds = dict.fromkeys(topology.loops, 0.0)
    for loop in topology.loops.values():
        for channel in loop.channels:
            test_seconds, test_count = _get_demand(topology.settings, loop, channel).test_seconds, 0
            for resource in loop.get_channel_resources(channel):
                longest_tests[resource] = max(longest_tests[resource], test_seconds)
                test_count += test_counts[resource] - probe_counts[loop.id]
            seconds[loop.id] = max(seconds[loop.id], test_count * test_seconds)
    return {
        loop.id: max(seconds[loop.id], probe_counts[loop.id] * max(longest_tests[r] for r in loop.resources))
        for loop in topology.loops.values()
    }


def _get_demand(settings: Settings, loop: Loop, channel: Channel) -> _OpeningDemand:
    max_lag_seconds = channel.max_lag_seconds and _round_lag(channel.max_lag_seconds)
    return _compute_demand(
        replace(settings, exclusion_groups=(), max_held_fraction=1.0),
        Channel("channel", lag_seconds=_round_lag(channel.lag_seconds), max_lag_seconds=max_lag_seconds),
        loop.get_trial_seconds(settings),
        bool(loop.parameters),
    )


def _round_lag(seconds: float) -> float:
    return seconds and math.pow(_LAG_STEP, round(math.log(seconds, _LAG_STEP)))


@functools.lru_cache(maxsize=4096)
def _compute_demand(
    settings: Settings, channel: Channel, trial_seconds: float, has_parameters: bool
) -> _OpeningDemand:
    """Read the detector's opening demand for a channel with one sender."""
    sender = Loop("sender", ("resource",), parameters={"value": Parameter(-1.0, 0.0, 1.0)})
    parameters = sender.parameters if has_parameters else {}
    receiver = Loop("receiver", ("resource",), (channel,), parameters, trial_seconds=trial_seconds)
    topology = Topology(Fleet((Resource("resource"),), (sender, receiver), settings))
    payload = decode_payload(summarize_demand(topology, open_pairs(topology, receiver.id, None, 1)).payload)
    settling_seconds = float(np.frombuffer(payload.channels, CHANNEL_DTYPE)[0]["settling_seconds"])
    return _OpeningDemand(list_channel_seconds(payload)[0] / sender.probe_count, settling_seconds)
