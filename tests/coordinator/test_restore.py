"""P1 after a restore: the backup knows neither the later loops nor their later processes."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import build_fleet, build_loop, run_on_cluster
from tests.coordinator.test_leases import is_denied, restore_backup, start_push
from tests.coordinator.test_push_limit import activate_fleet
from vantra.protocol.messages import NeutralProven, ProveNeutral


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


@pytest.mark.xfail(strict=True, reason="restore_frees_paused_sender")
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


@pytest.mark.xfail(strict=True, reason="ops_restore_added_loop")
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
