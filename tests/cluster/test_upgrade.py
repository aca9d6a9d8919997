"""The store is migrated only when no process of an earlier release can write to it."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from tests.agent.harness import use_virtual_time
from tests.cluster.harness import create_node_cluster, wait_until
from vantra.cluster.node import EARLIER_INITIALIZED_FILE, INITIALIZED_FILE
from vantra.cluster.store_format import read_format
from vantra.cluster.upgrade import ANNOUNCEMENT_PREFIX, StoreUpgrade
from vantra.coordinator.membership.election import NODE_PREFIX
from vantra.store import migrations
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE, MIGRATING
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore

OBSOLETE_KEY = "format/extended"


class UpgradedCluster:
    def __init__(self, group):
        self.store, self.tasks, self._group = MemoryStore(), {}, group

    async def start_nodes(self, names, lost_names=""):
        """Start the nodes, and wait long enough for a migration."""
        for name in names:
            upgrade = StoreUpgrade(self.store, name, set("abc") - {name, *lost_names})
            self.tasks[name] = self._group.create_task(upgrade.run())
        await asyncio.sleep(60)

    async def read_state(self):
        return await read_format(self.store), await self.store.get(OBSOLETE_KEY) is not None


@asynccontextmanager
async def open_cluster():
    async with asyncio.TaskGroup() as group:
        cluster = UpgradedCluster(group)
        await cluster.store.commit([], [Put(FORMAT_KEY, b"2"), Put(OBSOLETE_KEY, b"")])
        yield cluster
        assert await cluster.read_state() == (FORMAT_VALUE, False)
        assert all(task.done() for task in cluster.tasks.values())
        assert not (await cluster.store.get_range(ANNOUNCEMENT_PREFIX)).entries


@pytest.fixture(autouse=True)
def run_threads_inline(monkeypatch):
    monkeypatch.setattr(asyncio, "to_thread", lambda *_: asyncio.sleep(0))


@use_virtual_time
async def test_migration_waits_until_all_nodes_run_this_release_at_once(caplog):
    async with open_cluster() as cluster:
        await cluster.start_nodes("ab")
        assert "the nodes ['c'] do not run this release yet" in caplog.text
        cluster.tasks["a"].cancel()  # It is rolled back.
        await asyncio.sleep(10)
        await cluster.start_nodes("c")
        assert await cluster.read_state() == (b"2", True)
        await cluster.start_nodes("a")


@use_virtual_time
async def test_node_that_is_assumed_lost_is_awaited_while_its_workers_write(caplog):
    async with open_cluster() as cluster:
        starting = asyncio.create_task(cluster.start_nodes("ab", lost_names="c"))
        while not starting.done():
            await cluster.store.commit([], [Put(NODE_PREFIX + "c-0", b"")])
            await asyncio.sleep(0.5)
        assert await cluster.read_state() == (b"2", True)
        assert "the workers ['c-0'] of an earlier release" in caplog.text
        await asyncio.sleep(10)


@use_virtual_time
async def test_another_node_completes_the_migration_of_a_crashed_one(monkeypatch):
    calls = []

    async def block_first_call(store, compares):
        calls.append(compares)
        if len(calls) == 1:
            await asyncio.Event().wait()

    monkeypatch.setattr(migrations, "STEPS", (block_first_call, *migrations.STEPS))
    async with open_cluster() as cluster:
        await cluster.start_nodes("abc")
        stored_format, _ = await cluster.read_state()
        assert len(calls) == 1
        cluster.tasks[stored_format.removeprefix(MIGRATING).decode()].cancel()
        await asyncio.sleep(10)
        assert len(calls) == 2
        assert await cluster.store.commit(calls[0], []) is None


async def test_node_keeps_its_workers_off_the_store_until_it_is_migrated(tmp_path, monkeypatch):
    monkeypatch.undo()
    async with create_node_cluster(tmp_path) as cluster:
        cluster.start_nodes(0, 1, 2)
        directories = [config.data_directory for config in cluster.configs]
        await wait_until(lambda: all((x / INITIALIZED_FILE).exists() for x in directories))
        await cluster.store.commit([], [Put(FORMAT_KEY, b"2"), Put(OBSOLETE_KEY, b"")])
        await cluster.wait_for_voters(0, 1, 2)

        async def upgrade_node(index, worker_count=0):
            """Until then it announces nothing, like a node of an earlier release."""
            await cluster.processes[index].stop()
            (directories[index] / EARLIER_INITIALIZED_FILE).touch()
            cluster.start_nodes(index, worker_count=worker_count)
            await cluster.wait_for_voters(index)

        await upgrade_node(0, worker_count=1)
        await cluster.wait_for_message(0, "Listening")
        await upgrade_node(1)
        await cluster.wait_for_message(0, "the nodes ['node-2'] do not run this release yet")
        assert not list(directories[0].glob("initialized*"))
        assert not (await cluster.store.get_range(NODE_PREFIX)).entries
        await upgrade_node(2)

        async def has_heartbeats():
            return (await cluster.store.get_range(NODE_PREFIX)).entries

        await wait_until(has_heartbeats)
        assert await read_format(cluster.store) == FORMAT_VALUE
        assert await cluster.store.get(OBSOLETE_KEY) is None
