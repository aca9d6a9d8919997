"""Prometheus metrics by loop, for dashboards."""

import asyncio
import zlib
from collections.abc import Iterator, Sequence
from typing import Annotated

import msgspec
from aiohttp import web
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from vantra.api.metrics import EXPOSITION_MEDIA_TYPE, encode_families
from vantra.api.routing import READERS, RequestContext, RouteTable
from vantra.api.schemas import Identifier, Input
from vantra.coordinator.maps.directory import resolve_filter
from vantra.coordinator.maps.effects import compute_relative_size, find_channel, find_receiver, select_effects
from vantra.coordinator.maps.loop_activity import Push
from vantra.coordinator.maps.snapshots import MapSnapshot
from vantra.fleet.model import Loop
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import CouplingFilter

routes = RouteTable()

MAX_LOOP_COUNT = 2_000
MAX_SERIES_COUNT = 100_000

_LOOP_LABELS = "loop", "owner"
_PAIR_LABELS = "sender", "receiver", "sender_owner", "receiver_owner"
_EFFECT_LABELS = *_PAIR_LABELS, "channel", "moment", "probe", "unit"
_PUSH_LABELS = "sender", "resource", "experiment"
_REMEDY = "narrow the scrape with owner, resource, loop or label, or divide it with shard and shard_count"


class MetricsQuery(Input, frozen=True):
    owner: Identifier | None = None
    resource: Identifier | None = None
    loop: Identifier | None = None
    label: Annotated[str, msgspec.Meta(pattern="=", max_length=1000, description="KEY=VALUE")] | None = None
    shard: Annotated[int, msgspec.Meta(ge=0)] = 0
    shard_count: Annotated[int, msgspec.Meta(ge=1)] = 1


@routes.register_route(
    "GET", "/metrics/loops", READERS, serves_owners=True, response_media_types=("text/plain",)
)
async def get_loop_metrics(context: RequestContext, query: MetricsQuery) -> web.StreamResponse:
    """Get the harmful couplings, holds, pushes and verdict ages of the loops that match every filter.

    A scrape of over 2,000 loops or 100,000 series is refused, not truncated.
    """
    coordinator, activity = context.coordinator, context.services.loop_activity
    snapshot = await coordinator.snapshots.open_map(None)
    loops = _select_loops(context, snapshot, query)
    now, offset = coordinator.service_clock.get_time(), coordinator.service_clock.get_unix_offset()
    couplings, resources = _list_couplings(snapshot, loops), {x for loop in loops for x in loop.resources}
    summaries = await activity.load_summaries(snapshot, [loop.id for loop in loops])
    pushes = await activity.load_pushes(resources, now)
    await activity.wait_for_costs()
    control, _ = await coordinator.sweeps.repository.load_control()
    has_costs = control.sweep is not None and control.sweep.id == activity.sweep_id
    held_ids = {hold.loop for hold in coordinator.sweeps.list_held_loops()}
    pushing_ids = {x.lease.sender for x in pushes if x.lease.closed_at is None}
    families = list(_collect_pushes(pushes, resources, offset))
    for family_type, name, documentation, get_value in (
        (GaugeMetricFamily, "online", "1 if its agent is connected.", coordinator.presence.is_online),
        (GaugeMetricFamily, "held", "1 if a round holds it now.", held_ids.__contains__),
        (GaugeMetricFamily, "pushing", "1 from its first pulse until neutral.", pushing_ids.__contains__),
        (
            CounterMetricFamily,
            "held_seconds",
            "In this sweep.",
            lambda x: has_costs * activity.held_seconds[x],
        ),
        (CounterMetricFamily, "pulses", "In this sweep.", lambda x: has_costs * activity.pulse_counts[x]),
        (GaugeMetricFamily, "missing_verdicts", "Senders without one.", lambda x: summaries[x].missing_count),
        (
            GaugeMetricFamily,
            "oldest_verdict_age_seconds",
            "Of the pairs that it receives.",
            lambda x: (time := summaries[x].oldest_decided_at) and now - time,
        ),
    ):
        families.append(family := family_type(f"vantra_loop_{name}", documentation, labels=_LOOP_LABELS))
        for loop in loops:
            if (value := get_value(loop.id)) is not None:
                family.add_metric((loop.id, loop.owner), value)

    def encode_metrics() -> bytes:
        families.extend((_collect_resources(loops), *_collect_couplings(snapshot, couplings, now)))
        if (count := sum(len(x.samples) for x in families)) > MAX_SERIES_COUNT:
            raise ValueError(
                f"the scrape has {count:,} series, and the limit is {MAX_SERIES_COUNT:,}: {_REMEDY}"
            )
        return encode_families(families)

    body = await asyncio.to_thread(encode_metrics)
    return web.Response(body=body, headers={"Content-Type": EXPOSITION_MEDIA_TYPE})


