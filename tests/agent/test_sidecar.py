"""`vantra agent` with a real Prometheus, and with a tuner written in Bash."""

import asyncio
import json
import os
import shutil

import aiohttp
import pytest
import yaml
from aiohttp import web
from aiohttp.test_utils import unused_port

from tests.agent.harness import EXAMPLE_DIRECTORY, wait_until
from vantra import Actuation, WriteRejectedError
from vantra.agent.sidecar.configuration import HttpTarget, PrometheusSource, Source, Target
from vantra.agent.sidecar.http_client import PlantError
from vantra.agent.sidecar.server import Sidecar
from vantra.agent.sidecar.sources import SourceReader
from vantra.agent.sidecar.targets import apply_actuation

NEUTRAL, HIGH = 8, 14


def write_configuration(live, **changes):
    text = (EXAMPLE_DIRECTORY / "sidecar.yaml").read_text().replace("http://127.0.0.1:7470", live.plant_url)
    path = live.directory / "sidecar.yaml"
    path.write_text(yaml.safe_dump(yaml.safe_load(text) | {"listen_port": 0} | changes))
    return path


async def query_prometheus(url, query, **options):
    reader = SourceReader({"value": Source(prometheus=PrometheusSource(query, url=url, **options))})
    return (await reader.read_values())["value"]


@pytest.fixture
async def prometheus_url(live):
    binary = os.environ.get("VANTRA_PROMETHEUS") or shutil.which("prometheus")
    assert binary, "install prometheus or set VANTRA_PROMETHEUS; `make test` does this"
    job = {
        "job_name": "plant",
        "scrape_interval": "500ms",
        "static_configs": [{"targets": [live.plant_url.removeprefix("http://")]}],
    }
    path = live.directory / "prometheus.yaml"
    path.write_text(json.dumps({"scrape_configs": [job]}))
    address = f"127.0.0.1:{unused_port()}"
    await live.start_process(
        binary,
        f"--config.file={path}",
        f"--storage.tsdb.path={live.directory / 'tsdb'}",
        f"--web.listen-address={address}",
        "--log.level=warn",
    )
    async with asyncio.timeout(90):
        while await query_prometheus(f"http://{address}", "throughput") is None:
            await asyncio.sleep(0.2)
    return f"http://{address}"


@pytest.fixture
async def call_sidecar(live):
    sidecar = Sidecar(write_configuration(live))
    async with sidecar.serve_api() as url, aiohttp.ClientSession(url) as session:

        async def send_request(method, path, body=None, key=None):
            headers = {"Authorization": f"Bearer {key or sidecar.api_key_path.read_text()}"}
            async with session.request(method, f"/v1/{path}", json=body, headers=headers) as response:
                return response.status, await response.json()

        assert sidecar.api_key_path.stat().st_mode & 0o077 == 0
        yield send_request


async def test_bash_tuner_waits_out_a_push_with_channels_from_prometheus(live, prometheus_url):
    assert await query_prometheus(prometheus_url, "throughput offset 100ms", max_age_seconds=0.05) is None
    assert await query_prometheus(prometheus_url, 'throughput or label_replace(up, "a", "b", "", "")') is None
    assert await query_prometheus(prometheus_url, "throughput{") is None
    assert await query_prometheus(prometheus_url, "count(throughput) # comment") == 1
    channels = {"throughput": {"prometheus": {"url": prometheus_url, "query": 'throughput{loop="batch-2"}'}}}
    sidecar = await live.start_command(write_configuration(live, channels=channels))
    words = (await sidecar.stdout.readline()).decode().split()
    tuner = await live.start_process("bash", "tuner.sh", words[-1], words[4])
    assert json.loads(await tuner.stdout.readline()).keys() == {"concurrency", "throughput"}
    await live.start_push(HIGH, seconds=4)
    push_index, observation_count = len(live.writes) - 1, len(live.service.list_observations())
    await wait_until(lambda: len(live.service.list_observations()) > observation_count)
    await wait_until(lambda: len(live.writes) > push_index + 3)
    before, *held, restored = live.writes[push_index - 2 : push_index + 3]
    assert held == [(NEUTRAL, None), (HIGH, str(len(live.service.tokens))), (NEUTRAL, None)]
    assert restored in (before, (NEUTRAL, None))
    assert before in live.writes[push_index + 2 :]
    readings = live.service.list_observations()[-1].readings["throughput"]
    assert any(reading == pytest.approx(HIGH * (24 - HIGH), abs=5) for reading in readings)
    sidecar.terminate()
    assert await sidecar.wait() == 0


