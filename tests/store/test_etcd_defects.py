"""P4 does not depend on the parts of etcd that are defective in accepted versions."""

import asyncio
from contextlib import aclosing

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.local import LocalCluster
from vantra.store.etcd import EtcdStore
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import CompactedError, Compare, Put


async def test_current_reads_are_raft_entries_that_change_nothing(tmp_path):
    async with LocalCluster(tmp_path, node_count=1, worker_count=0) as cluster:
        config, store = cluster.configs[0], cluster.open_store()
        gateway = EtcdGateway(config.create_etcd_context())
        member = MemberClient(gateway, config.etcd_endpoints[0])
        revision = await store.commit([], [Put("a", b"")])
        await member.raise_space_alarm()
        for read in (
            lambda: store.get("a"),
            lambda: store.get_many(["a", "b"]),
            lambda: store.get_range("a"),
            lambda: store.commit([Compare("a", revision)], []),
        ):
            raft_index = (await member.get_status()).raft_index
            assert await read()
            status = await member.get_status()
            assert status.raft_index > raft_index and status.header.revision == revision
        await gateway.close()


async def test_watch_detects_events_that_a_compaction_dropped():
    def create_result(version):
        return {"events": [{"kv": {"key": b"vantra/head", "mod_revision": 10 + version, "version": version}}]}

    async def handle_request(request):
        header = {"header": {"revision": 20}}
        if request.path != "/v3/watch":
            return web.json_response(header)
        is_first_watch = (await request.json())["create_request"]["start_revision"] == 10
        results = map(create_result, [1, 2, 5]) if is_first_watch else [{"compact_revision": 14}]
        return web.Response(
            body=b"".join(msgspec.json.encode({"result": header | x}) + b"\n" for x in results)
        )

    async with RawTestServer(handle_request) as member, asyncio.timeout(30):
        store = EtcdStore([str(member.make_url(""))])
        async with aclosing(store.watch("", 10)) as watch:
            assert [(await anext(watch))[0].revision for _ in range(2)] == [11, 12]
            with pytest.raises(CompactedError):
                await anext(watch)
        await store.close()
