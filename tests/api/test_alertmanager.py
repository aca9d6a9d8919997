"""Alerts reach a real Alertmanager and its webhook."""

import asyncio
import base64
import json
import shutil
import time
from collections import Counter
from contextlib import AsyncExitStack
from datetime import UTC, datetime
from functools import partial
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from tests.api.harness import serve_api, wait_until
from tests.api.sample_map import EFFECTS, FLEET, FORMULA_CHANNEL, MARKUP_OWNER, build_verdict, save_verdicts
from vantra.api import alertmanager as delivery
from vantra.api.settings import AlertmanagerSettings
from vantra.cluster.process import ManagedProcess, reserve_port
from vantra.coordinator.alerts import tracker
from vantra.protocol.diagnoses import ChannelHarm, Operation, RemovedHarm
from vantra.store.alerts import Alert, AlertIdentity, AlertKind, load_alerts, save_alerts
from vantra.store.diagnoses import DiagnosisRepository
from vantra.store.interface import Compare, Put

HOUR = 3600
COUPLING, GROWTH = "VantraHarmfulCoupling", "VantraHarmfulCouplingGrew"


@pytest.fixture
async def alertmanager(tmp_path, monkeypatch, request):
    monkeypatch.setattr(delivery, "POLL_SECONDS", 0.05)
    monkeypatch.setattr(tracker, "UPDATE_INTERVAL_SECONDS", 0.05)
    notifications = {}

    async def receive_notification(request):
        for alert in (await request.json())["alerts"]:
            labels = alert["labels"]
            notifications[labels["alertname"], labels["sender"], labels["receiver"], alert["status"]] = alert
        return web.Response()

    async def wait_for_notification(*key):
        return await wait_until(lambda: notifications.get(key))

    with reserve_port() as reservation:
        async with RawTestServer(receive_notification) as webhook:
            route = {"receiver": "test", "group_by": ["..."], "group_wait": "0s", "group_interval": "100ms"}
            route |= getattr(request, "param", {})
            receiver = {"name": "test", "webhook_configs": [{"url": str(webhook.make_url("/"))}]}
            (tmp_path / "alertmanager.yml").write_text(json.dumps({"route": route, "receivers": [receiver]}))
            address = f"127.0.0.1:{reservation.getsockname()[1]}"
            command = [
                shutil.which("alertmanager") or "prometheus-alertmanager",
                f"--config.file={tmp_path}/alertmanager.yml",
                f"--storage.path={tmp_path}/alertmanager",
                f"--web.listen-address={address}",
                "--cluster.listen-address=",
            ]
            process = ManagedProcess("alertmanager", command)
            process.start()
            settings = AlertmanagerSettings(
                (f"http://user:hunter2@{address}",), web_url="http://localhost:7400"
            )
            yield SimpleNamespace(
                process=process,
                url=f"http://{address}/api/v2/alerts",
                settings=settings,
                notifications=notifications,
                wait_for_notification=wait_for_notification,
            )
            process.kill()


async def test_new_grown_and_resolved_couplings_are_notified(alertmanager, tmp_path):
    async with serve_api(tmp_path, alertmanager=alertmanager.settings, cluster_id="east") as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        alert = await alertmanager.wait_for_notification(COUPLING, "a", "c", "firing")
        assert alert["labels"] == {
            "alertname": COUPLING,
            "severity": "warning",
            "cluster_id": "east",
            "sender": "a",
            "receiver": "c",
            "sender_owner": "facilities",
            "receiver_owner": MARKUP_OWNER,
            "channel": FORMULA_CHANNEL,
            "moment": "mean",
        }
        assert alert["annotations"]["size"] == "+1 °C"
        assert alert["generatorURL"] == "http://localhost:7400/#/pair?sender=a&receiver=c"
        await alertmanager.wait_for_notification(COUPLING, "a", "b", "firing")

        await save_verdicts(server, {("a", "b"): 3.0})
        alert = await alertmanager.wait_for_notification(GROWTH, "a", "b", "firing")
        assert alert["annotations"]["summary"] == (
            "A push of a (facilities) changes temperature of b (facilities) by +3 °C. It was +2 °C."
        )
        await alertmanager.wait_for_notification(COUPLING, "a", "c", "resolved")
    assert len(alertmanager.notifications) == 4  # The helpful coupling has none.