async def test_api_refuses_bad_requests_without_a_write(live, call_sidecar):
    await wait_until(lambda: live.writes)
    assert (await call_sidecar("POST", "trials", {"parameters": {"concurrency": 5}}, key="wrong"))[0] == 401
    for body, message in [
        ({"parameters": {"concurrency": 99}}, "concurrency=99"),
        ({"parameters": {"fan": 1}}, "'fan'"),
        ({"parameters": {"concurrency": "5"}}, "Expected `float`"),
        ({"parameter": {}}, "unknown field `parameter`"),
    ]:
        status, response = await call_sidecar("POST", "trials", body)
        assert status == 400
        assert message in response["error"]
    assert live.writes == [(NEUTRAL, None)]


async def test_abandoned_trial_expires_and_a_veto_ends_the_push(live, call_sidecar):
    _, trial = await call_sidecar(
        "POST", "trials", {"parameters": {"concurrency": 5}, "timeout_seconds": 0.1}
    )
    await call_sidecar("PUT", "hold-parameters", {"concurrency": 11})
    await live.start_push(HIGH)
    assert live.writes[-2] == (11, None)
    assert (await call_sidecar("POST", f"trials/{trial['id']}/end"))[0] == 404
    assert (await call_sidecar("POST", "trials", {"max_wait_seconds": 0}))[0] == 409
    _, status = await call_sidecar("PUT", "participation", {"can_participate": False})
    assert status["can_participate"] is False
    assert (await call_sidecar("POST", "trials"))[0] == 201
    assert live.get_value() == 5


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"listen_host": "0.0.0.0"}, "loopback address, got '0.0.0.0'"),
        ({"limits": {}}, "requires `limits`"),
        ({"channel": {}}, "unknown field 'channel'"),
        ({"channels": {"throughput": {}}}, "exactly one of `http` and `prometheus`"),
    ],
)
async def test_invalid_configuration_is_refused(live, changes, message):
    with pytest.raises(ValueError, match=message):
        Sidecar(write_configuration(live, **changes))


async def test_command_gets_values_and_token(tmp_path):
    target = Target(command=("sh", "-c", '{ cat; echo "$0 $VANTRA_TOKEN"; } > output', "--cap={cap}"))
    await apply_actuation(target, tmp_path, Actuation({"cap": 200.0}, token=7, deadline_seconds=30))
    assert (tmp_path / "output").read_text() == '{"cap":200}\n--cap=200 7\n'


@pytest.mark.parametrize(
    ("target", "error_type"),
    [
        (Target(command=("sh", "-c", "exit 65")), WriteRejectedError),
        (Target(command=("./missing",)), WriteRejectedError),
        (Target(command=("false",)), PlantError),
        (Target(command=("sleep", "600"), timeout_seconds=0.2), PlantError),
    ],
)
async def test_failed_command_is_rejected_only_if_it_certainly_had_no_effect(tmp_path, target, error_type):
    with pytest.raises(error_type):
        await apply_actuation(target, tmp_path, Actuation({"cap": 200.0}))


@pytest.mark.parametrize(
    ("status", "error_type"), [(409, WriteRejectedError), (504, PlantError), (202, PlantError)]
)
async def test_failed_request_is_rejected_only_if_it_certainly_had_no_effect(live, status, error_type):
    async def send_status(request):
        return web.Response(status=status)

    application = web.Application()
    application.router.add_post("/", send_status)
    target = Target(http=HttpTarget(url=await live.start_server(application)))
    with pytest.raises(error_type, match=str(status)):
        await apply_actuation(target, live.directory, Actuation({"cap": 200.0}))
