"""Estimate a sweep by running the planner and the detector on an assumed plant.

See journal/sweep-estimate.md.
"""

import random
from collections import Counter

from msgspec.structs import replace

from vantra.experiment.demand import LagPolicy, LagReport
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.estimate import calibrate_cost, extrapolate_cost
from vantra.planning.sweeps.ledger import DAY_SECONDS
from vantra.planning.sweeps.sampling import sample_fleet
from vantra.planning.sweeps.scope import compute_fleet_digest
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.sweeps import LoopCost, MeasuredSweep, SweepCost
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario

# The assumed plant, in noise units: drift per 15 s, a loop's effect on its own channels, and the couplings.
ASSUMED_DRIFT = 0.1
ASSUMED_OWN_GAIN = 300.0
ASSUMED_COUPLED_FRACTION = 0.03
ASSUMED_MAX_EFFECT_RATIO = 6.0  # To `min_effect`; effects are log-uniform up to it.
MAX_ROUND_COUNT = 1000


class _SampleSweep(IdealSweep):
    """The couplings outside the sample also show which lags to screen. A sample has too few for that."""

    def __init__(self, scenario: Scenario, whole: Topology) -> None:
        super().__init__(scenario, 0)
        for kind, pair_count in (_count_pairs_by_kind(whole) - _count_pairs_by_kind(self.topology)).items():
            coupling_count = round(ASSUMED_COUPLED_FRACTION * pair_count)
            self._lag_totals[kind] = {"": LagReport(LagPolicy(), not_slower_count=coupling_count)}


def _count_pairs_by_kind(topology: Topology) -> Counter[str]:
    counts = Counter[str]()
    for resource, senders in topology.senders_by_resource.items():
        receiver_count = len(topology.receivers_by_resource.get(resource, ()))
        counts[topology.resource_kinds[resource]] += len(senders) * max(receiver_count - 1, 0)
    return counts


def estimate_sweep(topology: Topology, previous: MeasuredSweep | None = None) -> SweepCost:
    """Return the expected cost without a deadline. `previous` replaces the assumptions about the plant."""
    if previous is None:
        return _estimate_first_sweep(topology)
    previous_topology = Topology(previous.fleet)
    if compute_fleet_digest(previous_topology) == compute_fleet_digest(topology):
        # A loop that was unavailable has no measured cost.
        loops = extrapolate_cost(topology, topology, previous.cost).loops
        return replace(previous.cost, loops=loops | previous.cost.loops)
    return calibrate_cost(
        _estimate_first_sweep(topology), _estimate_first_sweep(previous_topology), previous.cost
    )


def _estimate_first_sweep(topology: Topology) -> SweepCost:
    rng = random.Random(0)
    sample = sample_fleet(topology, rng)
    cost = _run_sweep(_SampleSweep(assume_plant(sample, rng), topology), topology)
    if sample is not topology:
        cost = extrapolate_cost(topology, sample, cost)
    # The first day's pulses need no wait.
    push_seconds = (
        (cost.loops[loop.id].pulse_count - 1) // loop.max_pushes_per_day * DAY_SECONDS
        for loop in topology.loops.values()
        if loop.max_pushes_per_day
    )
    return replace(cost, active_seconds=max([cost.active_seconds, *push_seconds]))


def assume_plant(topology: Topology, rng: random.Random) -> Scenario:
    loops = topology.loops
    models = {
        loop.id: {
            channel.id: ChannelModel(
                sigma=1.0,
                own_gain=ASSUMED_OWN_GAIN,
                time_constant_seconds=channel.lag_seconds,
                walk_sigma=ASSUMED_DRIFT,
            )
            for channel in loop.channels
        }
        for loop in loops.values()
    }
    pairs = [(loops[x], receiver) for receiver in loops.values() for x in topology.list_senders(receiver.id)]
    couplings = []
    for sender, receiver in rng.sample(pairs, round(ASSUMED_COUPLED_FRACTION * len(pairs))):
        paths = [(r, x.id) for x in receiver.channels for r in receiver.get_channel_resources(x)]
        resource, channel_id = rng.choice([path for path in paths if path[0] in sender.resources])
        parameter = rng.choice(list(sender.parameters))
        gain = topology.settings.min_effect * ASSUMED_MAX_EFFECT_RATIO ** rng.random()
        couplings.append(Coupling(sender.id, parameter, resource, receiver.id, channel_id, "linear", gain))
    # An absolute effect has no meaning in the assumed plant's units, and its channels are gauges.
    plain_loops = tuple(
        replace(
            loop,
            fenced_actuator=False,
            channels=tuple(replace(x, min_effect_absolute=None, kind=None) for x in loop.channels),
        )
        for loop in loops.values()
    )
    fleet = Fleet(topology.fleet.resources, plain_loops, topology.settings)
    return Scenario(fleet, PlantModel(models, tuple(couplings)))


def _run_sweep(sweep: IdealSweep, topology: Topology) -> SweepCost:
    """Return the cost of `sweep`, at the pace that the fleet-wide limits of `topology` allow."""
    held_seconds, pulse_counts = dict.fromkeys(sweep.topology.loops, 0.0), Counter[str]()
    duration_seconds, round_end = 0.0, None
    for _ in range(MAX_ROUND_COUNT):
        if (plan := sweep.plan_round()) is None:
            break
        results = sweep.execute_round(plan)
        sweep.analyze_holds(results)
        for observation, _context in results:
            held_seconds[observation.loop] += observation.end - observation.start
        pulse_counts.update(x.sender for x in plan.experiments for _pulse in x.pulses)
        round_seconds, round_end = plan.end - (round_end or plan.start), plan.end
        duration_seconds += round_seconds * _compute_slowdown(plan, len(held_seconds), topology)
    return SweepCost(duration_seconds, {x: LoopCost(held_seconds[x], pulse_counts[x]) for x in held_seconds})


def _compute_slowdown(plan: RoundPlan, sample_size: int, topology: Topology) -> float:
    """Return by what factor `plan`, repeated for all of `topology`, exceeds a fleet-wide limit, or else 1."""
    settings = topology.settings
    push_count = sum(x.lease_end - x.lease_start for x in plan.experiments) / (plan.end - plan.start)
    push_limit = (settings.max_concurrent_pushes or len(topology.loops)) * sample_size / len(topology.loops)
    return max(1.0, len(plan.holds) / sample_size / settings.max_held_fraction, push_count / push_limit)
