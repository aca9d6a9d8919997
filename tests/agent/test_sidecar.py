"""`vantra agent` with a real Prometheus, and with a tuner written in Bash."""

import asyncio
import json
import time

import aiohttp
import pytest
from aiohttp import web
from prometheus_client.parser import text_string_to_metric_families

from tests.agent.harness import wait_until
from tests.agent.sidecar_harness import start_prometheus, write_configuration
from vantra import Actuation, WriteRejectedError
from vantra.agent.sidecar.configuration import HttpSource, HttpTarget, Source, Target, load_configuration
from vantra.agent.sidecar.http_client import PlantError
from vantra.agent.sidecar.server import Sidecar
from vantra.agent.sidecar.sources import SourceReader
from vantra.agent.sidecar.targets import apply_actuation
from vantra.protocol.messages import Availability, CancelRound

NEUTRAL, HIGH = 8, 14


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


async def test_bash_tuner_waits_out_a_push_with_channels_from_prometheus(live):
    prometheus_url = await start_prometheus(live, live.plant_url, "metrics")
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
    assert live.writes == []


async def test_abandoned_trial_expires_and_a_veto_ends_the_push(live, call_sidecar):
    _, trial = await call_sidecar(
        "POST", "trials", {"parameters": {"concurrency": 5}, "timeout_seconds": 0.1}
    )
    await call_sidecar("PUT", "hold-parameters", {"concurrency": 11})
    await wait_until(lambda: live.service.list_messages(Availability))
    live.service.assign_round(round_id=0, hold=(time.monotonic() + 1, time.monotonic() + 100))
    await wait_until(lambda: live.writes[-1] == (11, None))
    live.service.send_message(CancelRound(0))
    await live.start_push(HIGH)
    assert live.writes[-2] == (NEUTRAL, None)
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
        ({"apply": {"command": ["set", "--value={concurency}"]}}, "unknown placeholder {concurency}"),
        ({"apply": {"command": ["set", "{concurrency:.1f}"]}}, "unknown placeholder"),
        ({"apply": {"command": ["sh", "-c", "set ${concurrency}"]}}, "unknown placeholder"),
        *(
            ({"apply": {"command": ["set", f"--value={text}"]}}, "unknown placeholder")
            for text in (
                "$concurrency",
                "{{ concurrency }}",
                "{concurrency",
                "concurrency}",
                "%(concurrency)s",
            )
        ),
        ({"apply": {"http": {"url": "http://127.0.0.1/?a={Concurrency}"}}}, "unknown placeholder"),
        ({"apply": {"http": {"url": "http://127.0.0.1/", "body": "{}"}}}, "no placeholder for"),
        ({"read_parameters": {"concurency": {"http": {"url": "http://127.0.0.1/"}}}}, "no source for"),
        ({"listen_port": 70_000}, "listen_port is 70000: must be at most 65535"),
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


@pytest.mark.parametrize("method", ["PUT", "POST", "PATCH"])
async def test_write_is_sent_once_and_may_take_effect_after_a_lost_connection(live, method):
    requests = []

    async def drop_first_connection(request):
        requests.append((request.query_string, request.content_type, await request.text()))
        if len(requests) == 1:
            request.transport.close()
        return web.Response(status=409)

    application = web.Application()
    application.router.add_route(method, "/", drop_first_connection)
    target = Target(http=HttpTarget(method, url=await live.start_server(application) + "/?n={workers}"))
    with pytest.raises(PlantError):
        await apply_actuation(target, live.directory, Actuation({"workers": 8.0, "ratio": 0.5}))
    assert requests == [("n=8", "application/json", '{"workers":8,"ratio":0.5}')]


def test_configuration_accepts_ordinary_spellings_and_literal_braces(tmp_path):
    path = tmp_path / "sidecar.yaml"
    command = """[sh, -c, 'echo ${HOME} {"a": {cap}} {{end}} %{http_code}']"""
    path.write_text(f"{{loop: 7, limits: {{cap: [.5, +2]}}, apply: {{command: {command}}}}}", "utf-8-sig")
    configuration = load_configuration(path)
    assert (configuration.loop, configuration.limits) == ("7", {"cap": (0.5, 2)})


@pytest.mark.parametrize(
    "text",
    [
        'apply: {http: {url: "http://user:SECRET@127.0.0.1:1x/?token=SECRET"}}',
        'apply: {http: {url: "http://user:SECRET/x@127.0.0.1/"}}',
        'apply: {http: "http://user:SECRET@127.0.0.1/"}',
        "apply: {http: {url:http://user:SECRET@127.0.0.1/, header: {Authorization: SECRET}}}",
        'apply: {http: {url: "http://user:SECRET@127.0.0.1/"]}',
        'endpoints: ["https://user:SECRET@127.0.0.1:1"]',
    ],
)
def test_configuration_error_omits_credentials(tmp_path, text):
    (tmp_path / "sidecar.yaml").write_text(f"loop: a\n{text}")
    with pytest.raises(ValueError) as error:
        Sidecar(tmp_path / "sidecar.yaml")
    assert "SECRET" not in str(error.value)


async def test_log_omits_credentials(live, caplog):
    async def send_error(request):
        if request.path == "/malformed":
            request.transport.write(b"not HTTP\r\n\r\n")
        return web.Response(status=404, text=f"Cannot GET {request.path_qs}")

    application = web.Application()
    application.router.add_get("/{name}", send_error)
    url = (await live.start_server(application)).replace("//", "//user:SECRET1@")
    sources = {name: Source(HttpSource(url=f"{url}/{name}?token=SECRET2")) for name in ("malformed", "echo")}
    assert await SourceReader(sources).read_values() == {"malformed": None, "echo": None}
    assert caplog.text.count("cannot read") == 2
    assert "SECRET" not in caplog.text


async def test_only_the_health_route_needs_no_key(live):
    async with Sidecar(write_configuration(live)).serve_api() as url, aiohttp.ClientSession(url) as session:
        for path, expected in (("/healthz", 200), ("/v1/status", 401)):
            async with session.get(path) as response:
                assert response.status == expected


async def test_metrics_show_a_push_without_a_key(live):
    async with Sidecar(write_configuration(live)).serve_api() as url, aiohttp.ClientSession(url) as session:

        async def scrape_metrics():
            async with session.get("/metrics") as response:
                families = text_string_to_metric_families(await response.text())
            return {x.name.removeprefix("vantra_sidecar_"): x.value for f in families for x in f.samples}

        assert (await scrape_metrics())["pulses_total"] == 0
        await live.start_push(HIGH, seconds=4)
        values = await scrape_metrics()
        assert [values[x] for x in ("connected", "held", "pushing", "pulses_total")] == [1, 1, 1, 1]
        assert values["pulse_timestamp_seconds"] == pytest.approx(time.time(), abs=60)
        async with asyncio.timeout(60):
            while (await scrape_metrics())["pushing"]:
                await asyncio.sleep(0.1)
        assert (await scrape_metrics())["write_errors_total"] == 0
