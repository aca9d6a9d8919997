"""A paged read stays one snapshot on real nodes, while the map changes and etcd is compacted (P4)."""

import itertools
from contextlib import AsyncExitStack, closing

import pytest

from tests.api.sample_map import build_loop
from tests.cluster.harness import wait_until
from tests.coordinator.sweep_records import build_state, build_verdict
from vantra.api.client import ApiClient
from vantra.api.server import UNDO_LOG_FILE
from vantra.cluster.local import LocalCluster
from vantra.coordinator.membership.epochs import load_epoch_id
from vantra.store.interface import CompactedError
from vantra.store.receivers import RECEIVER_PREFIX, ReceiverRepository
from vantra.store.undo_log import UndoLog

LOOP_IDS = "abcde"
PAGE_SIZE = 3
PATHS = ("/v1/verdicts", "/v1/pairs")


async def save_verdicts(store, receivers, version):
    """The pairs are coupled in odd versions."""
    repository = ReceiverRepository(store)
    for receiver in receivers:
        verdicts = [
            build_verdict(x, receiver, version % 2, version=version) for x in LOOP_IDS if x != receiver
        ]
        stored = await repository.load_receiver(receiver)
        assert await repository.save_receiver(stored, build_state(receiver, verdicts), None)


async def save_and_compact(store, logs, receivers, version):
    revision = (await store.get_range("none")).revision
    await save_verdicts(store, receivers, version)
    keys = [RECEIVER_PREFIX + receiver for receiver in receivers]
    epoch_id = await load_epoch_id(store)
    await wait_until(
        lambda: all(len(log.read_versions(keys, revision, epoch_id)) == len(keys) for log in logs)
    )
    await store.compact((await store.get_range("none")).revision)
    with pytest.raises(CompactedError):
        await store.get("none", revision=revision)


def list_rows(page):
    return [item | {"age_seconds": None} for item in page["items"]]


async def test_pages_from_rotating_nodes_are_one_snapshot_across_compactions(tmp_path):
    async with LocalCluster(tmp_path) as cluster, AsyncExitStack() as resources:
        store = cluster.open_store()
        clients = [
            await resources.enter_async_context(ApiClient(endpoint, cluster.operator_credential))
            for endpoint in cluster.endpoints
        ]
        logs = [
            resources.enter_context(closing(UndoLog(config.data_directory / "state" / UNDO_LOG_FILE)))
            for config in cluster.configs
        ]
        await clients[0].put(
            "/v1/fleet", {"resources": [{"id": "chw"}], "loops": list(map(build_loop, LOOP_IDS))}
        )
        await save_verdicts(store, "abce", 1)
        expected = {path: list_rows(await clients[0].get(path)) for path in PATHS}
        pages = {path: [await clients[0].get(path, limit=PAGE_SIZE)] for path in PATHS}

        for index in itertools.count(1):
            cursors = {path: x[-1]["next_cursor"] for path, x in pages.items() if x[-1]["next_cursor"]}
            if not cursors:
                break
            # Receiver "c" is unchanged since the snapshot, and "d" had no verdicts in it.
            await save_and_compact(store, logs, "abde", 2 * index)
            for path, cursor in cursors.items():
                pages[path].append(
                    await clients[index % len(clients)].get(path, limit=PAGE_SIZE, cursor=cursor)
                )

        for path in PATHS:
            assert len(pages[path]) > len(clients)
            assert len({page["revision"] for page in pages[path]}) == 1
            rows = [row for page in pages[path] for row in list_rows(page)]
            assert rows == expected[path] != list_rows(await clients[0].get(path))
