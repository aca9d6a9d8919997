"""Which of a receiver's voids are reported."""

from msgspec.structs import replace

from tests.detection.sweeps import ChangingSweep, build_scenario
from vantra.coordinator.analysis.child import analyze_stored_hold
from vantra.detection.analysis import analyze_hold
from vantra.experiment.round_index import RoundIndex
from vantra.protocol.records import VoidReason
from vantra.store.receiver_states import encode_state


def test_push_before_the_first_planned_reading_is_no_missing_phase():
    sweep = ChangingSweep(build_scenario("ab", []), 0)
    plan = sweep.plan_round()
    observation, context = next(x for x in sweep.execute_round(plan) if x[0].loop == "b")
    experiment, state = next(x for x in plan.experiments if x.sender == "a"), sweep.states["b"]
    # The agent has taken over before the push, but has no reading until after its start.
    count = sum(time < experiment.start for time in observation.times)
    observation = replace(
        observation,
        times=observation.times[count:],
        time_errors=observation.time_errors[count:],
        readings={x: values[count:] for x, values in observation.readings.items()},
    )
    late_holds = tuple(replace(x, start=experiment.start) if x.loop == "b" else x for x in plan.holds)
    late_context = replace(context, round_index=RoundIndex(sweep.topology, replace(plan, holds=late_holds)))
    assert analyze_hold(state, observation, late_context).voids[experiment.id] is VoidReason.MISSING_PHASE
    assert experiment.id not in analyze_stored_hold(encode_state(state), observation, late_context).voids
    assert experiment.id in analyze_stored_hold(encode_state(state), observation, context).voids
