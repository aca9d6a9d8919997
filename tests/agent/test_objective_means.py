"""The comparison of a hold with the ordinary trials before it."""

import pytest
from msgspec.structs import replace

from tests.agent.harness import (
    HOLD_END,
    HOLD_START,
    LOOP,
    NEUTRAL,
    TUNED,
    Plant,
    get_time,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from vantra.agent.ordinary_readings import WINDOW_TRIALS
from vantra.fleet.model import Channel
from vantra.protocol import messages

GOAL_LOOP = replace(LOOP, channels=(Channel("temperature", goal="minimize"),))


class RecordingPlant(Plant):
    """Its channel is the setpoint plus `compute_offset(time)`."""

    def __init__(self, compute_offset=lambda time: 0.0):
        super().__init__()
        self.compute_offset = compute_offset
        self.read_times = []

    def read(self):
        self.read_times.append(get_time())
        return {"temperature": self.writes[-1].value + self.compute_offset(get_time())}


async def run_hold(plant, loop=GOAL_LOOP, assigned_at=100.0, neighbors=(), **options):
    harness = await start_harness(loop, plant=plant, **options)
    await sleep_until(assigned_at)
    harness.service.assign_round(neighbors=neighbors)
    await sleep_until(HOLD_END + 100)
    [observation] = harness.service.list_observations()
    assert observation.abort_reason is None
    return harness, observation.objective_means


@pytest.mark.parametrize("guardrail", [None, 1000.0])
@pytest.mark.parametrize("neighbors", [(), ((1100, 1200),)])
@use_virtual_time
async def test_observation_has_both_means_from_one_read_per_trial(guardrail, neighbors):
    loop = replace(LOOP, channels=(Channel("temperature", goal="minimize", max=guardrail),))
    _, means = await run_hold(plant := RecordingPlant(), loop, neighbors=neighbors)
    assert (means["temperature"].ordinary_mean, means["temperature"].held_mean) == (TUNED, NEUTRAL)
    assert means["temperature"].interval_seconds == pytest.approx(570, abs=15)
    assert sum(490 < time < 970 for time in plant.read_times) == pytest.approx(WINDOW_TRIALS, abs=1)


@use_virtual_time
async def test_readings_under_a_neighbors_push_are_left_out():
    plant = RecordingPlant(lambda time: 50.0 * (600 < time < 700))
    _, means = await run_hold(plant, neighbors=((600, 700),))
    assert means["temperature"].ordinary_mean == TUNED


@use_virtual_time
async def test_ordinary_read_reports_no_guardrail_violation():
    loop = replace(LOOP, channels=(Channel("temperature", goal="minimize", max=30.0),))
    harness, means = await run_hold(RecordingPlant(lambda time: 50.0 * (time < 700)), loop)
    assert means["temperature"].ordinary_mean > 30
    assert harness.service.list_messages(messages.GuardrailViolation) == []


@pytest.mark.parametrize(("loop", "options"), [(LOOP, {}), (GOAL_LOOP, {"reports_objective": False})])
@use_virtual_time
async def test_no_trial_is_read_without_a_goal_or_with_the_option_off(loop, options):
    _, means = await run_hold(plant := RecordingPlant(), loop, **options)
    assert means == {} and min(plant.read_times) > HOLD_START


@use_virtual_time
async def test_hold_that_is_assigned_late_is_not_compared():
    assert (await run_hold(RecordingPlant(), assigned_at=HOLD_START - 60))[1] == {}


@use_virtual_time
async def test_counter_is_not_compared():
    assert (await run_hold(RecordingPlant(lambda time: time)))[1] == {}
