"""Status, health checks and Prometheus metrics."""

import asyncio
import itertools
from collections.abc import Iterator
from contextlib import suppress

import msgspec
from aiohttp import web
from prometheus_client.core import GaugeMetricFamily, Metric

from vantra.api.errors import ApiError
from vantra.api.group_health import DataGroupStatus
from vantra.api.metrics import EXPOSITION_MEDIA_TYPE
from vantra.api.readiness import is_ready_or_full, require_ready_or_full
from vantra.api.routing import PUBLIC, READERS, READERS_AND_LOOPS, RequestContext, RouteTable
from vantra.api.schemas import ListPage, PageQuery
from vantra.coordinator.node import Coordinator
from vantra.protocol.records import VoidReason
from vantra.protocol.sweeps import IdleReason, SweepState, SweepStatus
from vantra.protocol.views import HeldLoop
from vantra.store.interface import StoreError

routes = RouteTable()

# A restore quarantines every loop, so the series with a loop label are limited to the oldest.
MAX_QUARANTINE_SERIES = 100
MAX_LISTED_FAULTS = 20
_STORE_TIMEOUT_SECONDS = 2.0
_GROUP_GAUGES = (
    ("available", "is_available", "1 if the data group has a quorum."),
    ("full", "is_full", "1 if it refuses writes for space."),
    ("members", "member_count", "Its configured members."),
    ("voting_members", "voting_member_count", "Those that have caught up with its quorum."),
    ("used_bytes", "used_bytes", "The part of its database that is in use."),
)


class Status(SweepStatus, frozen=True, kw_only=True):
    """The counts below come from the answering worker's memory, and may lag the store briefly."""

    online_loop_count: int
    quarantine_count: int
    stop_count: int
    investigation_count: int  # Of those that are running.
    misbehaving_loops: dict[str, str]  # By loop id: what its agent has recently done wrong.
    is_store_full: bool  # No experiment starts, and no result is saved.
    is_restore_unconfirmed: bool  # No experiment starts.
    data_groups: list[DataGroupStatus]  # At most 2 s old. Empty for a cluster with one etcd.


class Health(msgspec.Struct, frozen=True):
    worker: str
    is_ready: bool
    is_leader: bool


@routes.register_route("GET", "/v1/status", READERS_AND_LOOPS, serves_owners=True, requires_time=False)
async def get_status(context: RequestContext) -> Status:
    """Get the service time, the sweep's progress and the counts of holds, quarantines and stops."""
    require_ready_or_full(context.services)
    coordinator, data_groups = context.coordinator, await context.services.group_health.list_statuses()
    status, redactor = await coordinator.sweeps.get_status(), context.redactor
    sweep, diagnosis = (x and redactor.redact_sweep(x) for x in (status.sweep, status.side_diagnosis))
    pending_changes = redactor.redact_pending_changes(status.pending_changes)
    faults = redactor.select_values(coordinator.faults.list_faults())
    return Status(
        **msgspec.structs.asdict(
            msgspec.structs.replace(
                status, sweep=sweep, pending_changes=pending_changes, side_diagnosis=diagnosis
            )
        ),
        online_loop_count=coordinator.presence.online_count,
        quarantine_count=coordinator.quarantines.count_alerts(),
        stop_count=len(coordinator.stops.list_stops()),
        investigation_count=coordinator.priority_claims.count_investigations(),
        misbehaving_loops=dict(itertools.islice(faults.items(), MAX_LISTED_FAULTS)),
        is_store_full=coordinator.election.is_store_full,
        is_restore_unconfirmed=coordinator.quarantines.is_restore_unconfirmed,
        data_groups=data_groups,
    )


@routes.register_route("GET", "/v1/holds", READERS, serves_owners=True)
async def list_holds(context: RequestContext, query: PageQuery) -> ListPage[HeldLoop]:
    """List the loops that the current rounds hold now, by id."""
    holds, redactor = context.coordinator.sweeps.list_held_loops(), context.redactor
    holds = sorted((x for x in holds if redactor.covers_loop(x.loop)), key=lambda hold: hold.loop)
    remaining = [hold for hold in holds if hold.loop > (query.cursor or "")]
    items = remaining[: query.limit]
    return ListPage(items, len(holds), items[-1].loop if len(remaining) > query.limit else None)


@routes.register_route("GET", "/v1/loops/offline", READERS, serves_owners=True)
async def list_offline_loops(context: RequestContext) -> list[str]:
    """List the ids of the loops whose agent is connected to no node."""
    topology = (await context.coordinator.fleets.load_current()).topology
    return [
        x.id
        for x in context.visibility.list_loops(topology)
        if not context.coordinator.presence.is_online(x.id)
    ]


@routes.register_route("GET", "/healthz", PUBLIC, requires_ready=False)
async def check_liveness(context: RequestContext) -> Health:
    """Succeed while the worker process responds."""
    return Health(context.services.worker_id, context.services.is_ready, context.coordinator.is_leader)


