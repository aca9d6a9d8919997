"""Estimate a first sweep from the fleet alone.

The detector's first requests give the push time that each channel needs. A loop holds while the senders of
its busiest channel push one after another. Measured factors add what depends on the plant and the schedule;
`benchmarks/hold_cost.py` prints the estimate beside the measured cost. See journal/sweep-estimate.md.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from vantra.detection.lag_model import create_channel_model, get_lag_bound
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.experiment.demand import CHANNEL_DTYPE, REQUEST_DTYPE, compute_held_limit, decode_payload
from vantra.experiment.trains import MIN_CELL_COUNT
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import DAY_SECONDS, compute_takeover_seconds

# Held time per second of first-pass pulses and gaps: references, retests, confirmations and idle time.
HOLD_FACTOR = 1.8
# A channel with several resources forbids more pushes from overlapping, which adds idle time.
# That factor is the loop's neighbor count over this one, up to a bound.
MIXED_SENDER_COUNT = 36
MAX_MIXED_FACTOR = 1.65
# With more neighbors than this, a loop also holds as a noisy neighbor during most of their retests.
CROWDED_SENDER_COUNT = 200
CROWDED_EXPONENT = 0.42
# Drift makes repeated pulses less informative than the first request assumes.
REPETITION_EXPONENT = 0.9
# If a sender's receivers cannot all hold at once, it repeats its pushes for each group of them. From half
# of that limit on, simultaneous experiments cannot share their holds, which costs up to this factor.
UNSHARED_HOLD_FACTOR = 1.5
# A channel with a bound on its lag gets its own experiments: their hold time relative to the first request,
# and its growth with the number of such channels that a sender reaches.
SLOW_HOLD_FACTOR = 4.5
SLOW_CHANNEL_EXPONENT = 0.3
SLOW_SENDER_FACTOR = 2.5  # A sender also holds as a neighbor during those of other senders.
# Sweep duration relative to the holds and rests of the most-held loop, and the short rounds at its end.
DURATION_FACTOR = 2.35
SLOW_DURATION_FACTOR = 1.4  # The same for holds at a bound on the lag.
FINAL_ROUND_COUNT = 6
# A sender's pulses: typical, and the bound relative to that.
TYPICAL_CONFIRMATION_PULSES = 12
PULSE_BOUND_FACTOR = 20
HOLD_BOUND_FACTOR = 4.0
HOLD_BOUND_EXTRA_TRIALS = 1000
# Lags are rounded to powers of this, which bounds the number of distinct channel costs.
_LAG_STEP = 1.05
_LAG_FACTOR = 2.0  # Pulses are sized for this multiple of the declared lag.
_MEAN_POWER = 4
_MAX_WIDTH_RATIO = 1.5  # Of a pulse to the efficient width.


class LoopEstimate(msgspec.Struct, frozen=True):
    hold_seconds: float
    max_hold_seconds: float  # Bounds for the whole sweep, with room for retries and a difficult plant.
    max_pulse_count: int


class SweepEstimate(msgspec.Struct, frozen=True):
    held_loop_hours: float
    sweep_hours: float
    loops: dict[str, LoopEstimate]
    problems: list[str]


class _ChannelCost(NamedTuple):
    push_seconds: float  # For one probe of one sender.
    pulse_seconds: float
    trial_seconds: float
    settling_seconds: float


def estimate_sweep(topology: Topology) -> SweepEstimate:
    settings, model = topology.settings, _CostModel(topology)
    loops, held_seconds, longest_seconds = {}, 0.0, 0.0
    for loop in topology.loops.values():
        hold_seconds, pulse_count = model.compute_hold_seconds(loop), model.pulse_counts[loop.id]
        rest_ratio = 1 + settings.min_rest_seconds / loop.get_max_hold_seconds(settings)
        slow_seconds = model.slow_seconds[loop.id]
        sweep_seconds = rest_ratio * (DURATION_FACTOR * hold_seconds + SLOW_DURATION_FACTOR * slow_seconds)
        hold_seconds += slow_seconds
        extra_seconds = HOLD_BOUND_EXTRA_TRIALS * loop.get_trial_seconds(settings)
        max_hold_seconds = hold_seconds and HOLD_BOUND_FACTOR * hold_seconds + extra_seconds
        loops[loop.id] = LoopEstimate(hold_seconds, max_hold_seconds, PULSE_BOUND_FACTOR * pulse_count)
        held_seconds += hold_seconds if loop.parameters else 0.0
        push_days = pulse_count / loop.max_pushes_per_day if loop.max_pushes_per_day else 0.0
        longest_seconds = max(longest_seconds, sweep_seconds, push_days * DAY_SECONDS)
    if longest_seconds:
        round_ratio = 1 + settings.min_rest_seconds / settings.max_hold_seconds
        longest_seconds = max(
            longest_seconds, DURATION_FACTOR * round_ratio * held_seconds / compute_held_limit(topology)
        )
        longest_seconds += FINAL_ROUND_COUNT * settings.min_rest_seconds
    return SweepEstimate(held_seconds / 3600, longest_seconds / 3600, loops, list(model.find_problems()))


class _CostModel:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._settings = msgspec.structs.replace(
            topology.settings, exclusion_groups=(), max_held_fraction=1.0
        )
        self._settling_seconds: dict[str, float] = defaultdict(float)
        costs_by_resource: dict[str, list[_ChannelCost]] = defaultdict(list)
        for loop in topology.loops.values():
            for channel in loop.channels:
                cost = self._get_channel_cost(loop, channel)
                self._settling_seconds[loop.id] = max(self._settling_seconds[loop.id], cost.settling_seconds)
                for resource in loop.get_channel_resources(channel):
                    costs_by_resource[resource].append(cost)
        # An experiment is sized for a power mean of its channels' requests, and for the slowest reader.
        power_sums = {
            r: sum(x.push_seconds**_MEAN_POWER for x in costs) for r, costs in costs_by_resource.items()
        }
        maxima = {
            r: _ChannelCost(*map(max, zip(*costs, strict=True))) for r, costs in costs_by_resource.items()
        }
        self.pulse_counts: dict[str, int] = defaultdict(int)
        self._send_seconds: dict[str, float] = defaultdict(float)  # Of a sender's first pass.
        for loop in topology.loops.values():
            if topology.list_receivers(loop.id):
                resources = [resource for resource in loop.resources if resource in maxima]
                channel_count = sum(len(costs_by_resource[resource]) for resource in resources)
                push_seconds = (sum(power_sums[r] for r in resources) / channel_count) ** (1 / _MEAN_POWER)
                width = _MAX_WIDTH_RATIO * max(maxima[r].pulse_seconds for r in resources)
                push_seconds *= max(1.0, push_seconds / width) ** REPETITION_EXPONENT
                count = math.ceil(push_seconds / width)
                phase_seconds = _compute_phase_seconds(loop, max(maxima[r].trial_seconds for r in resources))
                pulse_seconds = max(push_seconds / count + loop.compute_ramp_seconds(), phase_seconds)
                self._send_seconds[loop.id] = loop.probe_count * count * (pulse_seconds + phase_seconds)
                # Equipment limits also stretch the short cells of confirmations.
                self._send_seconds[loop.id] += (
                    MIN_CELL_COUNT * (loop.compute_ramp_seconds() + loop.min_dwell_seconds) / 2
                )
                self.pulse_counts[loop.id] = loop.probe_count * count + TYPICAL_CONFIRMATION_PULSES
        self._listening_seconds: dict[tuple[str, ...], float] = {}
        self.slow_seconds = self._compute_slow_seconds()

    def _compute_slow_seconds(self) -> dict[str, float]:
        """Return each loop's hold time for channels that are known to be screened at a bound on their lag."""
        topology = self._topology
        seconds: dict[str, float] = defaultdict(float)
        send_seconds: dict[str, list[float]] = defaultdict(list)
        for loop in topology.loops.values():
            for channel in loop.channels:
                bound = get_lag_bound(create_channel_model(loop, channel, self._settings))
                if bound and bound > _LAG_FACTOR * channel.lag_seconds:
                    cost = _compute_channel_cost(
                        self._settings, loop.get_trial_seconds(self._settings), bound
                    )
                    probe_seconds, total = SLOW_HOLD_FACTOR * cost.push_seconds, 0.0
                    for resource in loop.get_channel_resources(channel):
                        for sender in topology.senders_by_resource[resource]:
                            send_seconds[sender].append(probe_seconds * topology.loops[sender].probe_count)
                            total += send_seconds[sender][-1]
                    seconds[loop.id] = max(seconds[loop.id], total)
        for sender, durations in send_seconds.items():
            seconds[sender] += SLOW_SENDER_FACTOR * max(durations) * len(durations) ** SLOW_CHANNEL_EXPONENT
        return seconds

    def compute_hold_seconds(self, loop: Loop) -> float:
        topology = self._topology
        if not self._send_seconds[loop.id] and not topology.list_senders(loop.id):
            return 0.0
        seconds = self._send_seconds[loop.id]
        for resources in map(loop.get_channel_resources, loop.channels):
            factor = len(topology.list_senders(loop.id)) / MIXED_SENDER_COUNT if len(resources) > 1 else 1.0
            factor = min(max(factor, 1.0), MAX_MIXED_FACTOR)
            seconds = max(seconds, factor * self._sum_send_seconds(resources))
        sender_count = sum(len(topology.senders_by_resource[resource]) for resource in loop.resources)
        seconds *= math.pow(max(1.0, sender_count / CROWDED_SENDER_COUNT), CROWDED_EXPONENT)
        if topology.settings.max_held_fraction < 1:
            group_count = len(topology.list_senders(loop.id)) / compute_held_limit(topology)
            seconds *= max(1.0, group_count, min(2 * group_count, UNSHARED_HOLD_FACTOR))
        hold_cap = loop.get_max_hold_seconds(self._settings)
        overhead_seconds = self._settling_seconds[loop.id] + 2 * compute_takeover_seconds(
            loop, self._settings
        )
        return HOLD_FACTOR * seconds / max(1 - overhead_seconds / hold_cap, 0.25)

    def find_problems(self) -> Iterator[str]:
        min_pulse_count = MIN_CELL_COUNT // 2
        for loop in self._topology.loops.values():
            hold_cap, trial_seconds = (
                loop.get_max_hold_seconds(self._settings),
                loop.get_trial_seconds(self._settings),
            )
            lag_seconds = max((channel.lag_seconds for channel in loop.channels), default=0.0)
            required_seconds = (
                2 * compute_takeover_seconds(loop, self._settings)
                + self._settling_seconds[loop.id]
                + (MIN_CELL_COUNT + 2)
                * _compute_phase_seconds(loop, max(trial_seconds, self._settings.trial_seconds))
            )
            if hold_cap < required_seconds:
                yield (
                    f"loop {loop.id!r}: max_hold_seconds is {hold_cap:g}, but a confirmation needs "
                    f"{required_seconds:.0f} with trial_seconds {trial_seconds:g}, "
                    f"lag_seconds {lag_seconds:g}, min_dwell_seconds {loop.min_dwell_seconds:g} "
                    f"and a ramp of {loop.compute_ramp_seconds():g} s"
                )
            if self.pulse_counts[loop.id] and (loop.max_pushes_per_day or math.inf) < min_pulse_count:
                yield (
                    f"loop {loop.id!r}: max_pushes_per_day is {loop.max_pushes_per_day}, "
                    f"but a confirmation needs {min_pulse_count} pulses in one hold"
                )

    def _get_channel_cost(self, loop: Loop, channel: Channel) -> _ChannelCost:
        lag_seconds = channel.lag_seconds and _LAG_STEP ** round(math.log(channel.lag_seconds, _LAG_STEP))
        cost = _compute_channel_cost(
            self._settings, loop.get_trial_seconds(self._settings), _LAG_FACTOR * lag_seconds
        )
        return cost._replace(settling_seconds=cost.settling_seconds / _LAG_FACTOR)

    def _sum_send_seconds(self, resources: tuple[str, ...]) -> float:
        if resources not in self._listening_seconds:
            senders = set[str]().union(
                *(self._topology.senders_by_resource[resource] for resource in resources)
            )
            self._listening_seconds[resources] = math.fsum(map(self._send_seconds.__getitem__, senders))
        return self._listening_seconds[resources]


