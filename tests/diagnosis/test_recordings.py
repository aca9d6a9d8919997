"""Which readings of a hold a diagnosis may use (P2, P5)."""

import pytest
from msgspec.structs import replace

from tests.diagnosis.response_model import create_sender
from vantra.detection.analysis import HoldContext
from vantra.diagnosis.recordings import record_hold
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Channel, Fleet, Loop, Resource
from vantra.fleet.topology import Topology
from vantra.protocol.records import AppliedPulse, Lease, LeaseState, Observation, VoidReason
from vantra.protocol.rounds import EXPLICIT_PROBE_INDEX, Experiment, Hold, Pulse, RoundPlan

STARTS = {"1-0": 60, "1-1": 150}


def record_pulses(
    second_state=LeaseState.COMPLETED, neighbor_hold=(0, 300), other_leases=(), applied_values=()
):
    loops = (
        create_sender(),
        replace(create_sender(), id="neighbor"),
        Loop("receiver", ("r",), (Channel("c"),)),
    )
    experiments, leases = [], []
    for name, start in STARTS.items():
        pulses = (Pulse(start, start + 30, EXPLICIT_PROBE_INDEX),)
        experiments.append(Experiment(name, "sender", pulses, push_values=({"a": 0.5},)))
        applied = (AppliedPulse(start, start, start + 30, start + 30),)
        state = second_state if leases else LeaseState.COMPLETED
        leases.append(
            Lease(name, "sender", state, start, "", ("r",), start - 5, 0, start + 31, applied, None, (0, 300))
        )
        leases[-1] = replace(leases[-1], applied_values=applied_values)
    recordings = {name: {"c": ("neighbor",)} for name in STARTS}
    plan = RoundPlan(
        1,
        1,
        0,
        300,
        (Hold("sender", 0, 300), Hold("receiver", 0, 300, recordings=recordings)),
        tuple(experiments),
    )
    index = RoundIndex(Topology(Fleet((Resource("r"),), loops)), plan)
    times = [7.5 + 15 * trial for trial in range(20)]
    observation = Observation("receiver", 1, 0, 300, times, [0.0] * 20, {"c": times})
    return record_hold(observation, HoldContext(index, [*leases, *other_leases], {"neighbor": neighbor_hold}))


def test_consecutive_experiments_form_one_recording_within_the_neighbors_hold():
    (recording,), voids = record_pulses(neighbor_hold=(30, 240))
    times = recording.series["c"].times
    assert (recording.tokens, times[0], times[-1], voids) == ([60, 150], 37.5, 232.5, {})


@pytest.mark.parametrize(("value", "expected"), [(0.5, (("a", 0.5),)), (1 / 3, (("a", 0.33),)), (0, ())])
def test_push_counts_at_the_level_that_was_in_force(value, expected):
    (recording,), _ = record_pulses(applied_values=({"a": value},))
    assert (recording.pushes, recording.get_measured_pushes()) == ([(("a", 0.5),)] * 2, [expected] * 2)


def test_recording_ends_before_a_push_with_a_stale_token():
    (recording,), voids = record_pulses(LeaseState.QUARANTINED)
    assert (recording.tokens, recording.series["c"].times[-1], list(voids)) == ([60], 142.5, ["1-1"])


@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({"neighbor_hold": (0, 160)}, VoidReason.REQUIRED_LOOP_NOT_HELD),
        (
            {"other_leases": [Lease("9-0", "neighbor", LeaseState.QUARANTINED, locks=("r",))]},
            VoidReason.CONTAMINATED,
        ),
    ],
)
def test_disturbed_experiment_is_void(fields, reason):
    recordings, voids = record_pulses(**fields)
    assert (recordings, set(voids.values())) == ([], {reason})
