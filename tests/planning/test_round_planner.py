"""Every plan respects the fleet's limits and the request's constraints."""

import itertools
import math
from collections import Counter

import hypothesis
from hypothesis import strategies as st
from msgspec.structs import replace

from vantra.detection.receiver import summarize_demand
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.planning.rounds.planner import LoopConstraint, RoundPlanner, RoundRequest
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario

RESOURCES = ("r0", "r1", "r2", "r3")
TOLERANCE = 1e-6


def choose_value(*values):
    return st.sampled_from(values)


CONSTRAINTS = st.builds(
    LoopConstraint,
    available_at=choose_value(0.0, 1400.0, 1900.0, 9000.0),
    is_available=choose_value(True, True, False),
    can_send=choose_value(True, True, False),
    amplitude=choose_value(1.0, 0.5),
    remaining_hold_seconds=choose_value(math.inf, 500.0, 50.0),
    remaining_pulses=choose_value(None, 0, 1, 3),
    is_awaited=st.booleans(),
)


@st.composite
def generate_scenarios(draw):
    loops = []
    for index in range(draw(st.integers(3, 8))):
        resources = tuple(draw(st.lists(st.sampled_from(RESOURCES), min_size=1, max_size=3, unique=True)))
        lag_seconds = draw(choose_value(0.0, 30.0, 150.0))
        channel_resources = draw(choose_value([resources], [(resource,) for resource in resources]))
        parameter = Parameter(-1.0, 0.0, 1.0, draw(choose_value(None, None, 0.1, 0.025)))
        loop = Loop(
            f"loop-{index}",
            resources,
            tuple(
                Channel(f"channel-{i}", x, lag_seconds=lag_seconds) for i, x in enumerate(channel_resources)
            ),
            {"setpoint": parameter} if draw(st.integers(0, 7)) < 7 else {},
            trial_seconds=draw(choose_value(None, None, 5.0, 20.0, 60.0)),
            max_hold_seconds=draw(choose_value(None, None, 400.0, 3000.0)),
            min_dwell_seconds=draw(choose_value(0.0, 0.0, 20.0, 70.0)),
        )
        loops.append(loop)
    settings = Settings(
        max_hold_seconds=draw(choose_value(1800.0, 700.0)),
        max_held_fraction=draw(choose_value(1.0, 1.0, 0.7, 0.4)),
        max_concurrent_pushes=draw(choose_value(None, 1, 2)),
        exclusion_groups=draw(choose_value((), (("r0", "r1"),))),
    )
    models = {
        loop.id: {
            c.id: ChannelModel(1.0, own_gain=100.0, time_constant_seconds=c.lag_seconds)
            for c in loop.channels
        }
        for loop in loops
    }
    couplings = tuple(
        Coupling(sender.id, "setpoint", receiver.resources[0], receiver.id, "channel-0", "linear", 10.0)
        for sender, receiver in itertools.pairwise(loops)
        if sender.parameters and receiver.resources[0] in sender.resources
    )
    return Scenario(
        Fleet(tuple(map(Resource, RESOURCES)), tuple(loops), settings), PlantModel(models, couplings)
    )


def check_fleet_limits(topology, plan):
    settings, holds = topology.settings, {hold.loop: hold for hold in plan.holds}
    experiments = {experiment.id: experiment for experiment in plan.experiments}
    assert 0 < len(experiments) == len(plan.experiments)
    assert len(holds) == len(plan.holds)
    # A tuner enters and leaves its hold at a trial boundary.
    trials = {x: topology.loops[x].get_trial_seconds(settings) for x in holds}
    spans = [(hold.start - trials[x], hold.end + trials[x] - TOLERANCE) for x, hold in holds.items()]
    peak_count = max(sum(start <= time < end for start, end in spans) for time, _ in spans)
    assert peak_count <= settings.max_held_fraction * len(topology.loops) + TOLERANCE
    for hold in plan.holds:
        loop = topology.loops[hold.loop]
        assert plan.start <= hold.start < hold.end <= plan.end
        overhead = loop.get_trial_seconds(settings) + loop.min_dwell_seconds + 2 * loop.compute_ramp_seconds()
        assert hold.end - hold.start + overhead <= loop.get_max_hold_seconds(settings) + TOLERANCE
        assert all(experiments[name].design for name in hold.confirmations)
        assert set(hold.required_loops) <= holds.keys()
    for experiment in plan.experiments:
        loop, hold = topology.loops[experiment.sender], holds[experiment.sender]
        pulses = [pulse for x in plan.experiments if x.sender == loop.id for pulse in x.pulses]
        times = [hold.start, *sorted(time for pulse in pulses for time in (pulse.start, pulse.end)), hold.end]
        shortest_phase = min(end - start for start, end in itertools.pairwise(times))
        assert shortest_phase > max(0, loop.min_dwell_seconds + loop.compute_ramp_seconds() - TOLERANCE)
        assert all(pulse.probe_index < loop.probe_count for pulse in pulses)
        if settings.max_concurrent_pushes:
            assert experiment.concurrency_index in range(settings.max_concurrent_pushes)
    for first, second in itertools.combinations(sorted(plan.experiments, key=lambda x: x.start), 2):
        first_locks, second_locks = (
            {*topology.list_locks(x.sender), x.concurrency_index} for x in (first, second)
        )
        if first_locks & second_locks - {None}:
            neutral_at = first.end + topology.loops[first.sender].compute_ramp_seconds()
            assert second.start >= neutral_at + settings.trial_seconds - TOLERANCE


