"""Operators' actions leave a bounded number of keys."""

import asyncio

from tests.coordinator.scripted_cluster import run_on_cluster
from vantra.coordinator.retention import SUBJECT_PREFIX, RetentionLimits, prune_records
from vantra.coordinator.safety.stop_records import CLEARED_PREFIX, CONFIRMED_PREFIX
from vantra.store.interface import Put


async def list_names(cluster, prefix):
    return [entry.key.removeprefix(prefix) for entry in (await cluster.store.get_range(prefix)).entries]


@run_on_cluster
async def test_pruning_keeps_the_newest_records_and_the_stops_in_force(cluster):
    await cluster.start_fleet()
    node = cluster.nodes[0]
    for name in "cdab":
        await node.stops.create_stop(None, "", "operator", name)
        await node.stops.clear_stop(name, "operator")
        await cluster.store.commit(
            [], [Put(SUBJECT_PREFIX + name, b""), Put(f"{CONFIRMED_PREFIX}{name}/a", b"")]
        )
    await cluster.connect_agent(0, "a")
    await node.stops.create_stop(None, "", "operator", "active")
    await asyncio.sleep(1)
    await prune_records(cluster.store, RetentionLimits(3, 2, 1))
    assert [record.target for record in await node.audit.list_records()] == ["active", "b", "b"]
    assert await list_names(cluster, CLEARED_PREFIX) == ["a", "b"]
    assert await list_names(cluster, SUBJECT_PREFIX) == ["b"]
    assert [name.partition("/")[0] for name in await list_names(cluster, CONFIRMED_PREFIX)] == ["active"]
    assert (await node.stops.read_statuses())[0].unconfirmed_loops == ["b", "c", "d"]
