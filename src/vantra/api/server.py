"""One worker process: a coordinator and its HTTP server.

`python -m vantra.api.server` reads `ServerSettings` as one line of JSON from stdin, which keeps the
signing key out of the process list. It exits on SIGTERM, SIGINT or the end of stdin, and after a restore.
"""

import asyncio
import fcntl
import gc
import logging
import math
import os
import random
import resource
import signal
import ssl
import sys
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import uvloop
from aiohttp import web
from threadpoolctl import threadpool_limits

from vantra.agent.endpoints import is_loopback_host
from vantra.agent.sidecar.request_logs import get_server_logger
from vantra.api.access import AccessControl
from vantra.api.alertmanager import AlertPublisher
from vantra.api.application import create_application
from vantra.api.credentials import Role, issue_credential
from vantra.api.group_health import GroupHealth
from vantra.api.keepalives import KeepaliveSender
from vantra.api.listener import accept_connections, open_listeners
from vantra.api.logs import configure_logging
from vantra.api.memory import GC_THRESHOLDS, MemoryReclaimer
from vantra.api.metrics import WorkerMetrics
from vantra.api.pauses import PauseMonitor
from vantra.api.peer_addresses import PeerAddresses
from vantra.api.peer_client import PeerClient
from vantra.api.peer_revocations import PeerRevocations
from vantra.api.routing import MemberProbe, Services
from vantra.api.settings import ServerSettings, TlsFiles
from vantra.api.stop_forwarder import StopForwarder
from vantra.clock import MonotonicClock
from vantra.coordinator.analysis.process import PROCESSES_PER_WORKER, AnalysisProcess
from vantra.coordinator.child_process import hide_main_module
from vantra.coordinator.maps.loop_activity import LoopActivity
from vantra.coordinator.membership.election import CoordinatorRole
from vantra.coordinator.membership.epochs import (
    EPOCH_CHECK_SECONDS,
    wait_for_complete_store,
    wait_for_next_epoch,
)
from vantra.coordinator.membership.wall_clock_vote import WallClockVote
from vantra.coordinator.node import Coordinator
from vantra.coordinator.safety.stop_storage import DirectoryStopStorage
from vantra.coordinator.tasks import RequestTasks, supervise_job
from vantra.detection.analysis import compile_detector
from vantra.planning.rounds.planner import compile_planner
from vantra.store.etcd import EtcdStore
from vantra.store.gated import GatedStore
from vantra.store.group_identity import open_group_stores
from vantra.store.groups import combine_stores
from vantra.store.interface import Store
from vantra.store.items import ItemStore
from vantra.store.undo_log import UndoLog

logger = logging.getLogger("vantra.api.server")

SHUTDOWN_TIMEOUT_SECONDS = 1.5
# Bounds how long a planning or parsing thread delays each turn of the event loop.
THREAD_SWITCH_SECONDS = 0.0005
GROUPED_EPOCH_CHECK_SECONDS = 10.0
ITEM_STORE_FILE = "evidence/items.sqlite"
UNDO_LOG_FILE = "snapshots/undo-log.sqlite"
JOINED_NODES_FILE = "joined-nodes.json"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


