"""What the sidecar sends to its plant."""

import asyncio
import base64

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from vantra import Actuation, WriteRejectedError
from vantra.agent.sidecar.configuration import HttpSource, HttpTarget, Target
from vantra.agent.sidecar.http_client import PlantError, fetch_body
from vantra.agent.sidecar.targets import apply_actuation


@pytest.fixture
async def plant():
    """It records each request, and repeats the credentials in the error page of `/error`."""

    async def handle_request(request):
        server.requests.append(request)
        await asyncio.sleep(float(request.query.get("delay", 0)))
        if request.path == "/error":
            return web.Response(status=500, text=f"denied: {request.headers['Authorization']}")
        return web.Response(text="1")

    async with RawTestServer(handle_request) as server:
        server.requests = []
        yield server


@pytest.mark.parametrize(("encoded", "expected"), [("gr%C3%BCn", "grün"), ("5%E2%82%AC%40", "5€@")])
async def test_password_is_sent_as_utf8_and_never_reported(plant, tmp_path, encoded, expected):
    url = f"http://user:{encoded}@127.0.0.1:{plant.port}"
    header = base64.b64encode(f"user:{expected}".encode()).decode()
    assert await fetch_body(HttpSource(url=url)) == b"1"
    await apply_actuation(Target(HttpTarget(url=url)), tmp_path, Actuation({"fan": 1}))
    assert [x.headers["Authorization"] for x in plant.requests] == [f"Basic {header}"] * 2
    with pytest.raises(PlantError, match=r"denied: Basic \*\*\*"):
        await fetch_body(HttpSource(url=f"{url}/error"))


async def test_only_the_configured_timeout_applies(plant, monkeypatch):
    monkeypatch.setattr(aiohttp.client, "DEFAULT_TIMEOUT", aiohttp.ClientTimeout(0.01))
    source = HttpSource(url=f"http://127.0.0.1:{plant.port}/?delay=0.2", timeout_seconds=600)
    assert await fetch_body(source) == b"1"


@pytest.mark.parametrize("location", ["url", "body", "command"])
async def test_write_without_a_value_for_a_placeholder_is_rejected(plant, tmp_path, location):
    url, template = f"http://127.0.0.1:{plant.port}/", "setpoint={setpoint}&fan={fan}"
    target = {
        "url": Target(HttpTarget(url=f"{url}?{template}")),
        "body": Target(HttpTarget(url=url, body=template)),
        "command": Target(command=("touch", template)),
    }[location]
    with pytest.raises(WriteRejectedError, match=r"\{fan\}"):
        await apply_actuation(target, tmp_path, Actuation({"setpoint": 1}))
    assert (plant.requests, list(tmp_path.glob("setpoint*"))) == ([], [])