async def test_drift_and_its_end_are_notified(alertmanager, store, tmp_path):
    harm = ChannelHarm("a", "b", "temperature", "mean", "°C", 0.2, 0.6, 0.4, 1.0, 0.0, 1.0)
    operation = Operation("a", 1, 1.0, 100.0, {}, (harm,))
    async with serve_api(tmp_path, store, alertmanager=alertmanager.settings) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await DiagnosisRepository(store).save_operation(operation, [harm], [])
        alert = await alertmanager.wait_for_notification("VantraSenderDrifted", "a", "b", "firing")
        assert "in 40% of its trials; mean harm +0.6 °C" in alert["annotations"]["summary"]
        await DiagnosisRepository(store).save_operation(operation, [], [])
        await alertmanager.wait_for_notification("VantraSenderDrifted", "a", "b", "resolved")


async def test_failover_and_outage_lose_no_alert(alertmanager, store, tmp_path, caplog):
    async with serve_api(tmp_path / "0", store, alertmanager=alertmanager.settings) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        for receiver in "bc":
            await alertmanager.wait_for_notification(COUPLING, "a", receiver, "firing")

    # The second leader records a growth and a resolution, and fails before it can deliver them.
    with reserve_port() as closed_port:
        unreachable = AlertmanagerSettings((f"http://user:hunter2@127.0.0.1:{closed_port.getsockname()[1]}",))
        async with serve_api(tmp_path / "1", store, node_name="1", alertmanager=unreachable) as server:
            previous = await store.get("alert/c/a")
            await save_verdicts(server, {("a", "b"): 3.0})

            async def has_undelivered_change():
                counters = server.coordinator.statistics.counters
                return counters["alert_delivery_failures"] and await store.get("alert/c/a") != previous

            await wait_until(has_undelivered_change)
    await save_verdicts(server, {("a", "b"): 3.0, ("b", "a"): 1.0})  # While there is no leader.

    async with serve_api(tmp_path / "2", store, node_name="2", alertmanager=alertmanager.settings):
        await alertmanager.wait_for_notification(GROWTH, "a", "b", "firing")
        await alertmanager.wait_for_notification(COUPLING, "a", "c", "resolved")
        await alertmanager.wait_for_notification(COUPLING, "b", "a", "firing")
    assert len(alertmanager.notifications) == 5
    assert "Alertmanager" in caplog.text and "hunter2" not in caplog.text


async def test_restarted_alertmanager_gets_the_alerts_again(alertmanager, tmp_path, monkeypatch):
    monkeypatch.setattr(delivery, "RESEND_SECONDS", 0.5)
    async with serve_api(tmp_path, alertmanager=alertmanager.settings) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        await alertmanager.wait_for_notification(COUPLING, "a", "b", "firing")
        alertmanager.process.kill()
        alertmanager.notifications.clear()
        alertmanager.process.start()
        await alertmanager.wait_for_notification(COUPLING, "a", "b", "firing")


