"""What a sweep does with an agent's own cap, its veto, and the time for which it has run unseen."""

import asyncio

import msgspec
import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from vantra import AsyncAgent
from vantra.agent.marker import MemoryMarkerStorage
from vantra.fleet.model import Channel
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.verdicts import UndecidedReason
from vantra.protocol.views import PairStatus
from vantra.simulation.virtual import loop_host
from vantra.simulation.virtual.agent import VirtualAgent
from vantra.simulation.virtual.event_loop import Process
from vantra.simulation.virtual.network import SimulatedConnector
from vantra.simulation.virtual.runner import start_diagnosis


def set_agent_options(monkeypatch, loop_id, **changes):
    def create_agent(agent_loop_id, **options):
        return VirtualAgent(agent_loop_id, **options | (changes if agent_loop_id == loop_id else {}))

    monkeypatch.setattr(loop_host, "VirtualAgent", create_agent)


@pytest.mark.parametrize(
    ("loop_id", "cap_seconds", "max_lag_seconds"),
    [
        ("a", 300, 30),
        ("a", 600, None),
        ("b", 300, None),
        ("a", 300, None),
    ],
)
def test_holds_fit_the_cap_of_an_agent(monkeypatch, loop_id, cap_seconds, max_lag_seconds):
    set_agent_options(monkeypatch, loop_id, max_hold_seconds=cap_seconds)
    channels = (Channel("draw", goal="minimize", max_lag_seconds=max_lag_seconds),)
    harness = SweepHarness([build_loop(x, channels=channels) for x in "ab"])

    @harness.run_script
    async def run_test():
        progress = (await harness.finish_sweep()).progress
        assert not progress.voids and not progress.receiver_voids
        await harness.assert_complete_map()


@pytest.mark.parametrize("loop_id", "ab")
def test_diagnosis_fits_the_cap_of_an_agent(monkeypatch, loop_id):
    set_agent_options(monkeypatch, loop_id, max_hold_seconds=450)
    harness = SweepHarness([build_loop(x) for x in "ab"])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        progress = (await harness.finish_sweep(await start_diagnosis(harness, DiagnosisRequest()))).progress
        view = await harness.call_service("diagnoses.get_diagnosis", "a")
        assert (progress.voids, progress.receiver_voids, view.diagnosis.incomplete_receivers) == ({}, {}, {})
        assert 225 < view.sustained_seconds < 450


def test_configuration_of_an_agent_does_not_grow_with_the_exclusion_groups():
    loops = [*map(build_loop, "ab"), build_loop("c", "bus-1"), build_loop("d", "bus-2")]
    harness = SweepHarness(loops, exclusion_groups=(("bus-1", "bus-2"),))

    @harness.run_script
    async def run_test():
        await asyncio.sleep(60)
        settings = harness.loops["a"].marker_storage.load_marker().settings
        assert b"bus-1" not in msgspec.json.encode(settings)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_retest_starts_when_a_long_veto_ends(monkeypatch, has_restarted):
    vetoes = {"c"}
    set_agent_options(monkeypatch, "c", can_participate=lambda: not vetoes)
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.finish_sweep()
        assert set((await harness.read_reasons()).values()) == {UndecidedReason.OWNER_VETO}
        if has_restarted:
            await harness.start_fault("crash", "tuner", "c")
            await harness.end_fault("crash", "tuner", "c")
        await harness.assert_no_holds(DAY)
        vetoes.clear()
        await asyncio.sleep(HOUR)
        retest = await harness.read_last_sweep()
        assert retest.id > sweep.id
        await harness.finish_sweep(retest)
        await harness.assert_complete_map()
        await harness.assert_no_holds(DAY)


def test_veto_whose_end_no_agent_reports_starts_no_retest():
    harness = SweepHarness([*map(build_loop, "ab")])

    async def abort_holds():
        while True:
            await asyncio.sleep(15)
            harness.loops["b"].agent.abort_experiment()

    @harness.run_script
    async def run_test():
        harness.loops["b"].process.start_task(abort_holds())
        sweep = await harness.finish_sweep()
        await asyncio.sleep(6 * HOUR)
        assert (await harness.read_last_sweep()).id == sweep.id


class UnseenProcess:
    """A second process of loop "a", which cannot connect until `is_reachable`."""

    def __init__(self, harness, process=None):
        self.host, self.is_reachable = harness.loops["a"], False
        host = self.host
        self.connector = SimulatedConnector(harness.network, process or host.process, host._servers, host.rng)
        self.agent = AsyncAgent(
            "a", read=dict, clock=host, connector=self, marker_storage=MemoryMarkerStorage(), rng=host.rng
        )

    async def connect(self):
        if not self.is_reachable:
            raise ConnectionRefusedError
        return await self.connector.connect()

    async def close(self):
        await self.connector.close()

    async def run_trials(self):
        async with self.agent:
            while True:
                async with self.agent.trial():
                    await asyncio.sleep(15)


