"""What a replacement agent and a watchdog do after a crash or a pause."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    LOW,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    TUNED,
    Harness,
    Plant,
    get_time,
    sleep_until,
    start_harness,
    start_push,
    start_watchdog,
    use_virtual_time,
)
from vantra import Actuation, ActuatorFence, AgentRunningError, WriteRejectedError
from vantra.agent.marker import MemoryMarkerStorage
from vantra.protocol.messages import (
    Hello,
    HoldProgress,
    NeutralProven,
    ProveNeutral,
    ReleaseLease,
    RevokeLease,
    StopConfirmed,
    StopState,
)
from vantra.protocol.records import VoidReason
from vantra.simulation.virtual.event_loop import Process

FENCED_LOOP = replace(LOOP, fenced_actuator=True)
FOREIGN_REVOCATION = RevokeLease("1-0", 9, "other-machine", VoidReason.LEASE_EXPIRED)


class FencedPlant(Plant):
    def __init__(self):
        super().__init__()
        self.fence = ActuatorFence({"setpoint": NEUTRAL})

    def apply(self, actuation):
        self.fence.admit_write(actuation, get_time())
        super().apply(actuation)


@use_virtual_time
async def test_first_start_writes_nothing_and_confirms_a_stop():
    harness = Harness()
    await harness.start_agent()
    harness.service.send_message(StopState(("stop-1",)))
    await asyncio.sleep(1000)
    assert harness.service.list_messages(StopConfirmed) == [StopConfirmed(("stop-1",))]
    await harness.agent.close()
    await harness.start_agent()
    await asyncio.sleep(1000)
    assert harness.plant.list_values(since=0) == []
    with pytest.raises(AgentRunningError):
        await harness.start_agent()


@use_virtual_time
async def test_replacement_ends_the_push_without_a_coordinator_and_proves_it_later():
    harness = await start_push()
    harness.agent.terminate()
    harness.service.disconnect_agent()
    await harness.start_agent()
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]
    harness.service.is_reachable = True
    await asyncio.sleep(5)
    holder = harness.service.list_messages(Hello)[0].incarnation
    assert harness.service.list_messages(ReleaseLease) == [
        ReleaseLease("1-0", 1, (), VoidReason.AGENT_RESTARTED, holder)
    ]


@pytest.mark.parametrize("max_apply_seconds", [None, 30])
@use_virtual_time
async def test_crash_during_a_write_needs_max_apply_seconds_for_proof(max_apply_seconds):
    class SlowPlant(Plant):
        def apply(self, actuation):
            if actuation.token is None:
                return super().apply(actuation)
            asyncio.get_running_loop().call_later(5, super().apply, actuation)
            return asyncio.sleep(5)

    harness = await start_harness(replace(LOOP, max_apply_seconds=max_apply_seconds), plant=SlowPlant())
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 1)
    harness.agent.terminate()
    await harness.start_agent()
    await sleep_until(3000)
    assert harness.plant.get_value_at(PULSE_START + 6) == HIGH
    assert harness.plant.get_value_at(PULSE_START + 5 + 15) == TUNED
    expected_times = [PULSE_START + 31] if max_apply_seconds else []
    assert harness.service.list_times(ReleaseLease) == pytest.approx(expected_times, abs=0.1)


@pytest.mark.parametrize("loop", [LOOP, FENCED_LOOP])
@use_virtual_time
async def test_lease_of_an_unknown_incarnation_is_released_only_behind_a_fence(loop):
    harness = await start_harness(loop, plant=FencedPlant())
    harness.service.send_message(FOREIGN_REVOCATION)
    await asyncio.sleep(100)
    assert len(harness.service.list_messages(ReleaseLease)) == loop.fenced_actuator
    assert harness.plant.fence.state.revoked_token == 9
    assert harness.plant.get_value_at(100) == TUNED


@use_virtual_time
async def test_watchdog_does_not_interfere_with_a_running_agent():
    harness = await start_push()
    start_watchdog(harness)
    await sleep_until(5000)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]
    assert harness.service.list_void_reasons() == [None]


@use_virtual_time
async def test_watchdog_ends_the_push_of_a_dead_agent_and_releases_its_lease():
    harness = await start_push()
    start_watchdog(harness)
    harness.agent.terminate()
    await asyncio.sleep(6)
    assert harness.plant.get_value_at(get_time()) == NEUTRAL
    [release] = harness.service.list_messages(ReleaseLease)
    assert release.incarnation == harness.service.list_messages(Hello)[0].incarnation


@pytest.mark.parametrize("loop", [LOOP, FENCED_LOOP])
@use_virtual_time
async def test_watchdog_enforces_the_deadlines_of_a_paused_agent(loop):
    harness = await start_push(loop, plant=FencedPlant())
    start_watchdog(harness)
    hold_start = harness.plant.writes[-2].time
    harness.agent.terminate()
    harness.storage.acquire_lock()  # A paused process keeps its lock.
    await sleep_until(5000)
    assert harness.plant.get_value_at(PULSE_END) == HIGH
    assert harness.plant.get_value_at(PULSE_END + 16) == harness.plant.get_value_at(HOLD_END) == NEUTRAL
    assert harness.plant.get_value_at(hold_start + 1800) == TUNED
    assert len(harness.service.list_messages(ReleaseLease)) == loop.fenced_actuator


def test_fence_refuses_superseded_revoked_and_expired_tokens():
    fence = ActuatorFence({"setpoint": NEUTRAL})

    def is_admitted(token, now, deadline_seconds=10):
        try:
            fence.admit_write(Actuation({"setpoint": HIGH}, token, deadline_seconds), now)
        except WriteRejectedError:
            return False
        return True

    assert [is_admitted(5, 0), is_admitted(4, 1), is_admitted(5, 2), is_admitted(5, 12)] == [
        True,
        False,
        True,
        False,
    ]
    assert fence.expire_push(12) == {"setpoint": NEUTRAL}
    assert not is_admitted(5, 13)
    fence.admit_write(Actuation({"setpoint": NEUTRAL}, revoked_token=7), 14)
    assert not is_admitted(7, 15)
    assert not any(is_admitted(8, 15, seconds) for seconds in (None, 0, math.inf, math.nan))
    assert is_admitted(8, 15)
    assert fence.expire_push(24) is None
    assert fence.revoke_token(7) is None
    assert ActuatorFence({"setpoint": NEUTRAL}, fence.state).expire_push(0) == {"setpoint": NEUTRAL}
    assert fence.revoke_token(8) == {"setpoint": NEUTRAL}


@pytest.mark.parametrize("failure_time", [5, 10])
def test_fence_ends_a_push_only_with_a_write_that_succeeds(failure_time):
    fence, neutral = ActuatorFence({"setpoint": NEUTRAL}), Actuation({"setpoint": NEUTRAL})
    push = Actuation({"setpoint": HIGH}, 5, 10)
    with fence.track_write(push, 0):
        assert fence.state.is_pushing
    with pytest.raises(OSError, match="offline"), fence.track_write(neutral, failure_time):
        raise OSError("the actuator is offline")
    assert fence.deadline == 10
    assert ActuatorFence(neutral, fence.state).deadline == -math.inf
    with fence.track_write(neutral, 11):
        assert fence.state.is_pushing  # The server may crash before its write.
    assert (fence.deadline, fence.state.is_pushing) == (math.inf, False)
    with pytest.raises(WriteRejectedError), fence.track_write(push, 12):
        pytest.fail("the expired token was admitted")
    with pytest.raises(OSError, match="offline"), fence.track_write(Actuation({"setpoint": TUNED}), 13):
        raise OSError("the actuator is offline")
    assert fence.deadline == math.inf


@use_virtual_time
async def test_watchdog_starts_no_hold_while_only_a_proof_is_outstanding():
    harness = await start_push(replace(LOOP, max_apply_seconds=60))
    harness.agent.terminate()
    await harness.start_agent()
    start_watchdog(harness)
    await asyncio.sleep(30)
    harness.agent.terminate()
    await sleep_until(5000)
    assert set(harness.plant.list_values(since=PULSE_START + 51)) == {TUNED}
    assert harness.service.list_void_reasons() == [VoidReason.LEASE_EXPIRED]


@pytest.mark.parametrize("is_crash", [False, True])
@use_virtual_time
async def test_interrupted_closing_neutral_phase_is_not_reported_as_held(is_crash):
    harness = await start_push()
    await sleep_until(PULSE_END + 1)
    if is_crash:
        harness.agent.terminate()
        await harness.start_agent()
    else:
        harness.agent.abort_experiment()
    await sleep_until(PULSE_END + 100)
    assert harness.service.list_void_reasons() == [None]
    assert harness.plant.writes[-1][:2] == (pytest.approx(PULSE_END + 1, abs=0.1), TUNED)
    assert not harness.service.list_messages(HoldProgress)
    assert all(x.end <= PULSE_END + 1 + SERVICE_OFFSET for x in harness.service.list_observations())


@use_virtual_time
async def test_push_that_only_the_service_knows_is_ended_once_after_the_dwell_time():
    harness = Harness(replace(LOOP, min_dwell_seconds=60))
    await harness.start_agent()
    for _ in range(20):
        harness.service.send_message(FOREIGN_REVOCATION)
        await asyncio.sleep(10)
    assert harness.plant.writes[1:] == [(pytest.approx(60, abs=0.1), NEUTRAL, None)]


@use_virtual_time
async def test_replacement_that_has_not_run_a_trial_prolongs_no_foreign_hold_by_dwell_times():
    harness = Harness(replace(LOOP, min_dwell_seconds=60))
    await harness.start_agent()
    await sleep_until(1000)
    harness.service.send_message(FOREIGN_REVOCATION)
    await asyncio.sleep(1)
    assert harness.plant.list_values() == [NEUTRAL] and not harness.agent.is_held


@pytest.mark.parametrize(("seconds_to_cap", "write_delay"), [(0, 0), (40, 25), (900, 60)])
@use_virtual_time
async def test_replacement_without_state_resumes_by_the_cap(seconds_to_cap, write_delay):
    harness = Harness(replace(LOOP, min_dwell_seconds=60))
    await sleep_until(5000)
    await harness.start_agent()
    harness.service.send_message(replace(FOREIGN_REVOCATION, seconds_to_cap=seconds_to_cap))
    await asyncio.sleep(write_delay + 1)
    assert not harness.agent.is_held
    assert harness.plant.writes[1:] == [(pytest.approx(5000 + write_delay, abs=0.1), NEUTRAL, None)]


@use_virtual_time
async def test_rest_starts_at_the_end_of_a_foreign_push():
    harness = await start_harness()
    await sleep_until(HOLD_START - 100)
    harness.service.send_message(FOREIGN_REVOCATION)
    await asyncio.sleep(1)
    harness.service.assign_round()
    await sleep_until(HOLD_END)
    assert NEUTRAL not in harness.plant.list_values()


@use_virtual_time
async def test_restart_past_the_cap_waits_only_one_call_for_a_hung_ramp():
    loop = replace(LOOP, parameters={"setpoint": replace(LOOP.parameters["setpoint"], max_slew_rate=0.2)})
    plant = Plant()
    harness = await start_push(loop, plant=plant, read_parameters=plant.read_parameters)
    harness.agent.terminate()
    await sleep_until(4000)
    await harness.start_agent(apply=lambda _: asyncio.Future(), read_parameters=plant.read_parameters)
    await harness.apply_tuned_value()
    assert get_time() == pytest.approx(4015, abs=0.1)


@use_virtual_time
async def test_dwell_time_separates_the_end_of_a_foreign_push_from_the_trials_around_it():
    harness = Harness(replace(LOOP, min_dwell_seconds=60))
    await harness.start_agent()
    for _ in range(3):
        async with harness.agent.trial():  # This tuner does not record its writes.
            harness.plant.apply(Actuation({"setpoint": TUNED}))
            await asyncio.sleep(70)
            harness.plant.apply(Actuation({"setpoint": TUNED}))
        harness.service.send_message(FOREIGN_REVOCATION)
        await asyncio.sleep(0.015)
    [index] = [index for index, write in enumerate(harness.plant.writes) if write.value == NEUTRAL]
    before, neutral, after = harness.plant.writes[index - 1 : index + 2]
    assert (neutral.time - before.time, after.time - neutral.time) == pytest.approx((60, 60), abs=0.02)


@use_virtual_time
async def test_emergency_stop_overrides_the_dwell_time_of_a_push_that_only_the_service_knows():
    harness = Harness(replace(LOOP, min_dwell_seconds=60))
    await harness.start_agent()
    harness.service.send_message(FOREIGN_REVOCATION)
    harness.service.send_message(StopState(("stop-1",)))
    await sleep_until(1)
    assert harness.plant.list_values(since=0) == [NEUTRAL]


@use_virtual_time
async def test_proof_after_a_restore_needs_a_write_since_the_marker_was_lost():
    harness = Harness()
    await harness.start_agent()
    await harness.agent.close()
    await harness.start_agent()
    await asyncio.sleep(1)
    for epoch in (100, 200):
        harness.service.send_message(ProveNeutral(epoch))
        await asyncio.sleep(10)
        assert harness.plant.list_values(since=0) == [NEUTRAL]
        assert harness.service.list_messages(NeutralProven)[-1].epoch == epoch


@pytest.mark.parametrize(("closed_seconds", "proof_count"), [(1, 0), (500, 1)])
@use_virtual_time
async def test_restore_does_not_lower_the_proof_that_another_process_needs(closed_seconds, proof_count):
    harness = await start_harness()
    harness.service.send_message(FOREIGN_REVOCATION)
    await asyncio.sleep(closed_seconds)
    harness.service.disconnect_agent()
    await asyncio.sleep(500)
    harness.service.is_reachable, harness.service.welcome = True, replace(harness.service.welcome, epoch=100)
    await asyncio.sleep(10)
    harness.service.send_message(ProveNeutral(100))
    await asyncio.sleep(10)
    assert len(harness.service.list_messages(NeutralProven)) == proof_count


@use_virtual_time
async def test_restart_does_not_forget_the_lease_of_another_process():
    harness = await start_harness()
    harness.service.send_message(FOREIGN_REVOCATION)
    await asyncio.sleep(10)
    harness.agent.terminate()
    harness.service.welcome = replace(harness.service.welcome, epoch=100)
    await harness.start_agent()
    await asyncio.sleep(1)
    harness.service.send_message(ProveNeutral(100))
    await asyncio.sleep(10)
    assert not harness.service.list_messages(NeutralProven)


@use_virtual_time
async def test_watchdog_overwrites_no_undisturbed_trial_of_an_agent_that_resumes():
    class SlowStorage(MemoryMarkerStorage):
        async def save_marker(self, marker):
            await asyncio.sleep(4)
            super().save_marker(marker)

    async def apply_slowly(actuation):
        await asyncio.sleep(2)
        plant.apply(actuation)
        await asyncio.sleep(1)

    async def run_tuner():
        await harness.start_agent(read_parameters=plant.read_parameters)
        harness.service.assign_round()
        await sleep_until(HOLD_START)
        while True:
            async with harness.agent.trial() as trial:
                plant.apply(Actuation({"setpoint": 20.0}))
                await asyncio.sleep(1)
                results.append((plant.writes[-1].value, trial.is_disturbed))

    harness, results = Harness(replace(LOOP, max_apply_seconds=5), storage=SlowStorage()), []
    plant, process = harness.plant, Process(asyncio.get_running_loop(), "tuner")
    process.start_service(run_tuner())
    start_watchdog(harness, apply=apply_slowly, read_parameters=plant.read_parameters)
    await sleep_until(HOLD_START + 100)
    process.pause()
    await sleep_until(harness.storage.load_marker().hold.deadline - harness.clock.origin - 3.5)
    process.resume()
    await asyncio.sleep(100)
    assert {value for value, is_disturbed in results if not is_disturbed} == {20.0}


@use_virtual_time
async def test_restarted_agent_names_its_stops_to_the_next_node():
    harness = await start_harness()
    harness.service.send_message(StopState(("stop-1",)))
    await sleep_until(1)
    harness.agent.terminate()
    await harness.start_agent()
    await sleep_until(2)
    assert [hello.stop_ids for hello in harness.service.list_messages(Hello)] == [(), ("stop-1",)]


@use_virtual_time
async def test_first_trial_after_a_crash_waits_for_the_dwell_time_of_the_restore():
    harness = await start_push(replace(LOOP, min_dwell_seconds=60))
    harness.agent.terminate()
    await harness.start_agent()
    await harness.apply_tuned_value()
    restore, trial = harness.plant.writes[-2:]
    assert (restore.value, trial.time - restore.time) == (TUNED, pytest.approx(60, abs=0.01))


@use_virtual_time
async def test_restart_after_the_cap_does_not_wait_for_the_dwell_time():
    harness = await start_push(replace(LOOP, min_dwell_seconds=60))
    harness.agent.terminate()
    await sleep_until(5000)
    await harness.start_agent()
    assert harness.plant.get_value_at(5000) == TUNED


@use_virtual_time
async def test_watchdog_continues_a_restore_that_a_second_crash_interrupts():
    plant, parameter = Plant(), replace(LOOP.parameters["setpoint"], max_slew_rate=0.1)
    options = {"read_parameters": plant.read_parameters, "max_apply_seconds": 1}
    harness = await start_push(replace(LOOP, parameters={"setpoint": parameter}), plant=plant, **options)
    harness.agent.terminate()
    await harness.start_agent(**options)
    await asyncio.sleep(43)
    assert TUNED < plant.writes[-1].value < NEUTRAL
    harness.agent.terminate()
    start_watchdog(harness)
    await asyncio.sleep(10)
    assert plant.list_values(since=get_time() - 10)[0] == plant.writes[-1].value == TUNED


@use_virtual_time
async def test_restarts_within_the_dwell_time_do_not_extend_the_cap():
    harness = await start_harness(replace(LOOP, min_dwell_seconds=60, max_hold_seconds=900))
    start_watchdog(harness)
    harness.service.assign_round()
    await sleep_until(HOLD_END - 10)
    for _ in range(40):
        harness.agent.terminate()
        await harness.start_agent()
        await asyncio.sleep(20)
    hold, restore = [write for write in harness.plant.writes if write.time > 100][:2]
    assert (hold.value, restore.value) == (NEUTRAL, TUNED)
    assert restore.time - hold.time <= 900


@use_virtual_time
async def test_watchdog_writes_no_neutral_after_the_tuner_of_a_replacement_has_resumed():
    class RejectingPlant(Plant):
        is_rejecting = False

        def apply(self, actuation):
            if self.is_rejecting:
                raise WriteRejectedError
            super().apply(actuation)

    harness = await start_push(replace(LOOP, min_dwell_seconds=60), plant=RejectingPlant())
    harness.agent.terminate()
    harness.plant.is_rejecting = True
    await harness.start_agent()
    async with harness.agent.trial():
        harness.agent.record_parameters({"setpoint": LOW})
    await asyncio.sleep(16)
    harness.agent.terminate()
    harness.plant.is_rejecting, resumed_at = False, get_time()
    start_watchdog(harness)
    await asyncio.sleep(60)
    assert set(harness.plant.list_values(since=resumed_at)) == {LOW}
