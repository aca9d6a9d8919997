"""A quarantined push counts against `max_concurrent_pushes`, and takes no more than its own share."""

import asyncio
from itertools import pairwise

import pytest

from tests.coordinator import sweep_harness
from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from tests.coordinator.sweep_harness import SweepHarness, build_loop
from tests.coordinator.test_leases import start_push
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.topology import Topology
from vantra.planning.rounds.planner import RoundPlanner, RoundRequest
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.messages import LeaseGranted
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment, Pulse, RoundPlan
from vantra.protocol.sweeps import PairScope
from vantra.simulation.virtual.runner import start_diagnosis
from vantra.store.fleets import FleetRecord
from vantra.store.rounds import RoundRepository


async def activate_fleet(cluster, fleet):
    repository = cluster.nodes[2].fleets.repository
    head, guard = await repository.load_head()
    await repository.activate_version(head, head.version + 1, FleetRecord(fleet), [guard])
    await asyncio.sleep(1)


@pytest.mark.parametrize(
    ("old_limit", "old_index", "new_limit", "watch_delay", "expected_count"),
    [(None, None, 1, 0, 0), (None, None, 1, 1000, 0), (None, None, 2, 0, 1), (3, 2, 2, 0, 1)],
)
@run_on_cluster
async def test_new_limit_counts_a_quarantined_push(
    cluster, old_limit, old_index, new_limit, watch_delay, expected_count
):
    await cluster.start_fleet(build_fleet(max_concurrent_pushes=old_limit))
    cluster.links[1].watch_delays["incident/"] = watch_delay
    await start_push(cluster, await cluster.connect_agent(0, "a"), "a", concurrency_index=old_index)
    await asyncio.sleep(200)
    await activate_fleet(cluster, build_fleet(max_concurrent_pushes=new_limit))
    now = cluster.get_clock().get_time()
    experiments = tuple(
        Experiment(f"2-{index}", sender, (Pulse(now + 20, now + 80, 0),), concurrency_index=index % new_limit)
        for index, sender in enumerate("cd")
    )
    await RoundRepository(cluster.store).save_round(RoundPlan(2, 1, now, now + 200, (), experiments), 2)
    replies = [await (await cluster.connect_agent(1, x.sender)).acquire_lease(x) for x in experiments]
    assert sum(isinstance(reply, LeaseGranted) for reply in replies) == expected_count


def test_retest_and_diagnosis_use_the_share_that_a_quarantine_leaves():
    loops = [build_loop("a"), build_loop("b"), build_loop("c", "east"), build_loop("d", "east")]
    harness = SweepHarness(loops, max_concurrent_pushes=2)

    @harness.run_script
    async def run_test():
        sweep = await harness.call_service("sweeps.retest_pairs", PairScope(pairs=(("c", "d"),)), "test")
        await harness.wait_for_push("c")
        await harness.start_fault("pause", "sender", "c")
        await harness.call_service("sweeps.cancel_sweep")
        await harness.finish_sweep(sweep)
        assert [x.loop for x in await harness.call_service("quarantines.list_quarantines")] == ["c"]
        sweep = await harness.call_service("sweeps.retest_pairs", PairScope(resources=("feed",)), "test")
        assert VoidReason.LEASE_DENIED not in (await harness.finish_sweep(sweep)).progress.voids
        diagnosis = await harness.finish_sweep(
            await start_diagnosis(harness, DiagnosisRequest(senders=("a",)))
        )
        assert diagnosis.progress.experiment_count and VoidReason.LEASE_DENIED not in diagnosis.progress.voids


def test_round_has_no_more_pushes_at_once_than_a_quarantine_leaves():
    loops = [build_loop(f"{resource}-{index}", resource) for resource in "xyz" for index in range(3)]
    topology = Topology(sweep_harness.build_fleet(loops, max_concurrent_pushes=2))
    demands = {x: summarize_demand(topology, open_pairs(topology, x, None, 1)) for x in topology.loops}
    request = RoundRequest(
        round_id=1,
        sweep_id=1,
        earliest_start=0.0,
        demands=demands,
        blocked_resources=frozenset({"concurrency:0"}),
    )
    experiments = RoundPlanner(topology).plan_round(request).experiments
    assert {experiment.concurrency_index for experiment in experiments} == {1}
    assert all(first.lease_end <= second.lease_start for first, second in pairwise(experiments))
