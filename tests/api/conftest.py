import aiohttp
import pytest

from tests.api.harness import PartitionableStore, create_headers, serve_api
from tests.api.sample_map import EFFECTS, FLEET, save_verdicts
from vantra.api.credentials import Role
from vantra.store.memory import MemoryStore


@pytest.fixture(autouse=True)
def clear_connection_variables(monkeypatch):
    """Keep the tests away from a cluster that the developer's shell is configured for."""
    for name in ("ENDPOINTS", "CREDENTIAL", "CREDENTIAL_FILE", "CA_FILE"):
        monkeypatch.delenv(f"VANTRA_{name}", raising=False)


@pytest.fixture
def store():
    return MemoryStore()


@pytest.fixture
async def empty_server(tmp_path, store):
    """A worker without a fleet. Its `services.store` can be partitioned."""
    async with serve_api(tmp_path / "node-0", PartitionableStore(store)) as server:
        yield server


@pytest.fixture
async def server(empty_server):
    """A worker with the sample map."""
    await empty_server.operator.put("/v1/fleet", FLEET)
    await save_verdicts(empty_server, EFFECTS)
    return empty_server


@pytest.fixture
async def http(server):
    """A plain HTTP session with an operator credential."""
    async with aiohttp.ClientSession(server.url, headers=create_headers(Role.OPERATOR)) as session:
        yield session