@asynccontextmanager
async def open_worker(
    settings: ServerSettings,
    store: Store,
    probe_member: MemberProbe | None = None,
    get_access_error: Callable[[], Exception | None] = lambda: None,
) -> AsyncIterator[Services]:
    """Serve `store` on the settings' address until the block exits. It does not wait for a quorum."""
    node_credential = issue_credential(settings.signing_key, Role.NODE, settings.node_name)
    peer_urls = dict(zip(settings.peer_names, settings.peer_urls, strict=False))
    peer_client = PeerClient(settings.node_name, peer_urls, node_credential, settings.ca_file)
    # A second copy replaces a flush, which would compete with etcd's for the disk.
    item_store = ItemStore(Path(settings.state_directory, ITEM_STORE_FILE), synchronizes=not peer_urls)
    undo_log = UndoLog(Path(settings.state_directory, UNDO_LOG_FILE))
    services = _create_services(
        settings, store, probe_member, get_access_error, node_credential, peer_client, item_store, undo_log
    )
    cache_path = Path(settings.state_directory, JOINED_NODES_FILE)
    PeerAddresses(
        services.coordinator, peer_client, services.stop_forwarder, peer_urls, settings.api_url, cache_path
    )
    runner = web.AppRunner(
        create_application(services),
        access_log=None,
        logger=get_server_logger(),
        auto_decompress=False,
        timeout_ceil_threshold=math.inf,  # Otherwise pings are due together, at whole seconds.
        shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
    )
    async with asyncio.TaskGroup() as group, AsyncExitStack() as cleanup:
        cleanup.callback(item_store.close)
        cleanup.callback(undo_log.close)
        cleanup.push_async_callback(peer_client.close)
        cleanup.push_async_callback(services.group_health.close)
        for service in (services.coordinator, services.access):
            cleanup.callback(group.create_task(service.run()).cancel)
        is_serving = settings.role is not CoordinatorRole.PLANNER
        reclaimer = MemoryReclaimer(services.metrics, services.coordinator, is_serving=is_serving)
        services.coordinator.statistics.add_listener(services.admission.record_latency)
        jobs = [
            services.admission.run,
            services.metrics.run,
            services.loop_activity.run,
            services.keepalives.run,
            reclaimer.run,
        ]
        if is_serving:
            jobs += [
                services.pauses.run,
                services.group_health.wait_for_first_votes,
                services.coordinator.reconciler.restore_bundles,
                services.peer_revocations.run,
            ]
        if settings.alertmanager:
            jobs.append(AlertPublisher(services.coordinator, settings.alertmanager, settings.cluster_id).run)
        for job in jobs:
            cleanup.callback(group.create_task(supervise_job(job)).cancel)
        await runner.setup()
        cleanup.push_async_callback(services.stop_forwarder.close)
        cleanup.push_async_callback(runner.cleanup)
        cleanup.callback(services.access.close_connections)
        if is_serving and runner.server:
            _serve_port(settings, runner.server, services, cleanup)
        yield services


def _serve_port(
    settings: ServerSettings, server: web.Server, services: Services, resources: AsyncExitStack
) -> None:
    context = _create_server_context(settings.tls) if settings.tls else None
    tasks = RequestTasks()
    for listener in open_listeners(settings.host, settings.port):
        resources.enter_context(listener)
        accept = partial(
            accept_connections,
            listener,
            server,
            context,
            services.keepalives.has_few_connections,
            lambda: len(services.coordinator.peers.node_names),
        )
        tasks.start_task(supervise_job(accept))
    resources.push_async_callback(tasks.close)
    logger.info("Listening", extra={"host": settings.host, "port": settings.port})


def _create_server_context(tls: TlsFiles) -> ssl.SSLContext:
    context = tls.create_context(ssl.Purpose.CLIENT_AUTH)
    context.num_tickets = 0  # Agents resume no TLS session, and tickets take a sixth of a handshake.
    # Handshakes limit the failover of agents. A key exchange on a larger curve than the certificates' takes
    # five times as long. From OpenSSL 3.5 on, the default includes post-quantum groups, so it stays.
    if ssl.OPENSSL_VERSION_INFO < (3, 5):
        context.set_ecdh_curve("prime256v1")
    return context


def _create_services(
    settings: ServerSettings,
    store: Store,
    probe_member: MemberProbe | None,
    get_access_error: Callable[[], Exception | None],
    node_credential: str,
    peer_client: PeerClient,
    item_store: ItemStore,
    undo_log: UndoLog,
) -> Services:
    state_directory = Path(settings.state_directory)
    coordinator = Coordinator(
        settings.worker_id,
        store,
        MonotonicClock(settings.speed),
        random.Random(),
        get_unix_time=time.time,
        run_blocking=asyncio.to_thread,
        analysis_processes=[AnalysisProcess() for _ in range(PROCESSES_PER_WORKER)],
        stop_storage=DirectoryStopStorage(state_directory / "stops"),
        clock_domain=_read_clock_domain(settings),
        role=settings.role,
        wall_clock_vote=WallClockVote(settings.node_name, has_peers=bool(settings.peer_urls)),
        peer_transport=peer_client,
        item_store=item_store,
        undo_log=undo_log,
    )
    access = AccessControl(
        coordinator.store, settings.signing_key, state_directory / "revocations", settings.can_replace_key
    )
    coordinator.election.is_refusing = access.has_key_defect
    return Services(
        settings.worker_id,
        store,
        coordinator,
        access,
        PeerRevocations(access, coordinator.peers, lambda: coordinator.is_readable and access.is_loaded),
        WorkerMetrics(coordinator, state_directory / "metrics", settings.worker_index),
        StopForwarder(settings.peer_urls, node_credential, settings.ca_file),
        KeepaliveSender(),
        probe_member,
        get_access_error,
        pauses=PauseMonitor(coordinator.service_clock),
        group_health=GroupHealth(settings, store),
        loop_activity=LoopActivity(store, coordinator.rounds),
    )