def check_constraints(topology, plan, request):
    assert plan.end <= request.latest_end
    unavailable = {name for name, x in request.constraints.items() if not (x.is_available or x.is_awaited)}
    for hold in plan.holds:
        assert set(hold.unavailable_loops) == unavailable.intersection(topology.list_senders(hold.loop))
        loop, constraint = topology.loops[hold.loop], request.constraints.get(hold.loop, LoopConstraint())
        takeover = (
            hold.start
            - loop.get_trial_seconds(topology.settings)
            - loop.min_dwell_seconds
            - loop.compute_ramp_seconds()
        )
        assert constraint.is_available
        assert takeover >= max(constraint.available_at, request.earliest_start)
        assert hold.end - takeover <= constraint.remaining_hold_seconds
    pulse_counts = Counter(experiment.sender for experiment in plan.experiments for _ in experiment.pulses)
    for experiment in plan.experiments:
        constraint = request.constraints.get(experiment.sender, LoopConstraint())
        assert constraint.can_send and experiment.amplitude == constraint.amplitude
        assert (
            constraint.remaining_pulses is None
            or pulse_counts[experiment.sender] <= constraint.remaining_pulses
        )
        assert request.blocked_resources.isdisjoint(topology.loops[experiment.sender].resources)


@hypothesis.settings(
    max_examples=100,
    deadline=None,
    derandomize=True,
    database=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
@hypothesis.given(
    generate_scenarios(),
    st.dictionaries(choose_value("loop-0", "loop-1", "loop-2"), CONSTRAINTS),
    st.frozensets(st.sampled_from(RESOURCES), max_size=1),
    choose_value(math.inf, 1800.0, 3000.0),
)
def test_plans_respect_limits_and_constraints(scenario, constraints, blocked_resources, latest_end):
    sweep = IdealSweep(scenario, 0)
    topology = sweep.topology
    request = RoundRequest(
        round_id=1,
        sweep_id=1,
        earliest_start=1000.0,
        latest_end=latest_end,
        demands={},
        constraints=constraints,
        blocked_resources=blocked_resources,
    )
    for plan in itertools.islice(iter(sweep.plan_round, None), 10):
        check_fleet_limits(topology, plan)
        request = replace(
            request, demands={x: summarize_demand(topology, s) for x, s in sweep.states.items()}
        )
        for void_fraction, hazard in ((0.0, 0.0), (0.2, 1e-3), (0.4, 0.0), (0.4, 3e-3), (1.0, 1.0)):
            request = replace(request, void_fraction=void_fraction, hazard_per_second=hazard)
            if constrained_plan := RoundPlanner(topology).plan_round(request):
                check_fleet_limits(topology, constrained_plan)
                check_constraints(topology, constrained_plan, request)
        sweep.analyze_holds(sweep.execute_round(plan))


def test_plan_depends_only_on_the_seed():
    scenario = build_uniform_scenario(SignalKind(), Settings(), 8, 0, 0, 0)
    first, repeated, other = (IdealSweep(scenario, seed).plan_round() for seed in (1, 1, 2))
    assert first == repeated != other


def test_loop_with_a_reduced_amplitude_holds_only_for_the_pushes_on_its_resource():
    parameters = {"setpoint": Parameter(-1.0, 0.0, 1.0)}
    resources = {"a": "r1", "b": "r0", "c": "r0", "d": "r0"}
    loops = tuple(
        Loop(name, (resource,), (Channel("load"),), parameters) for name, resource in resources.items()
    )
    plant = PlantModel({name: {"load": ChannelModel(sigma=1.0)} for name in resources}, ())
    loops = (loops[0], replace(loops[1], channels=()), *loops[2:])
    sweep = IdealSweep(Scenario(Fleet(tuple(map(Resource, RESOURCES)), loops), plant), 0)
    sweep.constraints = dict.fromkeys("ab", LoopConstraint(can_send=False, amplitude=0.5))
    assert {hold.loop for hold in sweep.plan_round().holds} == {"b", "c", "d"}


def test_batches_of_requests_do_not_change_the_plan(monkeypatch):
    scenario = build_uniform_scenario(SignalKind(), Settings(), 8, 0, 0, 0)
    expected = IdealSweep(scenario, 0).plan_round()
    for module in ("demand", "pulses"):
        monkeypatch.setattr(f"vantra.planning.rounds.{module}.BATCH_SIZE", 15)
    assert expected and IdealSweep(scenario, 0).plan_round() == expected
