"""P7: holds, rests, the owner's limits and what a tuner sees."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from tests.agent.equipment import Equipment, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    TUNED,
    Harness,
    get_time,
    sleep_until,
    start_harness,
    start_push,
    use_virtual_time,
)
from tests.agent.test_restores import start_tuned_harness
from vantra.fleet.model import Channel, Settings
from vantra.protocol import messages
from vantra.protocol.records import VoidReason


@use_virtual_time
async def test_hold_reads_each_trial_and_restores_parameters():
    harness = await start_harness()
    harness.service.assign_round()
    harness.service.assign_round()
    await sleep_until(HOLD_START)
    async with harness.agent.trial():
        assert get_time() == pytest.approx(HOLD_END, abs=1)
    await asyncio.sleep(100)
    [observation] = harness.service.list_observations()
    assert observation.start <= HOLD_START + SERVICE_OFFSET
    assert (observation.end, observation.abort_reason) == (HOLD_END + SERVICE_OFFSET, None)
    times = [time - SERVICE_OFFSET for time in observation.times]
    assert times == pytest.approx([HOLD_START + 15 * (k + 0.5) for k in range(40)], abs=0.1)
    assert observation.readings == {"temperature": [20.0] * 40}
    assert harness.plant.list_values() == [NEUTRAL, TUNED]


@use_virtual_time
async def test_slow_trial_delays_the_hold_and_voids_the_push():
    harness = await start_harness()
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    async with harness.agent.trial():
        await sleep_until(1150)
        assert harness.plant.list_values() == []
    await sleep_until(HOLD_END + 5)
    assert harness.service.list_observations()[0].start >= 1150 + SERVICE_OFFSET
    assert harness.service.list_void_reasons() == [VoidReason.NOT_STARTED]
    assert harness.plant.list_values() == [NEUTRAL, TUNED]


@pytest.mark.parametrize(("options", "cap"), [({}, 1800), ({"max_hold_seconds": 400}, 400)])
@use_virtual_time
async def test_no_message_or_outage_extends_a_hold_past_its_cap(options, cap):
    harness = await start_harness(**options)
    harness.service.assign_round(hold=(HOLD_START, 90_000))
    await sleep_until(1100)
    harness.service.send_message(messages.Welcome(LOOP, Settings(max_hold_seconds=90_000), version=1))
    await sleep_until(1200)
    harness.service.disconnect_agent()
    async with harness.agent.trial():
        neutral, restore = harness.plant.writes[-2:]
    assert (neutral.value, restore.value) == (NEUTRAL, TUNED)
    assert cap - 15 < get_time() - neutral.time <= cap


@use_virtual_time
async def test_rest_applies_after_start_and_after_each_hold():
    harness = await start_harness()
    for round_id, hold in enumerate([(500, 600), (1000, 1100), (1500, 1600), (2030, 2100)]):
        harness.service.assign_round(round_id=round_id, hold=hold)
    await sleep_until(2200)
    reasons = sorted((x.round_id, x.abort_reason) for x in harness.service.list_observations())
    assert reasons == list(enumerate([VoidReason.LOCAL_LIMIT, None, VoidReason.LOCAL_LIMIT, None]))
    assert harness.plant.writes[-2].time - harness.plant.writes[-3].time >= 900
    assert harness.service.list_messages(messages.Availability)[0].rest_seconds >= 900


@use_virtual_time
async def test_trials_run_without_any_coordinator():
    harness = Harness()
    harness.service.is_reachable = False
    await harness.start_agent()
    started_at = get_time()
    async with harness.agent.trial() as trial:
        assert get_time() == started_at
    assert not trial.is_disturbed


@use_virtual_time
async def test_idle_agent_sends_nothing():
    harness = await start_harness()
    await sleep_until(100_000)
    assert harness.service.received[-1][0] < 1


def raise_error():
    raise RuntimeError("the maintenance database is offline")


@pytest.mark.parametrize("can_participate", [lambda: False, raise_error, lambda: asyncio.Event().wait()])
@use_virtual_time
async def test_veto_refuses_the_hold(can_participate):
    harness = await start_harness(can_participate=can_participate)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_START + 10)
    assert not harness.agent.is_held
    assert harness.service.list_void_reasons() == [VoidReason.OWNER_VETO]
    assert harness.plant.list_values() == []


@use_virtual_time
async def test_veto_ends_a_push_within_one_trial():
    harness = await start_push(can_participate=lambda: get_time() < 1160)
    await sleep_until(1175)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]


@pytest.mark.parametrize(
    ("message", "reason"),
    [
        (None, VoidReason.OWNER_VETO),
        (messages.CancelRound(1), VoidReason.CANCELLED),
        (messages.StopState(("stop-1",)), VoidReason.EMERGENCY_STOP),
        (messages.ProveNeutral(7), VoidReason.RESTORED),
        (messages.Welcome(replace(LOOP, resources=("chw-1",)), Settings(), 1), VoidReason.CANCELLED),
    ],
)
@use_virtual_time
async def test_abort_ends_the_push_and_the_hold(message, reason):
    harness = await start_push()
    if message:
        harness.service.send_message(message)
    else:
        harness.agent.abort_experiment()
    await asyncio.sleep(1)
    assert not harness.agent.is_held
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]
    assert harness.service.list_void_reasons() == [reason]
    assert harness.service.list_observations()[0].end - SERVICE_OFFSET <= harness.plant.writes[-1].time


@use_virtual_time
async def test_emergency_stop_is_confirmed_and_refuses_holds_until_cleared():
    harness = await start_harness()
    harness.service.send_message(messages.StopState(("stop-1",)))
    harness.service.assign_round()
    await sleep_until(1900)
    assert harness.plant.list_values() == []
    assert harness.service.list_messages(messages.StopConfirmed) == [messages.StopConfirmed(("stop-1",))]
    harness.service.send_message(messages.StopState(()))
    await asyncio.sleep(1)
    harness.service.assign_round(round_id=2, hold=(2000, 2100))
    await sleep_until(2200)
    assert harness.plant.list_values() == [NEUTRAL, TUNED]


@use_virtual_time
async def test_close_restores_parameters_and_releases_the_lease():
    harness = await start_push()
    await harness.agent.close()
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]
    assert harness.service.list_void_reasons() == [VoidReason.AGENT_RESTARTED]
    assert harness.storage.load_marker().push is None
    assert not harness.storage.is_locked()


@pytest.mark.parametrize(
    ("limits", "amplitude", "expected_values"),
    [
        ({"setpoint": (16, 20)}, 1.0, [NEUTRAL, TUNED]),
        ({"setpoint": (16, 20)}, 0.5, [NEUTRAL, 20, NEUTRAL, TUNED]),
        ({"setpoint": (16, 17.5)}, 1.0, []),
        ({"fan": (0, 1)}, 1.0, []),
        (None, 3.0, [NEUTRAL, TUNED]),
        (None, math.nan, [NEUTRAL, TUNED]),
    ],
)
@use_virtual_time
async def test_no_write_exceeds_the_limits(limits, amplitude, expected_values):
    harness = await start_harness(limits=limits)
    harness.service.assign_round([(PULSE_START, PULSE_END)], amplitude=amplitude)
    await sleep_until(HOLD_END + 5)
    assert harness.plant.list_values() == expected_values


@use_virtual_time
async def test_invalid_assignment_does_not_block_later_rounds():
    harness = await start_harness()
    harness.service.assign_round([], round_id=1)
    harness.service.assign_round(round_id=2, hold=(math.nan, math.nan))
    harness.service.assign_round(round_id=3)
    await sleep_until(HOLD_END + 5)
    assert [observation.round_id for observation in harness.service.list_observations()] == [3]


@use_virtual_time
async def test_hold_parameters_replace_neutral_and_are_fixed_during_a_hold():
    harness = await start_harness()
    harness.agent.set_hold_parameters({"setpoint": 19})
    harness.service.assign_round()
    await sleep_until(1150)
    harness.agent.set_hold_parameters({"setpoint": 20})
    await sleep_until(HOLD_END + 5)
    assert harness.plant.list_values() == [19, TUNED]
    with pytest.raises(ValueError, match="'fan'"):
        harness.agent.set_hold_parameters({"fan": 1})
    with pytest.raises(ValueError, match=r"'setpoint'.*nan"):
        harness.agent.set_hold_parameters({"setpoint": math.nan})


@use_virtual_time
async def test_later_writes_of_a_hold_ignore_new_hold_parameters():
    plant = Equipment()
    harness = await start_tuned_harness(plant, create_ramping_loop())
    harness.agent.set_hold_parameters({"setpoint": 19})
    harness.service.assign_round()
    while not plant.list_writes():
        await asyncio.sleep(0.25)
    assert plant.value < 19
    harness.agent.set_hold_parameters({"setpoint": 20})
    await sleep_until(HOLD_END - 1)
    assert max(plant.list_values()) == plant.value == 19


@pytest.mark.parametrize(
    ("start", "expected"),
    [
        (280, (False, False)),
        (290, (True, False)),
        (450, (True, False)),
        (480, (False, False)),
        (1601, (False, True)),
        (1665, (False, False)),
    ],
)
@use_virtual_time
async def test_trial_reports_disturbances(start, expected):
    harness = await start_harness(replace(LOOP, channels=(Channel("temperature", lag_seconds=20),)))
    harness.service.assign_round(round_id=1, hold=None, neighbors=[(300, 400)])
    harness.service.assign_round(round_id=2)
    await sleep_until(start)
    async with harness.agent.trial() as trial:
        await asyncio.sleep(15)
    await sleep_until(2000)
    assert (trial.is_disturbed_by_neighbor, trial.is_disturbed_by_settling) == expected


@pytest.mark.parametrize("rate", [0.99, 0.999, 1.0, 1.001, 1.01])
@use_virtual_time
async def test_time_errors_bound_the_true_times_under_a_clock_rate_error(rate):
    harness, read_times = Harness(), []
    harness.clock.rate = rate
    await harness.start_agent(read=lambda: read_times.append(get_time()) or {})
    harness.service.assign_round()
    await sleep_until(HOLD_END + 30)
    [observation] = harness.service.list_observations()
    assert len(observation.times) == 40
    for time, error, true_time in zip(observation.times, observation.time_errors, read_times, strict=True):
        assert abs(time - SERVICE_OFFSET - true_time) <= error < 4


@use_virtual_time
async def test_new_timeline_discards_unverified_readings():
    harness = await start_harness()
    harness.service.assign_round()
    await sleep_until(1200)
    harness.service.timeline = 1
    await sleep_until(HOLD_END + 5)
    [observation] = harness.service.list_observations()
    assert (observation.abort_reason, observation.times) == (VoidReason.CLOCK_ERROR, [])


@use_virtual_time
async def test_hold_parameters_do_not_shrink_a_one_sided_probe():
    harness = await start_harness(replace(LOOP, probes=({"setpoint": "high"},)))
    harness.agent.set_hold_parameters({"setpoint": HIGH})
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END + 5)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]


@use_virtual_time
async def test_apply_may_record_and_mutate_its_argument():
    harness = Harness()

    def apply_values(actuation):
        harness.plant.apply(actuation)
        if actuation.token is not None:
            harness.agent.record_parameters(actuation)
        actuation.clear()

    await harness.start_agent(apply=apply_values)
    await harness.apply_tuned_value()
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    harness.service.assign_round(round_id=2, hold=(3000, 3100))
    await sleep_until(3200)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED, NEUTRAL, TUNED]


@use_virtual_time
async def test_delayed_stop_state_does_not_clear_a_newer_stop():
    harness = await start_harness()
    harness.service.send_message(messages.StopState(("stop-1",), version=1))
    harness.service.send_message(messages.StopState((), version=0))
    harness.service.assign_round()
    await sleep_until(1900)
    assert harness.plant.list_values() == []