@pytest.mark.parametrize("alertmanager", [{"group_interval": "1h"}], indirect=True)
@pytest.mark.parametrize("has_failover", [False, True])
async def test_restart_of_alertmanager_loses_no_resolution(alertmanager, store, tmp_path, has_failover):
    async def is_delivery_saved():
        return any(alert.notified_destinations for alert in (await load_alerts(store))["a", "c"])

    async with AsyncExitStack() as leader:
        start_leader = partial(serve_api, store=store, alertmanager=alertmanager.settings)
        server = await leader.enter_async_context(start_leader(tmp_path / "0"))
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        await alertmanager.wait_for_notification(COUPLING, "a", "c", "firing")
        await save_verdicts(server, {("a", "b"): EFFECTS["a", "b"]})
        await wait_until(is_delivery_saved)
        if has_failover:
            await leader.aclose()
        await alertmanager.process.stop()
        assert (COUPLING, "a", "c", "resolved") not in alertmanager.notifications
        alertmanager.process.start()
        if has_failover:
            server = await leader.enter_async_context(start_leader(tmp_path / "1", node_name="1"))
        await alertmanager.wait_for_notification(COUPLING, "a", "c", "resolved")
        await asyncio.sleep(1)
        counters = server.coordinator.statistics.counters
        delivered_count = counters["alerts_delivered"]
        await asyncio.sleep(1)
        assert counters["alerts_delivered"] == delivered_count


@pytest.fixture
async def recorder(monkeypatch):
    """An endpoint that records each posted alert, and answers with status 202."""
    monkeypatch.setattr(delivery, "POLL_SECONDS", 0.05)
    monkeypatch.setattr(delivery, "RESEND_SECONDS", 0.1)
    monkeypatch.setattr(tracker, "UPDATE_INTERVAL_SECONDS", 0.05)
    posts, credentials = Counter(), set()

    async def record_alerts(request):
        if request.method != "POST":
            return web.Response(status=405)
        credentials.add(base64.b64decode(request.headers["Authorization"].split()[1]).decode())
        for alert in await request.json():
            is_resolved = datetime.fromisoformat(alert["endsAt"]) < datetime.now(UTC)
            posts[alert["labels"]["receiver"], "resolved" if is_resolved else "firing"] += 1
        return web.Response(status=202)

    async def wait_for_repetitions(receiver):
        expected_count = posts[receiver, "firing"] + 3
        await wait_until(lambda: posts[receiver, "firing"] >= expected_count)

    async with RawTestServer(record_alerts) as endpoint:
        yield SimpleNamespace(
            settings=AlertmanagerSettings((f"http://user:cost%E2%82%AC%405@127.0.0.1:{endpoint.port}",)),
            posts=posts,
            credentials=credentials,
            wait_for_repetitions=wait_for_repetitions,
        )


async def test_resolution_is_sent_once_also_across_a_failover(recorder, store, tmp_path):
    async with serve_api(tmp_path / "0", store, alertmanager=recorder.settings) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        await recorder.wait_for_repetitions("c")
        await save_verdicts(server, {("a", "b"): EFFECTS["a", "b"]})

        async def is_delivery_saved():
            return any(alert.notified_destinations for alert in (await load_alerts(store))["a", "c"])

        await wait_until(is_delivery_saved)
        await recorder.wait_for_repetitions("b")
        assert server.coordinator.statistics.counters["alert_delivery_failures"] == 0
    async with serve_api(tmp_path / "1", store, node_name="1", alertmanager=recorder.settings):
        await recorder.wait_for_repetitions("b")
    assert recorder.posts["c", "resolved"] == 1
    assert recorder.credentials == {"user:cost€@5"}


async def test_alert_resolves_while_a_limit_has_removed_the_harm(recorder, store, tmp_path):
    repository, operation = DiagnosisRepository(store), Operation("a", 1, 1.0, 100.0, {}, ())
    async with serve_api(tmp_path, store, alertmanager=recorder.settings) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        await recorder.wait_for_repetitions("b")
        [state] = await server.coordinator.receivers.load_map_states(["b"])
        verdict = replace(state.verdicts[0], decided_at=server.coordinator.service_clock.get_time())
        await repository.save_operation(operation, [], [], [RemovedHarm(verdict, "temperature", "mean")])
        await wait_until(lambda: recorder.posts["b", "resolved"])
        await repository.save_operation(operation, [], [], [])
        await recorder.wait_for_repetitions("b")
    assert recorder.posts["c", "resolved"] == 0


