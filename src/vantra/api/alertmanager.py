"""Sends the leader's alerts to each Alertmanager, through version 2 of its API."""

import asyncio
import base64
import functools
import logging
import math
import ssl
import time
import zlib
from datetime import UTC, datetime
from typing import NamedTuple
from urllib.parse import unquote_to_bytes, urlencode, urlsplit

import aiohttp
import msgspec

from vantra.api.settings import AlertmanagerSettings
from vantra.coordinator.alerts.rules import ALERT_LIFETIME_SECONDS
from vantra.coordinator.alerts.tracker import AlertTracker
from vantra.coordinator.node import Coordinator
from vantra.documents.errors import redact_urls
from vantra.store.alerts import Alert, AlertKind

logger = logging.getLogger(__name__)

POLL_SECONDS = 2.0
RESEND_SECONDS = 300.0  # Alertmanager keeps its alerts only in memory.
REQUEST_TIMEOUT_SECONDS = 10.0
ALERTS_PER_REQUEST = 200
# Alertmanager ignores a resolution that is in the future by its own clock.
CLOCK_MARGIN_SECONDS = 60.0

_NAMES = {
    AlertKind.COUPLING: "VantraHarmfulCoupling",
    AlertKind.GROWTH: "VantraHarmfulCouplingGrew",
    AlertKind.DRIFT: "VantraSenderDrifted",
}


def format_alert(alert: Alert, web_url: str, cluster_id: str, now: float) -> dict[str, object]:
    identity = alert.identity
    labels = msgspec.structs.asdict(identity)
    labels.update(alertname=_NAMES[labels.pop("kind")], severity="warning", cluster_id=cluster_id)
    query = urlencode({"sender": identity.sender, "receiver": identity.receiver})
    link = f"{web_url.rstrip('/')}/#/pair?{query}"
    end = (
        now + ALERT_LIFETIME_SECONDS
        if alert.resolved_at is None
        else alert.resolved_at - CLOCK_MARGIN_SECONDS
    )
    return {
        "labels": {name: str(value) for name, value in labels.items() if value},
        "annotations": {
            "summary": _summarize_alert(alert),
            "size": _format_size(alert.size, alert.unit),
            "link": link,
        },
        "startsAt": datetime.fromtimestamp(min(alert.started_at, end), UTC),
        "endsAt": datetime.fromtimestamp(end, UTC),
        "generatorURL": link,
    }


def _summarize_alert(alert: Alert) -> str:
    identity, size = alert.identity, _format_size(alert.size, alert.unit)
    sender, receiver = (
        f"{loop_id} ({owner})" if owner else loop_id
        for loop_id, owner in (
            (identity.sender, identity.sender_owner),
            (identity.receiver, identity.receiver_owner),
        )
    )
    target = f"{identity.channel} of {receiver}"
    if identity.moment == "variance":
        target = f"the standard deviation of {target}"
    if identity.kind is AlertKind.DRIFT:
        return f"{sender} now harms {target} in {alert.harmful_share:.0%} of its trials; mean harm {size}."
    summary = f"A push of {sender} changes {target} by {size}."
    if identity.kind is AlertKind.GROWTH:
        summary += f" It was {_format_size(alert.previous_size, alert.unit)}."
    return summary


def _format_size(size: float, unit: str) -> str:
    return f"{size:+.4g} {unit}".rstrip()


class _Destination(NamedTuple):
    url: str  # Without credentials.
    headers: dict[str, str]

    @property
    def key(self) -> int:
        return zlib.crc32(self.url.encode())


def _parse_destination(url: str) -> _Destination:
    """Credentials are sent as the URL's bytes. aiohttp would use Latin-1, but Alertmanager expects UTF-8."""
    parts, headers = urlsplit(url), {"Content-Type": "application/json"}
    if parts.username is not None:
        credentials = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
        headers["Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    return _Destination(parts._replace(netloc=parts.netloc.rpartition("@")[2]).geturl().rstrip("/"), headers)


class AlertPublisher:
    def __init__(self, coordinator: Coordinator, settings: AlertmanagerSettings, cluster_id: str) -> None:
        self._coordinator = coordinator
        self._settings = settings
        self._cluster_id = cluster_id

    @functools.cached_property
    def _ssl_context(self) -> ssl.SSLContext:
        """Created on first use, so that an unreadable `ca_file` fails only the delivery."""
        return ssl.create_default_context(cafile=self._settings.ca_file)

    async def run(self) -> None:
        coordinator = self._coordinator
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if (leadership := coordinator.election.leadership) is None:
                continue
            tracker = AlertTracker(coordinator.store, coordinator.snapshots, leadership.fence, time.time)
            async with (
                aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS)) as session,
                asyncio.TaskGroup() as group,
            ):
                tasks = [group.create_task(tracker.run())]
                tasks += (
                    group.create_task(self._deliver_alerts(session, x, tracker)) for x in self._settings.urls
                )
                while coordinator.election.leadership == leadership:
                    await asyncio.sleep(POLL_SECONDS)
                for task in tasks:
                    task.cancel()

    async def _deliver_alerts(self, session: aiohttp.ClientSession, url: str, tracker: AlertTracker) -> None:
        """Send what has changed, and the firing alerts again after a failure or `RESEND_SECONDS`."""
        delivered, resend_time, last_failure = tracker.alerts, -math.inf, ""
        while True:
            if time.monotonic() >= resend_time:
                delivered, resend_time = {}, time.monotonic() + RESEND_SECONDS
            groups = tracker.alerts.copy()
            try:
                destination = _parse_destination(url)
                alerts = [
                    alert
                    for pair, group in groups.items()
                    if group is not delivered.get(pair)
                    for alert in group
                    if tracker.is_delivery_due(alert, destination.key)
                ]
                for start in range(0, len(alerts), ALERTS_PER_REQUEST):
                    batch = alerts[start : start + ALERTS_PER_REQUEST]
                    await self._post_alerts(session, destination, batch)
                    tracker.record_delivery(batch, destination.key)
                delivered, last_failure = groups, ""
            except Exception as error:  # No failure of a delivery may end the worker.
                self._coordinator.statistics.counters["alert_delivery_failures"] += 1
                failure = redact_urls(
                    f"{url} did not accept the alerts: {str(error) or type(error).__name__}"
                )
                if failure != last_failure:
                    logger.warning("Alertmanager at %s", failure)
                resend_time, last_failure = -math.inf, failure
            await asyncio.sleep(POLL_SECONDS)

    async def _post_alerts(
        self, session: aiohttp.ClientSession, destination: _Destination, alerts: list[Alert]
    ) -> None:
        body = [format_alert(x, self._settings.web_url, self._cluster_id, time.time()) for x in alerts]
        async with session.post(
            f"{destination.url}/api/v2/alerts",
            data=msgspec.json.encode(body),
            headers=destination.headers,
            allow_redirects=False,
            ssl=self._ssl_context,
        ) as response:
            if response.status // 100 != 2:
                raise aiohttp.ClientError(f"status {response.status}, {await response.content.read(200)!r}")
        self._coordinator.statistics.counters["alerts_delivered"] += len(alerts)