async def finish_overwritten_sweep(harness, duplicate=None):
    """Return a sweep during which an unseen process has undone each push of "a", and that process."""
    client = harness.loops["a"].plant_client
    if duplicate is None:
        duplicate = UnseenProcess(harness)
        duplicate.task = harness.loops["a"].process.start_task(duplicate.run_trials())
    duplicate.overwrite_push = lambda write: (
        write.actuation.token and client.overwrite_parameters({"cap": 1.0})
    )
    client.write_listeners.append(duplicate.overwrite_push)
    return await harness.finish_sweep(), duplicate


async def check_retest_after_exit(harness, duplicate, sweep):
    harness.loops["a"].plant_client.write_listeners.remove(duplicate.overwrite_push)
    duplicate.task.cancel()
    await asyncio.sleep(HOUR)
    retest = await harness.read_last_sweep()
    assert retest.id > sweep.id
    await harness.finish_sweep(retest)
    await harness.assert_complete_map()


def test_pairs_are_measured_again_once_an_unseen_process_has_connected_and_gone(monkeypatch):
    set_agent_options(monkeypatch, "a", read_parameters=None)
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await asyncio.sleep(HOUR)
        sweep, duplicate = await finish_overwritten_sweep(harness)
        unrelated_verdict = (await harness.read_verdicts())["bc"]
        duplicate.is_reachable = True
        await asyncio.sleep(600)
        await harness.restart_coordinators(60)
        await check_retest_after_exit(harness, duplicate, sweep)
        assert (await harness.read_verdicts())["bc"] == unrelated_verdict
        await harness.assert_no_holds(DAY)


@pytest.mark.xfail(strict=True, reason="unconnected_duplicate_clears_coupling")
def test_process_that_never_connects_clears_no_coupling_without_a_readback(monkeypatch):
    set_agent_options(monkeypatch, "a", read_parameters=None)
    harness = SweepHarness([*map(build_loop, "ab")])

    @harness.run_script
    async def run_test():
        await finish_overwritten_sweep(harness)
        assert (await harness.read_pairs())["ab"].status is not PairStatus.UNCOUPLED


def test_pairs_are_measured_again_once_a_process_that_lost_its_connection_is_back(monkeypatch):
    set_agent_options(monkeypatch, "a", read_parameters=None)
    harness = SweepHarness([*map(build_loop, "ab")])

    @harness.run_script
    async def run_test():
        duplicate = UnseenProcess(harness)
        duplicate.is_reachable = True
        duplicate.task = harness.loops["a"].process.start_task(duplicate.run_trials())
        await asyncio.sleep(60)
        duplicate.is_reachable = False
        duplicate.agent._driver.connection.close()
        await asyncio.sleep(HOUR)
        sweep, _ = await finish_overwritten_sweep(harness, duplicate)
        duplicate.is_reachable = True
        await asyncio.sleep(600)
        await check_retest_after_exit(harness, duplicate, sweep)


def test_pairs_are_measured_again_if_a_process_is_back_after_its_replacement_has_left(monkeypatch):
    set_agent_options(monkeypatch, "a", read_parameters=None)
    harness = SweepHarness([*map(build_loop, "ab")])

    @harness.run_script
    async def run_test():
        process = Process(harness.event_loop, "a")
        duplicate = UnseenProcess(harness, process)
        duplicate.is_reachable = True
        process.start_task(duplicate.run_trials())
        await asyncio.sleep(60)
        duplicate.is_reachable = False
        duplicate.agent._driver.connection.close()
        await asyncio.sleep(HOUR)
        sweep, _ = await finish_overwritten_sweep(harness, duplicate)
        await harness.start_fault("crash", "tuner", "a")
        await asyncio.sleep(600)
        duplicate.is_reachable = True
        await asyncio.sleep(600)
        assert (await harness.read_last_sweep()).id > sweep.id


def test_reconnection_of_the_only_process_starts_no_retest():
    harness = SweepHarness([*map(build_loop, "ab")])

    async def list_spans(node):
        return [span for x in "ab" for span in node.presence.list_unseen_spans(x)]

    @harness.run_script
    async def run_test():
        sweep = await harness.finish_sweep()
        await harness.restart_coordinators(600)
        await harness.assert_no_holds(HOUR)
        assert (await harness.read_last_sweep()).id == sweep.id
        assert await harness.retry_request(list_spans) == []


def test_restarted_agent_has_its_range_once_it_is_connected():
    harness = SweepHarness([*map(build_loop, "ab")])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.finish_sweep(await start_diagnosis(harness, DiagnosisRequest()))
        restarted = UnseenProcess(harness)
        restarted.is_reachable = True
        harness.loops["a"].process.start_task(restarted.run_trials())
        while not restarted.agent.is_connected:
            await asyncio.sleep(0.0001)
        assert restarted.agent.recommended_ranges
