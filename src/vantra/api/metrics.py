"""Prometheus metrics of a node's worker processes.

A scrape reaches an arbitrary worker. Each worker therefore publishes a snapshot to a shared
directory, and a scrape returns all snapshots with a `worker` label. Every series comes from one
file that only its worker replaces, so a counter decreases only when that worker restarts.
"""

import asyncio
import logging
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from vantra.coordinator.node import Coordinator
from vantra.coordinator.statistics import BUCKET_SECONDS, LEASE_GRANT, VERDICT_SAVE

logger = logging.getLogger(__name__)

PUBLISH_INTERVAL_SECONDS = 2.0
# The snapshot of a dead or frozen worker is left out after this long.
MAX_SNAPSHOT_AGE_SECONDS = 30.0
LAG_PROBE_SECONDS = 0.1
EXPOSITION_MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8"


class _Family(msgspec.Struct, array_like=True):
    name: str
    documentation: str
    type: str
    samples: list[tuple[str, dict[str, str], float]]


class _Snapshot(msgspec.Struct):
    monotonic_time: float
    families: list[_Family]


class _FixedCollector(Collector):
    def __init__(self, families: Iterable[Metric]) -> None:
        self._families = families

    def collect(self) -> Iterable[Metric]:
        return self._families


def encode_families(families: Iterable[Metric]) -> bytes:
    return generate_latest(_FixedCollector(families))


class WorkerMetrics(Collector):
    def __init__(self, coordinator: Coordinator, directory: Path, worker_index: int) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.agent_connection_count = 0
        self.closed_socket_count = 0
        self._coordinator = coordinator
        self._path = directory / f"{worker_index}.snapshot"
        self._publish_lock = asyncio.Lock()
        self._registry = CollectorRegistry()
        self._registry.register(self)
        ProcessCollector(registry=self._registry)
        self._requests = Counter(
            "vantra_http_requests", "HTTP requests.", ("method", "route", "status"), registry=self._registry
        )
        self._request_seconds = self._create_histogram(
            "vantra_http_request_seconds", "Time to handle an HTTP request.", "method", "route"
        )
        self._lag_seconds = self._create_histogram("vantra_event_loop_lag_seconds", "Delay of a timer.")
        latencies = {
            LEASE_GRANT: self._create_histogram("vantra_lease_grant_seconds", "Time to grant a lease."),
            VERDICT_SAVE: self._create_histogram("vantra_verdict_save_seconds", "Time to save verdicts."),
        }
        coordinator.statistics.add_listener(lambda name, seconds: latencies[name].observe(seconds))

    def record_request(self, method: str, route: str, status: int, seconds: float) -> None:
        self._requests.labels(method, route, str(status)).inc()
        if status == 101:
            self.closed_socket_count += 1
        else:
            self._request_seconds.labels(method, route).observe(seconds)

    def collect(self) -> Iterator[Metric]:
        coordinator = self._coordinator
        yield GaugeMetricFamily("vantra_ready", "1 if the worker has a quorum.", coordinator.is_ready)
        yield GaugeMetricFamily("vantra_leader", "1 if the worker runs the planner.", coordinator.is_leader)
        yield GaugeMetricFamily("vantra_agent_connections", "Open WebSockets.", self.agent_connection_count)
        is_store_full = coordinator.election.is_store_full
        yield GaugeMetricFamily(
            "vantra_store_full", "1 if the store refuses writes for space.", is_store_full
        )
        events = CounterMetricFamily("vantra_events", "Events in the coordinator.", labels=["event"])
        for name, count in sorted(coordinator.statistics.counters.items()):
            events.add_metric([name], count)
        yield events

    async def render_exposition(self, cluster_families: list[Metric]) -> bytes:
        """Return all workers' metrics and `cluster_families` in the text format."""
        own_snapshot = await self._publish_snapshot()
        return await asyncio.to_thread(
            lambda: encode_families(cluster_families + self._merge_snapshots(own_snapshot))
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._measure_lag())
            while True:
                await self._publish_snapshot()
                await asyncio.sleep(PUBLISH_INTERVAL_SECONDS)

    def _create_histogram(self, name: str, documentation: str, *labels: str) -> Histogram:
        return Histogram(name, documentation, labels, buckets=BUCKET_SECONDS, registry=self._registry)

    async def _measure_lag(self) -> None:
        while True:
            start = time.monotonic()
            await asyncio.sleep(LAG_PROBE_SECONDS)
            self._lag_seconds.observe(max(0.0, time.monotonic() - start - LAG_PROBE_SECONDS))

    async def _publish_snapshot(self) -> _Snapshot:
        async with self._publish_lock:
            families = [
                _Family(
                    metric.name,
                    metric.documentation,
                    metric.type,
                    [
                        (s.name, s.labels, float(s.value))
                        for s in metric.samples
                        if not s.name.endswith("_created")
                    ],
                )
                for metric in self._registry.collect()
            ]
            snapshot = _Snapshot(time.monotonic(), families)
            try:
                await asyncio.to_thread(self._write_snapshot, snapshot)
            except OSError as error:
                logger.debug("Cannot publish metrics to %s: %s", self._path, error)
            return snapshot

    def _write_snapshot(self, snapshot: _Snapshot) -> None:
        temporary_path = self._path.with_suffix(".partial")
        temporary_path.write_bytes(msgspec.msgpack.encode(snapshot))
        temporary_path.replace(self._path)

    def _merge_snapshots(self, own_snapshot: _Snapshot) -> list[Metric]:
        snapshots = {}
        for path in self._path.parent.glob("*.snapshot"):
            # Snapshots are not synchronized to disk, so a power loss can leave an invalid one.
            with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
                snapshot = msgspec.msgpack.decode(path.read_bytes(), type=_Snapshot)
                if 0 <= time.monotonic() - snapshot.monotonic_time <= MAX_SNAPSHOT_AGE_SECONDS:
                    snapshots[path.stem] = snapshot
        snapshots[self._path.stem] = own_snapshot
        merged: dict[str, Metric] = {}
        for worker, snapshot in sorted(snapshots.items()):
            for family in snapshot.families:
                metric = merged.setdefault(
                    family.name, Metric(family.name, family.documentation, family.type)
                )
                for name, labels, value in family.samples:
                    metric.add_sample(name, {**labels, "worker": worker}, value)
        return list(merged.values())
