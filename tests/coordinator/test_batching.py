import asyncio
import os
import signal
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from vantra.coordinator.analysis.hold_inputs import encode_inputs
from vantra.coordinator.analysis.packed_observation import pack_observation
from vantra.coordinator.analysis.process import NICENESS, AnalysisProcess, select_process
from vantra.coordinator.analysis.trial_logs import EncodedTrialLogs, encode_trial_log
from vantra.detection.analysis import analyze_hold
from vantra.fleet.model import Settings
from vantra.fleet.topology import Topology, UnitChange
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.plant import Plant
from vantra.simulation.signal_kinds import SIGNAL_KINDS, build_uniform_scenario
from vantra.store.batching import BatchingStore
from vantra.store.interface import Compare, Delete, Put
from vantra.store.memory import MemoryStore
from vantra.store.receiver_states import encode_state
from vantra.store.receivers import COUPLING_PREFIX, decode_couplings, prepare_write


@pytest.fixture
async def store():
    batching_store = BatchingStore(MemoryStore())
    task = asyncio.create_task(batching_store.run())
    yield batching_store
    task.cancel()
    await asyncio.wait([task])


def create_keys(store, keys, value=b""):
    return asyncio.gather(
        *(store.commit([Compare(key, 0)], [Put(key, value), Put("head", b"")]) for key in keys)
    )


async def test_independent_transactions_share_a_revision(store):
    (revision,) = set(await create_keys(store, "abc"))
    entries = await asyncio.gather(*map(store.get, "cxa"))
    assert [entry and (entry.key, entry.revision) for entry in entries] == [
        ("c", revision),
        None,
        ("a", revision),
    ]


async def test_only_the_transactions_with_a_false_compare_fail(store):
    await create_keys(store, "b")
    assert [bool(revision) for revision in await create_keys(store, "abcc")] == [True, False, True, False]


async def test_compare_sees_an_earlier_deletion_in_its_batch(store):
    (revision,) = await create_keys(store, ["a/1"])
    deletion = store.commit([], [Delete("a/", is_prefix=True)])
    assert (await asyncio.gather(deletion, store.commit([Compare("a/1", revision)], [Put("b", b"")])))[
        1
    ] is None


async def test_batch_over_the_size_limit_is_split(store):
    assert all(await create_keys(store, "abcd", bytes(600_000)))


async def test_concurrent_store_halves_a_batch_over_the_size_limit():
    store = BatchingStore(MemoryStore(), concurrency=2)
    task = asyncio.create_task(store.run())
    assert len(set(await create_keys(store, "abcd", bytes(600_000)))) == 2
    task.cancel()


def encode_trial_logs(context, topology):
    logs = {x: encode_trial_log(log, topology.loops[x], 0.0) for x, log in context.trial_logs.items()}
    return replace(context, trial_logs=EncodedTrialLogs({x: log for x, log in logs.items() if log}))


async def test_analysis_process_matches_the_detector_and_is_replaced_after_a_crash():
    sweep = IdealSweep(build_uniform_scenario(SIGNAL_KINDS["missing_readings"], Settings(), 5, 0.5, 8, 0), 0)
    analyzer, verdict_count, log_count = AnalysisProcess(), 0, 0
    try:
        for plan in iter(sweep.plan_round, None):
            results = [
                (x, encode_trial_logs(context, sweep.topology)) for x, context in sweep.execute_round(plan)
            ]
            batch = [
                (encode_state(sweep.states[x.loop]), encode_inputs(pack_observation(x), context))
                for x, context in results
            ]
            if plan.id == 2:
                analyzer.child.process.kill()
                assert await analyzer.analyze_holds(batch) == [None] * len(batch)
            analyses = await analyzer.analyze_holds(batch)
            for analysis, (observation, context) in zip(analyses, results, strict=True):
                state = sweep.states[observation.loop]
                expected = analyze_hold(state, observation, context)
                assert analysis.write == prepare_write(
                    state, expected.state, expected.demand, expected.traces, encode_state(state)
                )
                assert analysis.voids == expected.voids
                assert analysis.new_verdict_count == len(expected.new_verdicts)
                verdict_count += analysis.new_verdict_count
                log_count += len(context.trial_logs)
            sweep.analyze_holds(results)
    finally:
        await analyzer.close()
    assert verdict_count >= 20
    assert log_count > 0


async def test_analysis_process_drops_earlier_bounds_in_an_old_unit():
    kind = SIGNAL_KINDS["missing_readings"]
    scenario = build_uniform_scenario(kind, Settings(), 3, 0.5, 8, 0)
    sweep = IdealSweep(build_uniform_scenario(kind, Settings(), 3, 0.0, 8, 0), 0)
    assert all(verdict.bounds for verdict in sweep.run_rounds().values())
    changes = {
        x.id: [UnitChange(y.id, "kW", sweep.time + 1) for y in x.channels] for x in scenario.fleet.loops
    }
    sweep.topology, sweep.plant = Topology(scenario.fleet, changes), Plant(scenario, 0)
    sweep.start_sweep()
    analyzer, couplings = AnalysisProcess(), []
    try:
        for plan in iter(sweep.plan_round, None):
            results = sweep.execute_round(plan)
            batch = [
                (
                    encode_state(sweep.states[x.loop]),
                    encode_inputs(pack_observation(x), encode_trial_logs(context, sweep.topology)),
                )
                for x, context in results
            ]
            for analysis in await analyzer.analyze_holds(batch):
                if row := analysis.write.records.get(COUPLING_PREFIX + analysis.write.receiver):
                    couplings += decode_couplings(row)
            sweep.analyze_holds(results)
    finally:
        await analyzer.close()
    assert couplings and not any(verdict.earlier_bounds for verdict in couplings)


async def test_analysis_process_has_a_low_priority_and_is_replaced_without_cpu_time(monkeypatch):
    analyzer = AnalysisProcess()
    try:
        assert await analyzer.analyze_holds([]) == []
        stopped_process = analyzer.child.process
        assert os.getpriority(os.PRIO_PROCESS, stopped_process.pid) == min(os.nice(0) + NICENESS, 19)
        os.kill(stopped_process.pid, signal.SIGSTOP)
        with monkeypatch.context() as patch:
            patch.setattr("vantra.coordinator.analysis.process.BATCH_TIMEOUT_SECONDS", 0.1)
            await analyzer.analyze_holds([])
        assert stopped_process.exitcode == -signal.SIGKILL
        assert await analyzer.analyze_holds([]) == []
        assert analyzer.child.process.is_alive()
    finally:
        await analyzer.close()


def test_second_process_is_used_behind_a_full_batch_once_the_first_has_started():
    first, second = processes = [AnalysisProcess(), AnalysisProcess()]
    first.pending_count = first.batch_size
    assert select_process(processes) is first
    first.child = SimpleNamespace(has_answered=True)
    assert select_process(processes) is second
    first.pending_count -= 1
    assert select_process(processes) is first
