"""A node with an empty disk accepts emergency stops before it can reach the store."""

from tests.api.harness import wait_until
from vantra.api.client import ApiClient
from vantra.api.credentials import Role, issue_credential
from vantra.api.errors import ApiError


async def test_node_with_an_empty_disk_accepts_a_stop_and_saves_it_later(cluster):
    config = cluster.configs[2]
    await cluster.kill_nodes(0, 1, 2)
    cluster.replace_disk(2)
    cluster.start_nodes(2, worker_count=1)
    await cluster.wait_for_message(2, "Listening")
    assert "The first start compiles" in cluster.read_log(2).partition("Listening")[0]
    credential = issue_credential(config.read_signing_key(), Role.OPERATOR, "operator")

    async def is_saved():
        try:
            return [stop["is_partial"] for stop in await client.get("/v1/stops")] == [False]
        except ApiError:
            return False

    async with ApiClient(config.cluster.format_api_url(config.address), credential) as client:
        assert (await client.post("/v1/stops", {"id": "leak"}))["is_partial"]
        cluster.start_nodes(0, 1)
        await wait_until(is_saved)
