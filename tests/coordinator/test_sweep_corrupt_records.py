"""A corrupt record that can be derived, measured again or done without blocks no sweep."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.review import build_sweep_plan
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.sweeps import PairScope, SweepState
from vantra.simulation.dry_run import estimate_sweep
from vantra.simulation.virtual.runner import start_diagnosis
from vantra.store.interface import Put
from vantra.store.sweeps import SweepRepository


async def corrupt_records(harness, *prefixes):
    """Flip one bit in each value below `prefixes`, and restart the coordinators."""
    for prefix in prefixes:
        entries = [x for x in (await harness.store.data.get_range(prefix)).entries if x.value]
        assert entries, prefix
        for entry in entries:
            value = bytearray(entry.value)
            value[0 if len(value) < 20 else len(value) // 2] ^= 0x10
            await harness.store.data.commit([], [Put(entry.key, bytes(value))])
    await harness.restart_coordinators(10)


@pytest.mark.parametrize(
    "prefixes",
    [
        ["history/map/", "incarnation/", "ledger/"],
        ["history/sweep/", "status/", "coupling/", "trace/"],
        ["receiver/"],
        ["verdicts/b/0", "verdicts/c/"],
    ],
    ids=lambda prefixes: prefixes[0],
)
def test_sweep_after_the_damage_completes_the_map(prefixes):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.wait_for_retests(harness.event_loop.now + DAY)
        old_verdicts = await harness.read_verdicts()
        await corrupt_records(harness, *prefixes)
        sweep = await harness.start_sweep()
        await harness.call_service("sweeps.cancel_sweep")
        assert (await harness.finish_sweep(sweep, HOUR)).state is SweepState.CANCELLED
        assert (await harness.read_pairs(sweep_id=sweep.id))["ab"].status == "coupled"
        await harness.finish_sweep(timeout=2 * DAY)
        await harness.assert_complete_map()
        assert (await harness.read_verdicts())["ab"].version > old_verdicts["ab"].version


@pytest.mark.parametrize("prefixes", [["receiver/"], ["status/", "ledger/"]], ids=lambda x: x[0])
def test_sweep_continues_after_the_damage(prefixes):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        while not (await harness.store.data.get_range("ledger/")).entries:
            await asyncio.sleep(10)
        await corrupt_records(harness, *prefixes)
        await harness.finish_sweep(sweep, 2 * DAY)
        await harness.assert_complete_map()


@pytest.mark.parametrize(
    "prefixes",
    [["receiver/", "demand/"], ["receiver/", "status/"], ["receiver/", "demand/", "status/"], ["verdicts/"]],
    ids="".join,
)
def test_sweep_measures_the_pairs_that_the_damage_has_dropped(prefixes):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        while all(x.coupled for x in (await harness.read_verdicts()).values()):
            await asyncio.sleep(10)
        await harness.call_service("sweeps.pause_sweep")
        await corrupt_records(harness, *prefixes)
        await harness.call_service("sweeps.resume_sweep")
        progress = (await harness.finish_sweep(sweep, 2 * DAY)).progress
        assert (progress.pair_count, progress.coupled_count, progress.uncoupled_count) == (6, 1, 5)
        await harness.assert_complete_map()


def test_retest_continues_although_its_receiver_has_lost_the_sweep_id():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.wait_for_retests(harness.event_loop.now + DAY)
        sweep = await harness.call_service("sweeps.retest_pairs", PairScope(pairs=(("a", "b"),)))
        await asyncio.sleep(10)
        await corrupt_records(harness, "receiver/", "demand/")
        progress = (await harness.finish_sweep(sweep, DAY)).progress
        assert (progress.pair_count, progress.coupled_count) == (1, 1)
        assert [name for name, x in (await harness.read_verdicts()).items() if x.sweep_id == sweep.id] == [
            "ab"
        ]


def test_sweep_with_corrupt_cost_progress_and_limits_ends_without_a_push():
    harness = SweepHarness([build_loop(x) for x in "ab"])
    topology = Topology(harness.scenario.fleet)
    plan = build_sweep_plan(topology, estimate_sweep(topology))

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        sweep = await harness.call_service("sweeps.start_sweep", plan=plan)
        await harness.call_service("sweeps.pause_sweep")
        await asyncio.sleep(HOUR)
        await harness.store.data.commit([], [Put(f"sweep/{x}/a", b"\x01") for x in ("effort", "absence")])
        await corrupt_records(harness, "sweep/cost", "sweep/progress", "sweep/limits")
        await harness.call_service("sweeps.resume_sweep")
        await harness.assert_no_holds(HOUR)
        await harness.finish_sweep(sweep, HOUR)


def test_corrupt_ledger_entry_uses_up_the_daily_pushes():
    harness = SweepHarness([build_loop(x, max_pushes_per_day=1000) for x in "ab"])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await corrupt_records(harness, "ledger/000000000001")
        sweep, damaged_at = await harness.start_sweep(), harness.event_loop.now
        await harness.finish_sweep(sweep, 3 * DAY)
        starts = [start for x in "ab" for start, _ in harness.list_intervals(x, ["push"])]
        assert min(start for start in starts if start > damaged_at) > damaged_at + DAY


def test_corrupt_diagnosis_can_be_repeated():
    harness = SweepHarness([build_loop(x) for x in "ab"])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        request = DiagnosisRequest(senders=("a",))
        await harness.finish_sweep(await start_diagnosis(harness, request))
        limits = await harness.call_service("diagnoses.list_limits")
        await corrupt_records(harness, "diagnosis/summary/")
        assert limits
        assert await harness.call_service("diagnoses.list_limits") == limits
        await corrupt_records(harness, "diagnosis/result/")
        sweep = await harness.finish_sweep(await start_diagnosis(harness, request), DAY)
        assert [x.sweep_id for x in await harness.call_service("diagnoses.list_limits")] == [sweep.id]


def test_live_map_is_compared_without_its_corrupt_archive():
    harness = SweepHarness([build_loop(x) for x in "ab"])

    @harness.run_script
    async def run_test():
        first, last = await harness.finish_sweep(), await harness.finish_sweep()
        await corrupt_records(harness, f"history/map/{last.id:010d}")
        assert (await harness.call_service("maps.list_changes", first.id)).items == []


def test_cost_with_a_corrupt_fleet_counts_as_absent():
    harness = SweepHarness([build_loop(x) for x in "ab"])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.store.data.commit([], [Put("fleet/version/0000000001", b"\x01\xc1")])
        with pytest.raises(LookupError):
            await SweepRepository(harness.store.data).load_measured_sweep()
