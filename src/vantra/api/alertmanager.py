"""Sends the leader's alerts to each Alertmanager, through version 2 of its API.

Posts carry no order, and one that timed out or came from a former leader can be handled after a resolution.
So each post follows a check of the leadership, and resolutions are compared with Alertmanager's own state.
"""

import asyncio
import functools
import logging
import math
import ssl
import time
import zlib
from collections import defaultdict
from datetime import UTC, datetime
from typing import Any, NamedTuple
from urllib.parse import urlencode

import aiohttp
import msgspec
from msgspec.structs import replace

from vantra.api.pending_resolutions import PendingResolutions, get_resolution_key
from vantra.api.settings import AlertmanagerSettings
from vantra.coordinator.alerts.rules import ALERT_LIFETIME_SECONDS
from vantra.coordinator.alerts.tracker import AlertTracker
from vantra.coordinator.node import Coordinator
from vantra.documents.errors import redact_urls
from vantra.documents.urls import split_credentials
from vantra.store.alerts import Alert, AlertKind

logger = logging.getLogger(__name__)

POLL_SECONDS = 2.0
RESEND_SECONDS = 300.0  # Alertmanager keeps its alerts only in memory.
REQUEST_TIMEOUT_SECONDS = 10.0
ALERTS_PER_REQUEST = 200
# Alertmanager ignores a resolution that is in the future by its own clock.
CLOCK_MARGIN_SECONDS = 60.0
# Alertmanager notifies only of an alert that outlasts its `group_wait`, or its `group_interval` of by default
# 5 minutes. So one that has ended before its first delivery fires for this long, and then expires.
ANNOUNCEMENT_SECONDS = 600.0

_NAMES = {
    AlertKind.COUPLING: "VantraHarmfulCoupling",
    AlertKind.GROWTH: "VantraHarmfulCouplingGrew",
    AlertKind.DRIFT: "VantraSenderDrifted",
}


_Labels = frozenset[tuple[str, str]]


class _ActiveAlert(msgspec.Struct):
    labels: dict[str, str]
    starts_at: datetime | None = msgspec.field(default=None, name="startsAt")
    ends_at: datetime | None = msgspec.field(default=None, name="endsAt")
    annotations: dict[str, str] = {}


class _Status(msgspec.Struct):
    started_at: datetime = msgspec.field(name="uptime")


class _RefusalError(aiohttp.ClientError):
    """A status below 500, which a repetition would get again."""


def _format_labels(alert: Alert, cluster_id: str) -> dict[str, str]:
    labels = msgspec.structs.asdict(alert.identity)
    labels.update(alertname=_NAMES[labels.pop("kind")], severity="warning", cluster_id=cluster_id)
    return {name: str(value) for name, value in labels.items() if value}


def format_alert(
    alert: Alert, web_url: str, cluster_id: str, now: float, is_announced: bool = True
) -> dict[str, object]:
    identity = alert.identity
    query = urlencode({"sender": identity.sender, "receiver": identity.receiver})
    link = f"{web_url.rstrip('/')}/#/pair?{query}"
    summary = _summarize_alert(alert)
    if alert.resolved_at is None:
        end = now + ALERT_LIFETIME_SECONDS
    elif is_announced:
        end = alert.resolved_at - CLOCK_MARGIN_SECONDS
    else:
        end, summary = now + ANNOUNCEMENT_SECONDS, f"{summary} It ended before it could be delivered."
    return {
        "labels": _format_labels(alert, cluster_id),
        "annotations": {
            "summary": summary,
            "size": _format_size(alert.size, alert),
            "link": link,
        },
        "startsAt": datetime.fromtimestamp(min(alert.started_at, end), UTC),
        "endsAt": datetime.fromtimestamp(end, UTC),
        "generatorURL": link,
    }


def _summarize_alert(alert: Alert) -> str:
    identity, size = alert.identity, _format_size(alert.size, alert)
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
        summary += f" It was {_format_size(alert.previous_size, alert)}."
    return summary


def _format_size(size: float, alert: Alert) -> str:
    if alert.horizon_seconds:
        return f"{size * 3600 / alert.horizon_seconds:+.4g} {alert.unit}".rstrip() + " per hour"
    return f"{size:+.4g} {alert.unit}".rstrip()


