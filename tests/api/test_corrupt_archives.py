"""A corrupt audit record or archived map hides no other record."""

import pytest

from tests.api.harness import serve_api
from tests.api.sample_map import FLEET, archive_map
from vantra.store.interface import Put

CORRUPT_VALUE = b"\x01\xc1"


async def test_corrupt_audit_record_is_listed_as_unreadable(server, store):
    for stop_id in "abc":
        await server.operator.post("/v1/stops", {"id": stop_id})
    records = (await server.operator.get("/v1/audit"))["items"]
    await store.commit([], [Put(f"audit/{records[1]['id']}", CORRUPT_VALUE)])
    first = await server.operator.get("/v1/audit", limit=2)
    rest = await server.operator.get("/v1/audit", cursor=first["next_cursor"])
    newest, corrupt = first["items"]
    assert [newest, *rest["items"]] == [records[0], *records[2:]]
    assert (corrupt["action"], corrupt["time"]) == ("unreadable", pytest.approx(records[1]["time"], abs=0.01))


@pytest.mark.parametrize("key", ["fleet/version/0000000001", "history/map/0000000001"])
async def test_history_omits_only_the_corrupt_map(server, store, tmp_path, key):
    await archive_map(server)
    await server.operator.put("/v1/fleet", FLEET | {"loops": [x | {"owner": "new"} for x in FLEET["loops"]]})
    sweep_id = await archive_map(server)
    assert await store.get(key)
    await store.commit([], [Put(key, CORRUPT_VALUE)])
    async with serve_api(tmp_path, store) as restarted:
        history = await restarted.operator.get("/v1/history", sender="a", receiver="b")
    assert [x["sweep_id"] for x in history["items"]] == [sweep_id]