def _select_loops(context: RequestContext, snapshot: MapSnapshot, query: MetricsQuery) -> list[Loop]:
    if query.shard >= query.shard_count:
        raise ValueError(f"shard is {query.shard}: must be below shard_count ({query.shard_count})")
    names = resolve_filter(
        snapshot.fleet, CouplingFilter(loop=query.loop, resource=query.resource, owner=query.owner)
    )
    key, _, value = (query.label or "").partition("=")
    loops = [
        loop
        for loop in context.visibility.list_loops(snapshot.fleet.topology)
        if names.loop in (None, loop.id)
        and names.owner in (None, loop.owner)
        and (names.resource is None or names.resource in loop.resources)
        and (query.label is None or loop.labels.get(key) == value)
        and zlib.crc32(loop.id.encode()) % query.shard_count == query.shard
    ]
    if len(loops) > MAX_LOOP_COUNT:
        raise ValueError(
            f"the scrape has {len(loops):,} loops, and the limit is {MAX_LOOP_COUNT:,}: {_REMEDY}"
        )
    return loops


def _list_couplings(snapshot: MapSnapshot, loops: Sequence[Loop]) -> list[Verdict]:
    """Return those with one of `loops` at either end."""
    topology, view, loop_ids = snapshot.fleet.topology, snapshot.view_couplings(), {x.id for x in loops}
    resources = {resource for loop in loops if loop.parameters for resource in loop.resources}
    receivers = loop_ids.union(*(topology.receivers_by_resource[x] for x in resources))
    return [
        row[sender]
        for receiver, row in ((x, view.get_row(x)) for x in sorted(receivers))
        for sender in row
        if sender in topology.loops and (receiver in loop_ids or sender in loop_ids)
    ]


def _collect_resources(loops: Sequence[Loop]) -> Metric:
    family = GaugeMetricFamily("vantra_loop_resource", "1 for each.", labels=(*_LOOP_LABELS, "resource"))
    for loop in loops:
        for resource in loop.resources:
            family.add_metric((loop.id, loop.owner, resource), 1)
    return family


def _collect_pushes(pushes: Sequence[Push], resources: set[str], unix_offset: float) -> Iterator[Metric]:
    starts = GaugeMetricFamily("vantra_push_start_timestamp_seconds", "First pulse.", labels=_PUSH_LABELS)
    ends = GaugeMetricFamily("vantra_push_end_timestamp_seconds", "Proof of neutral.", labels=_PUSH_LABELS)
    for lease, experiment, sender_resources in pushes:
        for resource in resources.intersection(sender_resources):
            labels = lease.sender, resource, experiment.id
            starts.add_metric(labels, round(experiment.start - unix_offset))
            if lease.closed_at is not None:
                ends.add_metric(labels, round(lease.closed_at - unix_offset))
    yield from (starts, ends)


def _collect_couplings(snapshot: MapSnapshot, couplings: Sequence[Verdict], now: float) -> Iterator[Metric]:
    topology = snapshot.fleet.topology
    sizes = GaugeMetricFamily("vantra_harm_effect", "In the channel's unit.", labels=_EFFECT_LABELS)
    ratios = GaugeMetricFamily("vantra_harm_ratio", "Relative to the channel's level.", labels=_EFFECT_LABELS)
    ages = GaugeMetricFamily("vantra_harm_age_seconds", "Time since the verdict.", labels=_PAIR_LABELS)
    for verdict in couplings:
        if not (effects := select_effects(topology, verdict, harmful=True)):
            continue
        sender, receiver = topology.loops[verdict.sender], find_receiver(topology, verdict)
        pair = sender.id, receiver.id, sender.owner, receiver.owner
        ages.add_metric(pair, now - verdict.decided_at)
        for effect in effects:
            unit = find_channel(receiver, effect.channel).unit
            labels = *pair, effect.channel, effect.moment, str(effect.probe_index), unit
            sizes.add_metric(labels, effect.effect)
            ratios.add_metric(labels, compute_relative_size(verdict, effect))
    yield from (sizes, ratios, ages)