class _Destination(NamedTuple):
    url: str  # Without credentials.
    headers: dict[str, str]

    @property
    def key(self) -> int:
        return zlib.crc32(self.url.encode())


def _parse_destination(url: str) -> _Destination:
    url, headers = split_credentials(url)
    return _Destination(url.rstrip("/"), {"Content-Type": "application/json", **headers})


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
        # A late post is most likely soon after a takeover or a failure, so comparisons start often.
        comparison_time, comparison_seconds = -math.inf, POLL_SECONDS
        pending = PendingResolutions()
        while True:
            if time.monotonic() >= resend_time:
                delivered, resend_time = {}, time.monotonic() + RESEND_SECONDS
            try:
                destination = _parse_destination(url)
                groups = tracker.alerts.copy()
                changed = [
                    alert
                    for pair, group in groups.items()
                    if group is not delivered.get(pair)
                    for alert in group
                ]
                alerts = [alert for alert in changed if tracker.is_delivery_due(alert, destination.key)]
                pending.add_earlier_posts(changed, time.time())
                await self._record_unsaved_deliveries(session, destination, tracker, alerts)
                await self._post_alerts(session, destination, tracker, alerts)
                pending.record_posts(alerts, time.time())
                await self._repeat_pending_resolutions(session, destination, tracker, pending)
                delivered, last_failure = groups, ""
                if time.monotonic() >= comparison_time:
                    active = await self._load_firing_alerts(session, destination)
                    alerts = self._list_lost_resolutions(destination, tracker, active)
                    await self._post_alerts(session, destination, tracker, alerts)
                    pending.record_posts(alerts, time.time())
                    await self._resolve_unknown_alerts(session, destination, tracker, active)
                    comparison_time = time.monotonic() + comparison_seconds
                    comparison_seconds = min(2 * comparison_seconds, RESEND_SECONDS)
            except Exception as error:  # No failure of a delivery may end the worker.
                self._coordinator.statistics.counters["alert_delivery_failures"] += 1
                failure = redact_urls(f"{url} did not get the alerts: {str(error) or type(error).__name__}")
                if failure != last_failure:
                    logger.warning("Alertmanager at %s", failure)
                resend_time, last_failure = -math.inf, failure
                comparison_time, comparison_seconds = -math.inf, POLL_SECONDS
            await asyncio.sleep(POLL_SECONDS)

    async def _repeat_pending_resolutions(
        self,
        session: aiohttp.ClientSession,
        destination: _Destination,
        tracker: AlertTracker,
        pending: PendingResolutions,
    ) -> None:
        """After a restart of Alertmanager, post them with the firing alerts, which complete their groups."""
        if not pending.posted_at:
            return
        try:
            body = await self._send_request(session, destination, "GET", "status")
            started_at = msgspec.json.decode(body, type=_Status).started_at.timestamp()
        except (_RefusalError, msgspec.DecodeError) as error:
            self._record_comparison_failure(destination, "status", error)
            pending.clear()
            return
        if lost_keys := pending.list_lost_keys(started_at):
            alerts = [x for group in tracker.alerts.values() for x in group if not x.is_silent]
            lost = [
                x
                for x in alerts
                if get_resolution_key(x) in lost_keys and not tracker.is_delivery_due(x, destination.key)
            ]
            firing = [x for x in alerts if x.resolved_at is None]
            await self._post_alerts(session, destination, tracker, firing + lost)
            pending.record_posts(lost, time.time())
        pending.confirm_process(started_at, time.time())

    def _record_comparison_failure(self, destination: _Destination, path: str, error: Exception) -> None:
        self._coordinator.statistics.counters["alert_comparison_failures"] += 1
        failure = redact_urls(f"{destination.url}: {str(error) or type(error).__name__}")
        logger.warning("Cannot read the %s of Alertmanager at %s", path, failure)

    def _list_lost_resolutions(
        self, destination: _Destination, tracker: AlertTracker, active: dict[_Labels, _ActiveAlert]
    ) -> list[Alert]:
        """Return the delivered resolutions whose alerts are `active` in Alertmanager."""
        alerts = (alert for group in tracker.alerts.values() for alert in group if not alert.is_silent)
        return [
            x
            for x in alerts
            if not tracker.is_delivery_due(x, destination.key) and self._freeze_labels(x) in active
        ]

    async def _resolve_unknown_alerts(
        self,
        session: aiohttp.ClientSession,
        destination: _Destination,
        tracker: AlertTracker,
        active: dict[_Labels, _ActiveAlert],
    ) -> None:
        """A restore loses the alerts that began after its backup. A later clearance of the pair ends them."""
        known = {self._freeze_labels(x) for group in tracker.alerts.values() for x in group}
        unix_offset = self._coordinator.service_clock.get_unix_offset()
        for key, alert in active.items():
            labels = defaultdict(str, alert.labels)
            if key in known or labels["cluster_id"] != self._cluster_id or not alert.starts_at:
                continue
            pair, start = (labels["sender"], labels["receiver"]), alert.starts_at.timestamp()
            if await tracker.is_cleared_after(pair, labels["channel"], start + unix_offset):
                end = datetime.fromtimestamp(time.time() - CLOCK_MARGIN_SECONDS, UTC)
                body = [replace(alert, starts_at=min(alert.starts_at, end), ends_at=end)]
                await tracker.require_leadership()
                await self._send_request(session, destination, "POST", data=msgspec.json.encode(body))

    async def _record_unsaved_deliveries(
        self,
        session: aiohttp.ClientSession,
        destination: _Destination,
        tracker: AlertTracker,
        alerts: list[Alert],
    ) -> None:
        """An alert may have arrived by a post that timed out, or whose leader died before saving that."""
        ended = [x for x in alerts if x.resolved_at and not tracker.is_announced(x, destination.key)]
        active = await self._load_firing_alerts(session, destination) if ended else {}
        if any(self._freeze_labels(x) not in active for x in ended):
            # After a stall, Alertmanager handles such a post at the same time as the first query.
            await asyncio.sleep(POLL_SECONDS)
            active |= await self._load_firing_alerts(session, destination)
        tracker.record_delivery(
            (replace(x, resolved_at=None) for x in ended if self._freeze_labels(x) in active), destination.key
        )

    def _freeze_labels(self, alert: Alert) -> _Labels:
        return frozenset(_format_labels(alert, self._cluster_id).items())

    async def _load_firing_alerts(
        self, session: aiohttp.ClientSession, destination: _Destination
    ) -> dict[_Labels, _ActiveAlert]:
        """Return the alerts that fire in Alertmanager beyond an announcement; none if it refuses that."""
        query = {"filter": f'alertname=~"{"|".join(_NAMES.values())}"'}
        try:
            body = await self._send_request(session, destination, "GET", params=query)
            alerts = msgspec.json.decode(body, type=list[_ActiveAlert])
        except (aiohttp.ClientError, msgspec.DecodeError) as error:
            self._record_comparison_failure(destination, "alerts", error)
            return {}
        announcement_end = datetime.fromtimestamp(time.time() + ANNOUNCEMENT_SECONDS, UTC)
        return {
            frozenset(x.labels.items()): x for x in alerts if not x.ends_at or x.ends_at > announcement_end
        }

    async def _post_alerts(
        self,
        session: aiohttp.ClientSession,
        destination: _Destination,
        tracker: AlertTracker,
        alerts: list[Alert],
    ) -> None:
        for start in range(0, len(alerts), ALERTS_PER_REQUEST):
            batch = alerts[start : start + ALERTS_PER_REQUEST]
            # Dated before the check, it expires before the record of a successor's resolution does.
            body = [
                format_alert(
                    x,
                    self._settings.web_url,
                    self._cluster_id,
                    time.time(),
                    tracker.is_announced(x, destination.key),
                )
                for x in batch
            ]
            await tracker.require_leadership()
            await self._send_request(session, destination, "POST", data=msgspec.json.encode(body))
            tracker.record_delivery(batch, destination.key)
            self._coordinator.statistics.counters["alerts_delivered"] += len(batch)

    async def _send_request(
        self,
        session: aiohttp.ClientSession,
        destination: _Destination,
        method: str,
        path: str = "alerts",
        **options: Any,
    ) -> bytes:
        async with session.request(
            method,
            f"{destination.url}/api/v2/{path}",
            headers=destination.headers,
            allow_redirects=False,
            ssl=self._ssl_context,
            **options,
        ) as response:
            if response.status // 100 != 2:
                error_type = _RefusalError if response.status < 500 else aiohttp.ClientError
                raise error_type(f"status {response.status}, {await response.content.read(200)!r}")
            return await response.read() if method == "GET" else b""