async def test_unreadable_ca_file_fails_only_the_delivery(recorder, tmp_path):
    settings = replace(recorder.settings, ca_file=str(tmp_path / "missing.pem"))
    async with serve_api(tmp_path, alertmanager=settings) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        await wait_until(lambda: server.coordinator.statistics.counters["alert_delivery_failures"] > 1)
        assert (await server.operator.get("/v1/couplings"))["total_count"] == len(EFFECTS)


async def test_alert_that_a_late_post_fires_again_is_resolved_again(alertmanager, tmp_path, monkeypatch):
    monkeypatch.setattr(delivery, "RESEND_SECONDS", 0.5)
    async with (
        serve_api(tmp_path, alertmanager=alertmanager.settings, cluster_id="east") as server,
        aiohttp.ClientSession(raise_for_status=True) as session,
    ):
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        labels = (await alertmanager.wait_for_notification(COUPLING, "a", "c", "firing"))["labels"]
        await save_verdicts(server, {("a", "b"): EFFECTS["a", "b"]})
        await alertmanager.wait_for_notification(COUPLING, "a", "c", "resolved")
        late_alerts = [
            {"labels": labels | {"cluster_id": x}, "endsAt": "2100-01-01T00:00:00Z"} for x in ("east", "west")
        ]
        await session.post(alertmanager.url, json=late_alerts)

        async def has_expected_alerts():
            alerts = await (await session.get(alertmanager.url)).json()
            firing = {(x["labels"]["cluster_id"], x["labels"]["receiver"]) for x in alerts}
            return firing == {("east", "b"), ("west", "c")}

        await wait_until(has_expected_alerts)


async def test_leader_that_has_not_noticed_its_successor_posts_nothing(recorder, store, tmp_path):
    async with serve_api(tmp_path, store) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        fence = Compare("test/leader", await store.commit([], [Put("test/leader", b"first")]))
        coordinator = SimpleNamespace(**vars(server.coordinator))
        coordinator.election = SimpleNamespace(leadership=SimpleNamespace(fence=fence))
        task = asyncio.create_task(delivery.AlertPublisher(coordinator, recorder.settings, "").run())
        try:
            await recorder.wait_for_repetitions("b")
            await store.commit([], [Put("test/leader", b"second")])
            post_count = recorder.posts["b", "firing"]
            await asyncio.sleep(20 * delivery.RESEND_SECONDS)
            assert recorder.posts["b", "firing"] <= post_count + 1  # One may have been in flight.
        finally:
            task.cancel()


async def test_delivery_of_a_resolution_is_saved_at_once(recorder, store, tmp_path, monkeypatch):
    monkeypatch.setattr(tracker, "UPDATE_INTERVAL_SECONDS", 3600.0)
    identity = AlertIdentity(AlertKind.COUPLING, "a", "b", "", "", "temperature", "mean")
    alert = Alert(identity, "", 1.0, time.time() - 600, resolved_at=time.time())
    await save_alerts(store, {("a", "b"): (alert,)}, Compare("test/absent", 0))
    async with serve_api(tmp_path, store, alertmanager=recorder.settings):

        async def is_delivery_saved():
            return (await load_alerts(store))["a", "b"][0].notified_destinations

        await wait_until(is_delivery_saved)
    assert recorder.posts == {("b", "resolved"): 1}


async def test_coupling_that_appears_and_resolves_within_an_outage_is_announced(
    alertmanager, store, tmp_path, monkeypatch
):
    monkeypatch.setattr(delivery, "ANNOUNCEMENT_SECONDS", 3.0)
    alertmanager.process.kill()

    async def list_ends():
        return [x.resolved_at for x in (await load_alerts(store)).get(("a", "c"), ())]

    async def is_resolved():
        return any(await list_ends())

    async with serve_api(tmp_path, store, alertmanager=alertmanager.settings) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        await wait_until(list_ends)
        await save_verdicts(server, {("a", "b"): EFFECTS["a", "b"]})
        await wait_until(is_resolved)
        alertmanager.process.start()
        alert = await alertmanager.wait_for_notification(COUPLING, "a", "c", "firing")
        assert alert["annotations"]["summary"].endswith("It ended before it could be delivered.")
        await alertmanager.wait_for_notification(COUPLING, "a", "c", "resolved")