def _read_clock_domain(settings: ServerSettings) -> str:
    """Return a name that only processes with the same monotonic clock share; empty if unknown."""
    # Cloned virtual machines and time namespaces repeat a boot id without sharing the clock.
    scope = os.uname().nodename if is_loopback_host(settings.host) else settings.node_name
    try:
        return f"{_BOOT_ID_PATH.read_text().strip()}/{scope}"
    except OSError:
        return ""


async def _run_worker(settings: ServerSettings) -> None:
    event_loop = asyncio.get_running_loop()
    should_exit = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        event_loop.add_signal_handler(signal_number, should_exit.set)
    event_loop.add_reader(sys.stdin, should_exit.set)
    etcd_context = settings.etcd_tls.create_context(ssl.Purpose.SERVER_AUTH) if settings.etcd_tls else None

    def exit_after_restore() -> None:
        """A worker that was paused or cut off during a restore has the state of the earlier history."""
        if not should_exit.is_set():
            logger.warning("The store was restored while this worker ran, so the worker restarts")
            should_exit.set()

    async def monitor_epoch() -> None:
        """An existing etcd keeps its cluster id. It cannot have data groups, so a rare check serves those."""
        seconds = GROUPED_EPOCH_CHECK_SECONDS if settings.data_group_endpoints else EPOCH_CHECK_SECONDS
        await wait_for_next_epoch(store, seconds)
        exit_after_restore()

    async def monitor_cluster_id() -> None:
        """`store` refuses the other cluster. A new worker would serve it while its backup is loading."""
        await has_other_cluster.wait()
        logger.warning("The store belongs to another etcd cluster; waiting until its restore is complete")
        other_store = EtcdStore(settings.etcd_endpoints, etcd_context)
        try:
            await wait_for_complete_store(other_store)
        finally:
            await other_store.close()
        exit_after_restore()

    has_other_cluster = asyncio.Event()
    store = EtcdStore(
        settings.etcd_endpoints,
        etcd_context,
        progress_seconds=settings.etcd_progress_seconds,
        on_other_cluster=has_other_cluster.set,
    )
    control = GatedStore(store, Path(settings.store_marker_file)) if settings.store_marker_file else store
    groups = open_group_stores(
        control, settings.data_group_endpoints, etcd_context, settings.etcd_progress_seconds
    )
    monitors = [asyncio.create_task(x) for x in (monitor_epoch(), monitor_cluster_id())]
    try:
        async with open_worker(
            settings,
            combine_stores(control, groups),
            store.probe_preferred_member if settings.has_etcd_member else None,
            store.get_access_error,
        ):
            await should_exit.wait()
            event_loop.remove_reader(sys.stdin)
            logger.info("Stopping")
    finally:
        for monitor in monitors:
            monitor.cancel()
        for client in (store, *groups):
            await client.close()


def _load_kernels(compile_kernels: Callable[[], None], state_directory: Path) -> None:
    """Run `compile_kernels` in one worker at a time, so that the others find numba's disk cache filled."""
    with ExitStack() as resources:
        with suppress(OSError):  # A full disk must not prevent the start.
            lock_file = resources.enter_context(
                (state_directory / f"{compile_kernels.__name__}.lock").open("a")
            )
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        compile_kernels()


def _tune_process() -> None:
    threadpool_limits(1)
    sys.setswitchinterval(THREAD_SWITCH_SECONDS)
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError, OSError):  # macOS refuses an infinite limit.
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)


def main() -> None:
    try:
        settings = msgspec.json.decode(sys.stdin.buffer.readline(), type=ServerSettings)
    except msgspec.DecodeError as error:
        sys.exit(f"error: invalid server settings on stdin: {error}")
    configure_logging(settings.log_level, worker=settings.worker_id)
    logger.info("Loading the numeric code. The first start compiles it, which can take a few minutes")
    # Compilation holds the GIL, so it would delay leases if it ran while the worker serves.
    if settings.role is not CoordinatorRole.PLANNER:
        _load_kernels(compile_detector, Path(settings.state_directory))
    if settings.role is not CoordinatorRole.SERVER:
        _load_kernels(compile_planner, Path(settings.state_directory))
    _tune_process()
    hide_main_module()
    event_loop = uvloop.new_event_loop()
    exit_code = 0
    try:
        event_loop.run_until_complete(_run_worker(settings))
    except Exception:
        logger.exception("The worker failed")
        exit_code = 1
    # A normal exit would join the planning thread, whose result is not needed.
    os._exit(exit_code)


if __name__ == "__main__":
    main()
