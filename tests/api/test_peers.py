"""Nodes exchange evidence through their API ports."""

import random
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tests.api.harness import create_headers, serve_api, wait_until
from tests.api.sample_map import FLEET
from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.api.peer_client import PEER_PATH
from vantra.api.server import ITEM_STORE_FILE
from vantra.detection.receiver import open_pairs
from vantra.store.interface import MAX_REQUEST_BYTES
from vantra.store.items import ItemStore


@pytest.mark.parametrize("sizes", [[], [3 * MAX_REQUEST_BYTES], [100_000] * 40, [0, *[10] * 300]])
async def test_evidence_of_any_size_is_copied_to_a_peer_and_fetched_after_the_loss_of_a_file(
    empty_server, store, tmp_path, sizes
):
    await empty_server.operator.put("/v1/fleet", FLEET)
    state = open_pairs((await empty_server.coordinator.fleets.load_current()).topology, "b", None, 1)
    state = replace(state, hold_evidence=tuple(map(random.Random(0).randbytes, sizes)))
    options = {"node_name": "node-1", "peer_names": ("node-0",), "peer_urls": (empty_server.url,)}
    async with serve_api(tmp_path / "node-1", store, **options) as server:
        receivers = server.coordinator.receivers
        await receivers.save_receiver(await receivers.load_receiver("b"), state, None)
        paths = [tmp_path / name / ITEM_STORE_FILE for name in ("node-0", "node-1")]
        assert [len(ItemStore(path).list_records()) for path in paths] == [1, 1]
        for path in paths[1].parent.iterdir():
            path.unlink()
        stored = await receivers.load_receiver("b")
        assert stored.base.bundle
        assert stored.state == state


@pytest.mark.parametrize(("method", "status"), [("read_bundles", 400), ("unknown", 404)])
async def test_invalid_peer_request_names_its_method(http, method, status):
    options = {"params": {"method": method}, "data": b"\xc1", "headers": create_headers(Role.NODE)}
    async with http.post(PEER_PATH, **options) as response:
        assert response.status == status
        assert method in (await response.json())["message"]


@pytest.mark.parametrize("workerless_count", [0, 3])
async def test_node_with_an_empty_disk_is_ready_only_with_its_evidence(
    empty_server, store, tmp_path, workerless_count
):
    await empty_server.operator.put("/v1/fleet", FLEET)
    topology, receivers = empty_server.coordinator.fleets.topology, empty_server.coordinator.receivers
    for name in topology.loops:
        await receivers.save_receiver(
            await receivers.load_receiver(name), open_pairs(topology, name, None, 1), None
        )

    async def is_ready():
        with suppress(ApiError):
            return await server.operator.get("/readyz")

    peer_names = ("node-0", *(f"node-{index + 2}" for index in range(workerless_count)))
    options = {
        "node_name": "node-1",
        "peer_names": peer_names,
        "peer_urls": (empty_server.url,) * len(peer_names),
    }
    async with serve_api(tmp_path / "node-1", store, wait_for_ready=False, **options) as server:
        await wait_until(is_ready)
        assert len(ItemStore(tmp_path / "node-1" / ITEM_STORE_FILE).list_records()) == len(topology.loops)