async def test_alert_whose_delivery_was_not_saved_resolves_at_once(alertmanager, store, tmp_path):
    async with serve_api(tmp_path / "0", store, alertmanager=alertmanager.settings) as server:
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, EFFECTS)
        await alertmanager.wait_for_notification(COUPLING, "a", "c", "firing")
    alerts = tuple(replace(x, announced_destinations=()) for x in (await load_alerts(store))["a", "c"])
    await save_verdicts(server, {("a", "b"): EFFECTS["a", "b"]})
    alerts = tuple(replace(x, resolved_at=time.time()) for x in alerts)
    await save_alerts(store, {("a", "c"): alerts}, Compare("test/absent", 0))
    async with serve_api(tmp_path / "1", store, node_name="1", alertmanager=alertmanager.settings):
        await alertmanager.wait_for_notification(COUPLING, "a", "c", "resolved")


async def test_alert_whose_buffered_post_is_handled_after_the_query_is_not_announced(monkeypatch):
    """A resumed Alertmanager handles a post that timed out at the same time as the next query."""
    monkeypatch.setattr(delivery, "POLL_SECONDS", 0.01)
    identity = AlertIdentity(AlertKind.COUPLING, "a", "b", "", "", "temperature", "mean")
    alert, delivered = Alert(identity, "", 1.0, 1.0, resolved_at=2.0), []
    publisher = delivery.AlertPublisher(None, AlertmanagerSettings(()), "east")
    replies = iter([[], [{"labels": delivery._format_labels(alert, "east")}]])

    async def send_request(*_, **__):
        return json.dumps(next(replies)).encode()

    monkeypatch.setattr(publisher, "_send_request", send_request)
    state = SimpleNamespace(is_announced=lambda *_: False, record_delivery=lambda x, _: delivered.extend(x))
    await publisher._record_unsaved_deliveries(None, delivery._parse_destination("http://a"), state, [alert])
    assert delivered == [replace(alert, resolved_at=None)]


async def test_alert_that_the_store_lacks_ends_with_a_later_clearance(alertmanager, tmp_path, monkeypatch):
    """A restore loses the records of the alerts that began after its backup."""
    monkeypatch.setattr(delivery, "RESEND_SECONDS", 0.5)
    async with (
        serve_api(tmp_path, alertmanager=alertmanager.settings, cluster_id="east") as server,
        aiohttp.ClientSession(raise_for_status=True) as session,
    ):
        await server.operator.put("/v1/fleet", FLEET)
        await save_verdicts(server, {("a", "b"): 2.0})
        labels = (await alertmanager.wait_for_notification(COUPLING, "a", "b", "firing"))["labels"]
        decided_at = build_verdict("b", "a", "", 0.0, 1).decided_at
        lost = labels | {"sender": "b", "receiver": "a"}
        cases = {
            "cleared": (lost, -HOUR),
            "older clearance": (lost, HOUR),
            "other cluster": (lost | {"cluster_id": "west"}, -HOUR),
            "unmeasured channel": (lost | {"channel": "absent"}, -HOUR),
            "unknown loop": (lost | {"receiver": "absent"}, -HOUR),
            "coupled": (labels, -HOUR),
        }
        alerts = [
            {
                "labels": case_labels | {"sender_owner": name},
                "startsAt": datetime.fromtimestamp(decided_at + offset, UTC).isoformat(),
                "endsAt": "2100-01-01T00:00:00Z",
            }
            for name, (case_labels, offset) in cases.items()
        ]
        await session.post(alertmanager.url, json=alerts)

        async def list_firing_cases():
            return {x["labels"]["sender_owner"] for x in await (await session.get(alertmanager.url)).json()}

        async def is_resolved():
            return "cleared" not in await list_firing_cases()

        await wait_until(is_resolved)
        assert await list_firing_cases() == cases.keys() - {"cleared"} | {labels["sender_owner"]}
