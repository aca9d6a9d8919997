"""The etcd client while members are killed, paused, partitioned and rolled back."""

import asyncio
import shutil
from contextlib import aclosing, suppress

import pytest

from tests.cluster.harness import TIMEOUT_SECONDS, wait_until
from vantra.cluster.local import LocalCluster
from vantra.cluster.process import reserve_port
from vantra.store.etcd import EtcdStore
from vantra.store.interface import Put, StoreUnavailableError


async def test_writes_and_watches_continue_without_repetition(tmp_path):
    async with LocalCluster(tmp_path, worker_count=0) as cluster, asyncio.TaskGroup() as group:
        store = cluster.open_store()
        acknowledged, watched = {}, []

        async def write_values():
            for value in range(10**9):
                with suppress(StoreUnavailableError):
                    acknowledged[value] = await store.commit([], [Put("a", b"%d" % value)])
                await asyncio.sleep(0.002)

        async def watch_values():
            async with aclosing(store.watch("a", 0)) as watch:
                async for changes in watch:
                    watched.extend(changes)

        async def wait_for_progress():
            count = len(acknowledged) + 20
            await wait_until(lambda: len(acknowledged) >= count and len(watched) >= count)

        writer, watcher = group.create_task(write_values()), group.create_task(watch_values())
        first, second, _ = cluster.members
        for fail, repair in (
            (first.pause, first.resume),
            (first.kill, first.start),
            (second.kill, second.start),
        ):
            await wait_for_progress()
            fail()
            await wait_until(lambda: store.get_range("a"))
            await wait_for_progress()
            repair()
        writer.cancel()
        await wait_until(lambda: watched[-1].revision >= max(acknowledged.values()))
        watcher.cancel()
    assert [change.revision for change in watched] == list(range(2, len(watched) + 2))
    revisions = {int(change.value): change.revision for change in watched}
    assert len(revisions) == len(watched)
    assert acknowledged.items() <= revisions.items()


async def test_partitioned_member_refuses_reads(tmp_path):
    with reserve_port() as closed_socket:

        def route_link(source, target, port):
            return closed_socket.getsockname()[1] if "node-0.etcd" in (source, target) else port

        async with LocalCluster(tmp_path, worker_count=0, route_link=route_link) as cluster:
            config, store = cluster.configs[0], cluster.open_store(0)
            await wait_until(lambda: store.commit([], [Put("a", b"")]))
            isolated = EtcdStore(config.etcd_endpoints[:1], config.create_etcd_context())
            with pytest.raises(StoreUnavailableError):
                await isolated.get("a")
            await isolated.close()


async def test_reply_below_seen_revision_is_refused(tmp_path):
    async with LocalCluster(tmp_path, node_count=1, worker_count=0) as cluster:
        store, new_store = cluster.open_store(), cluster.open_store()
        await wait_until(lambda: store.commit([], [Put("a", b"")]))
        cluster.members[0].kill()
        shutil.rmtree(cluster.configs[0].data_directory / "etcd-0")
        cluster.members[0].start()
        await wait_until(lambda: new_store.get_range("a"))
        with pytest.raises(StoreUnavailableError, match="already seen"):
            await asyncio.wait_for(store.get("a"), TIMEOUT_SECONDS)
