"""One bad loop harms only itself, and the sweep's status names it."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from vantra.coordinator.sessions.session import Session
from vantra.fleet.model import Channel
from vantra.protocol.messages import Availability, ReleaseLease, SubmitObservation
from vantra.protocol.records import VoidReason
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.virtual.deployment import FIRST_UNIX_TIME

MONITOR = build_loop("b", channels=(Channel("draw", max=200.0, max_lag_seconds=0.0),), parameters={})


def drop_observation(message):
    return None if isinstance(message, SubmitObservation) else message


def empty_observation(message):
    if not isinstance(message, SubmitObservation):
        return message
    observation = replace(message.observation, times=[], time_errors=[], readings={})
    return replace(message, observation=replace(observation, end=observation.start))


def extend_rest(message):
    return Availability(1e308) if isinstance(message, Availability) else message


def corrupt_messages(monkeypatch, loop_id, corrupt_message):
    handle_message = Session.handle_message

    def handle_corrupt_message(session, message):
        if message := corrupt_message(message) if session.hello.loop == loop_id else message:
            handle_message(session, message)

    monkeypatch.setattr(Session, "handle_message", handle_corrupt_message)


@pytest.mark.parametrize("corrupt_message", [drop_observation, empty_observation, extend_rest])
def test_faulty_agent_is_named_and_costs_its_neighbors_little(monkeypatch, corrupt_message):
    control, harness = SweepHarness(), SweepHarness()
    control.run_script(control.finish_sweep)
    corrupt_messages(monkeypatch, "c", corrupt_message)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await asyncio.sleep(6 * HOUR)
        assert (await harness.read_verdicts())["ab"].coupled
        assert [x.loop for x in (await harness.read_last_sweep()).progress.blocking_loops] == ["c"]
        await harness.finish_sweep(sweep, timeout=1.5 * DAY)
        assert all("c" in name for name in await harness.read_reasons())
        assert harness.sum_held_seconds("a") < 4 * control.sum_held_seconds("a")


def test_sender_whose_every_push_is_void_is_retried_rarely(monkeypatch):
    def void_release(message):
        is_release = isinstance(message, ReleaseLease)
        return replace(message, pulses=(), void_reason=VoidReason.LATE_PUSH) if is_release else message

    harness = SweepHarness()
    corrupt_messages(monkeypatch, "c", void_release)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await asyncio.sleep(DAY)
        [blocking_loop] = (await harness.read_last_sweep()).progress.blocking_loops
        assert blocking_loop.detail == "its experiments failed with late_push in 7 consecutive rounds"
        await harness.finish_sweep(sweep)
        assert (await harness.read_reasons()).keys() == {"ca", "cb"}


def test_retries_of_a_failing_sender_hold_one_neighbor_at_a_time(monkeypatch):
    def void_release(message):
        is_release = isinstance(message, ReleaseLease)
        return replace(message, pulses=(), void_reason=VoidReason.LATE_GRANT) if is_release else message

    harness = SweepHarness([*map(build_loop, "abcde")])
    corrupt_messages(monkeypatch, "c", void_release)

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        assert (await harness.read_reasons()).keys() == {"ca", "cb", "cd", "ce"}
        last_verdict = max(x.decided_at for x in (await harness.read_verdicts()).values()) - FIRST_UNIX_TIME
        pushes = [start for start, _ in harness.list_intervals("c", ("push",)) if start > last_verdict]
        holds = [interval for loop_id in "abde" for interval in harness.list_intervals(loop_id)]
        assert {sum(start < time < end for start, end in holds) for time in pushes} == {1}


def test_no_retest_for_a_recovered_agent_extends_a_sweep_past_its_deadline(monkeypatch):
    slow = build_loop("d", channels=(Channel("draw", min_effect_absolute=0.5),))
    harness = SweepHarness([*map(build_loop, "abc"), slow])
    corrupt_messages(
        monkeypatch, "c", lambda x: drop_observation(x) if harness.event_loop.now < 5 * HOUR else x
    )

    @harness.run_script
    async def run_test():
        sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=12 * HOUR)
        sweep = await harness.finish_sweep(sweep)
        assert sweep.outcome == "unfinished" and sweep.progress.active_seconds > 11 * HOUR
        assert any(verdict.unheld_loops for verdict in (await harness.read_verdicts()).values())
        await harness.assert_no_holds(2 * HOUR)


def test_verdict_that_names_a_faulty_agent_is_measured_again_after_its_recovery(monkeypatch):
    harness = SweepHarness()
    corrupt_messages(
        monkeypatch, "c", lambda x: drop_observation(x) if harness.event_loop.now < 6 * HOUR else x
    )

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await asyncio.sleep(6 * HOUR)
        assert (await harness.read_verdicts())["ab"].unheld_loops == ("c",)
        await harness.finish_sweep(sweep)
        await asyncio.sleep(120)
        await harness.finish_sweep(await harness.read_last_sweep())
        await harness.assert_complete_map()
        assert (await harness.read_verdicts())["ab"].unheld_loops == ()


async def wait_for_void_count(harness, reason, count):
    while (await harness.read_last_sweep()).progress.voids.get(reason, 0) < count:
        assert harness.event_loop.now < DAY
        await asyncio.sleep(15)


def test_two_short_pauses_of_a_guardrail_loop_start_no_backoff():
    harness = SweepHarness([build_loop("a"), MONITOR], trial_seconds=1.0, min_rest_seconds=30.0)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        for count in (1, 2):
            await harness.wait_for_push("a")
            await harness.start_fault("pause", "receiver", "b")
            await asyncio.sleep(10)
            await harness.end_fault("pause", "receiver", "b")
            await wait_for_void_count(harness, VoidReason.GUARDRAIL_STALE, count)
        await harness.finish_sweep(sweep, timeout=1500)
        await harness.assert_complete_map()


def test_guardrail_that_stays_stale_is_named_and_its_neighbor_backs_off():
    harness = SweepHarness([build_loop("a"), MONITOR])

    @harness.run_script
    async def run_test():
        harness.loops["b"].plant_client.read_fault = "nan"
        await harness.start_sweep()
        await asyncio.sleep(6 * HOUR)
        progress = (await harness.read_last_sweep()).progress
        assert progress.round_count <= 5
        assert [(x.loop, x.reason) for x in progress.blocking_loops] == [("b", UndecidedReason.GUARDRAIL)]


def test_restart_of_a_sender_after_its_round_is_planned_costs_only_its_rest():
    harness = SweepHarness([build_loop("a"), MONITOR], min_rest_seconds=200.0)

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        while not (await harness.read_last_sweep()).progress.round_count:
            await asyncio.sleep(5)
        await asyncio.sleep(100)
        await harness.start_fault("crash", "sender", "a")
        await harness.end_fault("crash", "sender", "a")
        restarted_at = harness.event_loop.now
        await asyncio.sleep(60)
        status = await harness.call_service("sweeps.get_status")
        await harness.wait_until(lambda: harness.plant.get_mode("a") == "hold", "a hold", HOUR)
        assert harness.event_loop.now - restarted_at < 400
        assert status.time < status.next_round_at < status.time + 400
