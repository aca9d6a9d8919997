"""What the API and the commands report while the store is full or has no quorum."""

import json
import time

import pytest

from tests.api.harness import serve_api, wait_until
from tests.api.sample_map import FLEET
from tests.api.test_commands import run_command  # noqa: F401
from tests.api.test_failover import create_partitioned_store, format_url
from tests.api.test_metrics import ROOT, scrape_metrics, select_by_worker
from vantra.api.errors import ApiError
from vantra.cluster.process import reserve_port
from vantra.coordinator.safety.restore import start_new_epoch
from vantra.store.interface import Put, StoreFullError
from vantra.store.memory import MemoryStore


class QuotaStore(MemoryStore):
    """Like etcd, it applies the transaction that exceeds the quota, and reports an error for it."""

    is_full = False
    exceeding_prefix = None

    async def commit(self, compares, operations):
        if self.is_full and any(isinstance(operation, Put) for operation in operations):
            raise StoreFullError("database space exceeded")
        revision = await super().commit(compares, operations)
        if self.exceeding_prefix and any(x.key.startswith(self.exceeding_prefix) for x in operations):
            self.is_full, self.exceeding_prefix = True, None
            raise StoreFullError("database space exceeded")
        return revision


@pytest.fixture
def store():
    return QuotaStore()


@pytest.mark.parametrize(
    ("path", "body", "action"),
    [
        ("/v1/stops/release", {"id": "leak"}, "clear_stop"),
        ("/v1/sweeps", {}, "start_sweep"),
        ("/v1/credentials/revoke", {"role": "loop", "subject": "a"}, "revoke_credentials"),
    ],
)
async def test_change_gets_507_only_if_the_store_did_not_apply_it(server, store, path, body, action):
    async def count_changes():
        return [x["action"] for x in (await server.operator.get("/v1/audit"))["items"]].count(action)

    await server.operator.post("/v1/stops", {"id": "leak"})
    await server.operator.post("/v1/credentials", {"role": "loop", "subjects": ["a"]})
    store.is_full = True
    with pytest.raises(ApiError) as error:
        await server.operator.post(path, body)
    assert (error.value.status, await count_changes()) == (507, 0)
    store.is_full, store.exceeding_prefix = False, "audit/"
    await server.operator.post(path, body)
    assert store.is_full and await count_changes() == 1


async def test_node_that_starts_on_a_full_store_reports_it_and_cancels_a_sweep(store, tmp_path):
    async with serve_api(tmp_path, store) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await server.operator.post("/v1/sweeps")
    store.is_full = True
    async with serve_api(tmp_path, store, wait_for_ready=False) as server:
        await wait_until(lambda: server.services.is_readable)
        assert (await server.operator.get("/v1/status"))["is_store_full"]
        for path in ("stops", "quarantines", "amplitudes"):
            assert await server.operator.get(f"/v1/{path}") == []
        assert select_by_worker(await scrape_metrics(server), "vantra_quorum") == {None: 1}
        assert (await server.operator.post("/v1/sweeps/pause"))["state"] == "paused"
        assert (await server.operator.post("/v1/sweeps/cancel"))["state"] == "cancelling"


@pytest.mark.parametrize("name", ["vantra_emergency_stops", "vantra_quarantines"])
async def test_count_is_zero_only_with_a_quorum(server, store, tmp_path, name):
    assert select_by_worker(await scrape_metrics(server), name) == {None: 0}
    server.services.store.is_connected.clear()
    async with serve_api(tmp_path, create_partitioned_store(store), wait_for_ready=False) as restarted:
        for node in (restarted, server):
            assert select_by_worker(await scrape_metrics(node), name) == {}


async def test_stop_command_does_not_wait_for_the_timeout_of_a_silent_node(server, run_command):  # noqa: F811
    server.services.store.is_connected.clear()
    with reserve_port() as silent:
        silent.listen()
        url = format_url(silent)
        output = await run_command(
            "stop", "--wait", "1", expected_code=3, VANTRA_ENDPOINTS=f"{url},{server.url}"
        )
    assert f"No answer in time from: {url}" in output


async def test_stop_command_shows_a_conflict_beside_a_partial_result(server, store, run_command, tmp_path):  # noqa: F811
    await server.operator.post("/v1/stops", {"id": "leak"})
    await server.operator.post("/v1/stops/release", {"id": "leak"})
    async with serve_api(tmp_path, create_partitioned_store(store), wait_for_ready=False) as isolated:
        endpoints = f"{isolated.url},{server.url}"
        assert "new id" in await run_command(
            "stop", "--id", "leak", expected_code=1, VANTRA_ENDPOINTS=endpoints
        )


async def test_restore_is_confirmed_only_with_the_fleet_in_force(server, store, run_command, tmp_path):  # noqa: F811
    await start_new_epoch(store, time.time() + 3600)
    assert "confirm-restore" in await run_command("status")
    arguments = ("quarantine", "confirm-restore", "fleet.json", "--reason", "one pod for each loop")
    (tmp_path / "fleet.json").write_text(
        json.dumps(FLEET | {"loops": [*FLEET["loops"], FLEET["loops"][0] | {"id": "e"}]})
    )
    assert "vantra fleet apply" in await run_command(*arguments, expected_code=1)
    (tmp_path / "fleet.json").write_text(json.dumps(FLEET))
    assert "missing" in await run_command(*arguments)
    assert not (await server.operator.get("/v1/status"))["is_restore_unconfirmed"]


async def test_unconfirmed_restore_has_a_metric_and_an_alert(server, store):
    async def read_metric():
        return select_by_worker(await scrape_metrics(server), "vantra_restore_unconfirmed")

    assert await read_metric() == {None: 0}
    await start_new_epoch(store, time.time() + 3600)
    await wait_until(lambda: server.coordinator.quarantines.is_restore_unconfirmed)
    assert await read_metric() == {None: 1}
    assert "vantra_restore_unconfirmed" in (ROOT / "deploy/alerts.yml").read_text()
