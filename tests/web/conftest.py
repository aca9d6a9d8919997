import pytest

from tests.api.harness import PartitionableStore, serve_api
from tests.web.browser import CHROMIUM_PATH, open_browser_page
from tests.web.seeded_map import apply_loops, build_loop, build_verdict, save_sweep
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.memory import MemoryStore


@pytest.fixture(autouse=True)
def require_chromium():
    if CHROMIUM_PATH is None:
        pytest.skip("no chromium on PATH; on Debian, run `apt-get install chromium`")


@pytest.fixture
async def page():
    async with open_browser_page() as browser_page:
        yield browser_page


@pytest.fixture
async def phone_page():
    async with open_browser_page(
        viewport={"width": 375, "height": 667}, has_touch=True, is_mobile=True
    ) as browser_page:
        yield browser_page


@pytest.fixture
def store():
    return PartitionableStore(MemoryStore())


@pytest.fixture
async def empty_server(tmp_path, store):
    async with serve_api(tmp_path, store) as api_server:
        yield api_server


@pytest.fixture
async def server(empty_server):
    """A node with one finished sweep of five loops."""
    loops = [*map(build_loop, ("chiller", "fan", "rack")), build_loop("pump", owner="facilities")]
    await apply_loops(empty_server, [*loops, build_loop("remote", "feed-1")])
    verdicts = [
        build_verdict("chiller", "rack", 2.0),
        build_verdict("pump", "rack", 0.5),
        build_verdict("fan", "rack", -3.0),
        build_verdict("rack", "chiller", 0, ruled_out_lag_seconds=30.2),
        build_verdict("pump", "chiller", 0, amplitude=0.5),
    ]
    await save_sweep(empty_server, 1, verdicts, {"chiller": {"fan": UndecidedReason.STUCK_SENSOR}})
    return empty_server