@routes.register_route("GET", "/readyz", PUBLIC, requires_ready=False)
async def check_readiness(context: RequestContext) -> Health:
    """Succeed after a linearizable read, if the node's etcd members and evidence have caught up."""
    if not context.services.is_ready:
        message = "the node is starting or has no quorum, or it waits until every node is upgraded"
        if context.services.get_access_error():  # This route is public, so it names no endpoint.
            message = "authentication with etcd failed; the node's log has the reason"
        raise ApiError(503, "not_ready", message)
    if context.coordinator.router.is_draining:
        raise ApiError(503, "not_ready", "the node is draining")
    await asyncio.wait_for(context.services.store.get("ready"), _STORE_TIMEOUT_SECONDS)
    if probe_member := context.services.probe_member:
        try:
            await probe_member()
        except StoreError as error:
            raise ApiError(503, "not_ready", "the node's etcd member is down or catching up") from error
    if (index := await context.services.group_health.find_lagging_group()) is not None:
        raise ApiError(503, "not_ready", f"the node's member of data group {index} is down or catching up")
    try:
        async with asyncio.timeout(_STORE_TIMEOUT_SECONDS):
            await context.coordinator.reconciler.is_restored.wait()
    except TimeoutError:
        raise ApiError(503, "not_ready", "the node is fetching its copies of the evidence") from None
    return await check_liveness(context)


@routes.register_route("GET", "/metrics", READERS, requires_ready=False, response_media_types=("text/plain",))
async def get_metrics(context: RequestContext) -> web.StreamResponse:
    """Get the Prometheus metrics of all of the node's workers."""
    families = list(_collect_group_metrics(await context.services.group_health.list_statuses()))
    status = None
    if is_ready_or_full(context.services):
        with suppress(ApiError, StoreError, TimeoutError):
            status = await asyncio.wait_for(get_status(context), _STORE_TIMEOUT_SECONDS)
            families += _collect_status_metrics(status)
    families += _collect_safety_metrics(context.coordinator, has_quorum=status is not None)
    families.append(GaugeMetricFamily("vantra_quorum", "1 if the scrape read the store.", status is not None))
    body = await context.services.metrics.render_exposition(families)
    return web.Response(body=body, headers={"Content-Type": EXPOSITION_MEDIA_TYPE})


def _collect_group_metrics(groups: list[DataGroupStatus]) -> Iterator[Metric]:
    for name, field, documentation in _GROUP_GAUGES:
        values = {str(group.index): int(getattr(group, field)) for group in groups}
        yield _build_gauge(f"vantra_data_group_{name}", documentation, "group", values)


def _collect_safety_metrics(coordinator: Coordinator, *, has_quorum: bool) -> Iterator[Metric]:
    """Without a quorum, a node reports those that it knows, but never that there is none."""
    stops, quarantines = (
        coordinator.stops.list_stops(),
        coordinator.quarantines.list_alerts(MAX_QUARANTINE_SERIES),
    )
    if stops or has_quorum:
        yield GaugeMetricFamily("vantra_emergency_stops", "Stops in force.", len(stops))
    if quarantines or has_quorum:
        yield GaugeMetricFamily(
            "vantra_quarantines", "Quarantined leases.", coordinator.quarantines.count_alerts()
        )
    ages = GaugeMetricFamily(
        "vantra_quarantine_age_seconds",
        "Time since a lease expired without proof of neutral.",
        labels=("loop", "token", "resources", "values"),
    )
    for item in quarantines:
        values = " or ".join(msgspec.json.encode(probe).decode() for probe in item.values) or "unknown values"
        ages.add_metric((item.loop, str(item.token), ",".join(item.resources), values), item.age_seconds)
    yield ages


def _collect_status_metrics(status: Status) -> Iterator[Metric]:
    yield GaugeMetricFamily("vantra_loops", "Loops in the fleet.", status.loop_count)
    yield GaugeMetricFamily("vantra_online_loops", "Loops with a connected agent.", status.online_loop_count)
    yield GaugeMetricFamily("vantra_held_loops", "Loops that the rounds hold now.", status.held_loop_count)
    yield GaugeMetricFamily(
        "vantra_restore_unconfirmed", "1 until a restore is confirmed.", status.is_restore_unconfirmed
    )
    is_blackout = status.blackout_until is not None or status.idle_reason is IdleReason.MEASUREMENT_HOURS
    yield GaugeMetricFamily("vantra_blackout", "1 in a blackout or outside measurement hours.", is_blackout)
    if (sweep := status.sweep) is None:
        return
    progress = sweep.progress
    yield GaugeMetricFamily("vantra_sweep_id", "The active or last sweep.", sweep.id)
    is_waiting = status.idle_reason is IdleReason.TIME_OF_DAY
    yield GaugeMetricFamily("vantra_sweep_awaits_time_of_day", "1 while its open pairs do.", is_waiting)
    yield GaugeMetricFamily(
        "vantra_sweep_age_seconds", "Time since its start.", status.time - sweep.started_at
    )
    yield GaugeMetricFamily("vantra_sweep_held_loop_seconds", "Its cost.", progress.held_loop_hours * 3600)
    yield GaugeMetricFamily(
        "vantra_sweep_experiments", "Its finished experiments.", progress.experiment_count
    )
    states = {state.value: int(state is sweep.state) for state in SweepState}
    yield _build_gauge("vantra_sweep_state", "1 for its state.", "state", states)
    pairs = {
        name: getattr(progress, f"{name}_count") for name in ("open", "coupled", "uncoupled", "undecided")
    }
    yield _build_gauge("vantra_sweep_pairs", "Its pairs.", "status", pairs)
    voids = {reason.value: progress.voids.get(reason, 0) for reason in VoidReason}
    yield _build_gauge("vantra_sweep_voids", "Its voided experiments.", "reason", voids)


def _build_gauge(name: str, documentation: str, label: str, values: dict[str, int]) -> Metric:
    family = GaugeMetricFamily(name, documentation, labels=(label,))
    for label_value, value in values.items():
        family.add_metric((label_value,), value)
    return family
