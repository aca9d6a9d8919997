"""P1 after a restore: the backup knows neither the later loops nor their later processes."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import build_fleet, build_loop, run_on_cluster
from tests.coordinator.test_leases import confirm_restore, is_denied, restore_backup, start_push
from tests.coordinator.test_push_limit import activate_fleet
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import DAY_SECONDS, RoundUsage, SweepLedger
from vantra.planning.sweeps.rules import FleetStatus, SweepRules
from vantra.protocol.messages import LeaseDenied, NeutralProven, ProveNeutral
from vantra.protocol.rounds import Experiment, Pulse, RoundPlan
from vantra.protocol.sweeps import ConflictError, SweepPolicy
from vantra.store.leases import RESTORE_ROUND_ID
from vantra.store.rounds import RoundRepository


async def take_backup(cluster):
    """Return the agents, and a backup that knows their processes."""
    await cluster.start_fleet()
    agents = {loop_id: await cluster.connect_agent(0, loop_id) for loop_id in "abcd"}
    await asyncio.sleep(1)
    return agents, (await cluster.store.get_range("")).entries


async def connect_and_prove(cluster, loop_id, incarnations=("first",)):
    agent = await cluster.connect_agent(0, loop_id, incarnations[-1])
    agent.send_message(NeutralProven(agent.list_messages(ProveNeutral)[0].epoch, 0, incarnations))
    await asyncio.sleep(0.2)
    return agent


@pytest.mark.parametrize("incarnations", [("first",), ("first", "third")], ids=["partitioned", "restarted"])
@run_on_cluster
async def test_first_state_directory_cannot_prove_for_a_second_one(cluster, incarnations):
    agents, backup = await take_backup(cluster)
    agents["a"].connection.close()
    await start_push(cluster, await cluster.connect_agent(0, "a", "second"), "a")
    await restore_backup(cluster, backup)
    await connect_and_prove(cluster, "a", incarnations)
    await connect_and_prove(cluster, "c")
    assert await is_denied(cluster, await connect_and_prove(cluster, "b"), "b")


@pytest.mark.parametrize("is_fleet_applied", [False, True])
@run_on_cluster
async def test_no_lease_is_granted_beside_a_loop_that_the_backup_lacks(cluster, is_fleet_applied):
    _, backup = await take_backup(cluster)
    await restore_backup(cluster, backup)
    if is_fleet_applied:
        await activate_fleet(cluster, build_fleet(build_loop("e", "r3")))
    agent = await connect_and_prove(cluster, "d")
    for quarantine in await cluster.nodes[0].quarantines.list_quarantines():
        if quarantine.loop != "e":
            await cluster.nodes[0].quarantines.release_quarantine(quarantine.loop, "operator", "checked")
    assert await is_denied(cluster, agent, "d")


@run_on_cluster
async def test_confirmation_releases_only_the_loops_whose_connected_processes_have_proven(cluster):
    _, backup = await take_backup(cluster)
    await restore_backup(cluster, backup)
    await connect_and_prove(cluster, "a", ("first", "restarted"))
    await connect_and_prove(cluster, "c")
    await cluster.connect_agent(1, "c", "second")
    agent = await connect_and_prove(cluster, "d")
    proofs = {x.loop: x.restore_proof for x in await cluster.nodes[1].quarantines.list_quarantines()}
    assert proofs == {"a": "other_process", "b": "missing", "c": "same_process", "d": "same_process"}
    assert await confirm_restore(cluster) == ["a", "b", "c"]
    await start_push(cluster, agent, "d")
    assert await confirm_restore(cluster, include_restarted=True) == ["b", "c"]


@run_on_cluster
async def test_proof_in_a_backup_does_not_count_for_the_next_restore(cluster):
    _, backup = await take_backup(cluster)
    await restore_backup(cluster, backup)
    await connect_and_prove(cluster, "d")
    await restore_backup(cluster, (await cluster.store.get_range("")).entries)
    assert "d" in await confirm_restore(cluster, include_restarted=True)


@pytest.mark.parametrize("change", ["added", "moved", "grouped"])
@run_on_cluster
async def test_later_fleet_extends_the_quarantines_of_a_restore(cluster, change):
    _, backup = await take_backup(cluster)
    await restore_backup(cluster, backup)
    fleet = build_fleet(build_loop("e", "r3")) if change == "added" else build_fleet()
    if change == "moved":
        fleet = replace(fleet, loops=(build_loop("a", "r3"), *fleet.loops[1:]))
    await activate_fleet(
        cluster, build_fleet(exclusion_groups=(("r1", "r3"),)) if change == "grouped" else fleet
    )
    assert ("e" in [x.loop for x in cluster.nodes[0].quarantines.list_alerts()]) == (change == "added")
    with pytest.raises(ConflictError, match="version 2 is in force"):
        await cluster.nodes[0].restores.confirm_restore(1, "operator", "checked")
    agent = await connect_and_prove(cluster, "d")
    assert "d" not in await confirm_restore(cluster)
    now = cluster.get_clock().get_time()
    plan = RoundPlan(1, 1, now, now + 100, (), (Experiment("1-0", "d", (Pulse(now + 5, now + 20, 0),)),))
    await RoundRepository(cluster.store).save_round(plan, 2)
    await asyncio.sleep(0.2)
    assert isinstance(await agent.acquire_lease(plan.experiments[0]), LeaseDenied)


@run_on_cluster
async def test_one_confirmation_releases_400_loops_and_ends_the_restore(cluster):
    loops = [build_loop(f"loop-{index}", "r3") for index in range(396)]
    await cluster.start_fleet(build_fleet(*loops))
    await restore_backup(cluster, (await cluster.store.get_range("")).entries)
    node = cluster.nodes[0]
    for loop_id in node.fleets.topology.loops:
        await node.quarantines.accept_restore_proof(loop_id, node.election.epoch.id, 0, "first")
    assert await confirm_restore(cluster, include_restarted=True) == []
    await activate_fleet(cluster, build_fleet(*loops, build_loop("new", "r1")))
    await start_push(cluster, await cluster.connect_agent(0, "d"), "d")
    assert node.quarantines.list_alerts() == []


def test_daily_limit_of_a_loop_that_the_backup_lacks_is_exhausted_for_a_day():
    ledger = SweepLedger(1)
    ledger.add_round(RoundUsage(RESTORE_ROUND_ID, 0, finished_at=1000.0))
    topology = Topology(build_fleet(replace(build_loop("e", "r3"), max_pushes_per_day=12)))
    rules, status = SweepRules(SweepPolicy(), ledger), FleetStatus({"e": 0.0})
    times = (1000.0 + DAY_SECONDS - 1, 1000.0 + DAY_SECONDS)
    assert [rules.compute_constraints(topology, status, x).loops["e"].remaining_pulses for x in times] == [
        0,
        12,
    ]


@run_on_cluster
async def test_confirmation_can_be_repeated_but_needs_a_restore(cluster):
    await cluster.start_fleet()
    with pytest.raises(LookupError, match="no restore"):
        await confirm_restore(cluster)
    await restore_backup(cluster, (await cluster.store.get_range("")).entries)
    node = cluster.nodes[2]
    for loop_id in node.fleets.topology.loops:
        await node.quarantines.accept_restore_proof(loop_id, node.election.epoch.id, 0, "first")
    for _ in range(2):
        assert await confirm_restore(cluster, include_restarted=True) == []
    with pytest.raises(ConflictError, match="fleet_version"):
        await node.restores.confirm_restore(node.fleets.version + 1, "operator", "checked")