def _compute_phase_seconds(sender: Loop, trial_seconds: float) -> float:
    """Return the shortest pulse or gap that the equipment allows and a receiver can read."""
    return max(trial_seconds + sender.compute_ramp_seconds(), sender.min_dwell_seconds)


@functools.lru_cache(maxsize=4096)
def _compute_channel_cost(settings: Settings, trial_seconds: float, lag_seconds: float) -> _ChannelCost:
    """Read the detector's first request for a channel with one sender."""
    sender = Loop("sender", ("resource",), parameters={"value": Parameter(-1.0, 0.0, 1.0)})
    channel = Channel("channel", lag_seconds=lag_seconds)
    receiver = Loop("receiver", ("resource",), (channel,), sender.parameters, trial_seconds=trial_seconds)
    topology = Topology(Fleet((Resource("resource"),), (sender, receiver), settings))
    payload = decode_payload(summarize_demand(topology, open_pairs(topology, receiver.id, None, 1)).payload)
    request, model = (
        np.frombuffer(payload.requests, REQUEST_DTYPE)[0],
        np.frombuffer(payload.channels, CHANNEL_DTYPE)[0],
    )
    return _ChannelCost(
        float(request["seconds"]),
        float(model["pulse_seconds"]),
        trial_seconds,
        float(model["settling_seconds"]),
    )
