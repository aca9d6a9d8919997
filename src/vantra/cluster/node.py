"""`vantra node`: supervise the API workers and the etcd members of one machine."""

import asyncio
import logging
import signal
import time
from collections.abc import Callable, Collection, Coroutine
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

from vantra.agent.endpoints import create_ssl_context
from vantra.api.logs import TASK_LOG_FIELDS
from vantra.cluster.backup import StoreNotEmptyError, load_backup
from vantra.cluster.cache import configure_cache_directory
from vantra.cluster.children import create_worker_process
from vantra.cluster.config import NodeConfig
from vantra.cluster.cores import count_cores
from vantra.cluster.disaster_recovery import get_staged_backup_path, read_staged_key_digests
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.admin import check_member_versions
from vantra.cluster.etcd.binary import locate_etcd
from vantra.cluster.etcd.compaction import compact_periodically
from vantra.cluster.etcd.host_list import list_peer_urls
from vantra.cluster.etcd.maintenance import CHECK_INTERVAL_SECONDS
from vantra.cluster.etcd.member import MemberSupervisor
from vantra.cluster.etcd.member_disk import MemberDisk, lock_data_directory
from vantra.cluster.etcd.recovery_rules import MemberState, NodeReport
from vantra.cluster.etcd.reports import ReportExchange
from vantra.cluster.group_setup import bind_groups, check_group_count, monitor_group_count, open_groups
from vantra.cluster.joining import maintain_registration
from vantra.cluster.key_rotation import NodeKey
from vantra.cluster.process import ManagedProcess
from vantra.cluster.restored_hosts import monitor_restored_hosts
from vantra.cluster.store_format import initialize_format, needs_migration, read_format
from vantra.cluster.upgrade import StoreUpgrade
from vantra.coordinator.membership.election import CoordinatorRole
from vantra.files import write_atomically
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE
from vantra.store.interface import Compare, Store, StoreError

# While it exists, workers use the store before the node has checked its format.
INITIALIZED_FILE = f"initialized-{FORMAT_VALUE.decode()}"
EARLIER_INITIALIZED_FILE = "initialized"  # The same for releases of earlier formats.
POLL_SECONDS = 0.2
MIN_RESTART_SECONDS, MAX_RESTART_SECONDS = 0.2, 10.0
STABLE_UPTIME_SECONDS = 60.0
MAX_WORKER_DELAY_SECONDS = 4.0
MAX_DEFAULT_WORKER_COUNT = 4
# From this count on, the node also runs a separate planner process. A worker that becomes the leader
# delays its own grants by up to a second while it loads a large sweep.
MIN_WORKERS_WITH_PLANNER = 2

logger = logging.getLogger(__name__)


async def run_node(
    config: NodeConfig, worker_count: int | None, lost_names: Collection[str], is_new_key: bool = False
) -> None:
    """Run until SIGTERM or SIGINT."""
    peer_names = sorted({x.name for x in config.cluster.members} - {config.name})
    for name in lost_names:
        if name not in peer_names:
            raise ClusterError(f"--assume-lost must name one of the other nodes {peer_names}, got {name!r}")
    if config.alertmanager and config.alertmanager.ca_file:
        try:
            create_ssl_context(config.alertmanager.ca_file)
        except ValueError as error:
            raise ClusterError(f"cluster.alertmanager: {error}") from error
    default_count = min(MAX_DEFAULT_WORKER_COUNT, max(1, count_cores() // 2))
    if worker_count is None:
        worker_count = config.settings.worker_count or default_count
    should_stop = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, should_stop.set)
    try:
        async with AsyncExitStack() as resources, asyncio.TaskGroup() as group:
            resources.enter_context(lock_data_directory(config.data_directory))
            await _check_ports(config, worker_count)
            executable = locate_etcd(config.data_directory) if config.local_members else None
            configure_cache_directory(config.data_directory)
            tasks = [] if config.is_coordinator_only else [group.create_task(compact_periodically(config))]
            exchange, report = None, NodeReport()
            if executable and config.has_etcd_member:
                report.has_pending_restore = get_staged_backup_path(config).exists()
                exchange = await resources.enter_async_context(ReportExchange(config, report))
                supervisor = MemberSupervisor(config, executable, exchange, lost_names)
                tasks += map(group.create_task, (supervisor.run(), supervisor.monitor_host_lists()))
            elif config.is_coordinator_only:
                tasks.append(group.create_task(maintain_registration(config, report)))
            else:
                tasks.append(group.create_task(check_member_versions(config)))
                tasks.append(group.create_task(monitor_restored_hosts(config, report)))
            if executable and config.groups:
                tasks.append(group.create_task(_run_group_members(config, executable, lost_names)))
            if config.cluster.external_etcd is None:
                tasks.append(group.create_task(monitor_group_count(config)))
            tasks.append(group.create_task(_keep_reserve(config, exchange.local if exchange else None)))
            is_initialized, key = asyncio.Event(), NodeKey(config, is_new_key)
            tasks.append(group.create_task(_prepare_store(config, exchange, lost_names, key, is_initialized)))
            run_workers = partial(_run_workers, config, worker_count, exchange, key, is_initialized)
            tasks.append(group.create_task(_run_unless_excluded(run_workers, report)))
            await should_stop.wait()
            logger.info("stopping")
            for task in reversed(tasks):  # Workers first, so that they can finish their writes.
                task.cancel()
                await asyncio.wait([task])
    except ExceptionGroup as errors:  # Before Python 3.11.4, `except*` wraps what it raises in a group.
        if not all(isinstance(error, ClusterError | OSError) for error in errors.exceptions):
            raise
        raise ClusterError(str(errors.exceptions[0])) from errors


async def _check_ports(config: NodeConfig, worker_count: int) -> None:
    """Fail now, because a child that cannot bind its port would be restarted indefinitely."""
    ports = {"api_port": config.address.api_port} if worker_count else {}
    for member in config.local_members:
        suffix = "" if member is config else f" of {member.etcd_name}"
        for name in ("etcd_client_port", "etcd_peer_port", "recovery_port"):
            ports[name + suffix] = getattr(member.address, name)
    for name, port in ports.items():
        try:
            server = await asyncio.get_running_loop().create_server(
                asyncio.Protocol, config.bind_host, port, start_serving=False
            )
        except OSError as error:
            raise ClusterError(f"{name} is {port}: {error.strerror}") from error
        server.close()


async def _run_group_members(config: NodeConfig, executable: Path, lost_names: Collection[str]) -> None:
    async def run_member(member: NodeConfig) -> None:
        TASK_LOG_FIELDS.set({"data_group": member.group_index})
        member.data_directory.mkdir(mode=0o700, exist_ok=True)
        async with ReportExchange(member, NodeReport()) as exchange:
            supervisor = MemberSupervisor(member, executable, exchange, lost_names)
            await _run_together(
                supervisor.run(), compact_periodically(member), _keep_reserve(member, exchange.local)
            )

    await _run_together(*(run_member(member) for member in config.groups if member.has_etcd_member))


async def _run_together(*jobs: Coroutine[Any, Any, None]) -> None:
    """Raise the first error itself, because `run_node` reports only a flat group of errors."""
    try:
        async with asyncio.TaskGroup() as group:
            for job in jobs:
                group.create_task(job)
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from errors


def _get_marker_path(config: NodeConfig) -> Path:
    """The marker of one number of data groups does not let workers use the store with another."""
    suffix = f"-groups-{len(config.groups)}" if config.groups else ""
    return config.data_directory / (INITIALIZED_FILE + suffix)


async def _prepare_store(
    config: NodeConfig,
    exchange: ReportExchange | None,
    lost_names: Collection[str],
    key: NodeKey,
    is_initialized: asyncio.Event,
) -> None:
    """Initialize, restore or migrate the store, and set `is_initialized` once workers may use it."""
    marker_path = _get_marker_path(config)
    staged_path = get_staged_backup_path(config)
    earlier_marker_path = config.data_directory / EARLIER_INITIALIZED_FILE
    if staged_path.exists() or earlier_marker_path.exists():
        marker_path.unlink(missing_ok=True)
        earlier_marker_path.unlink(missing_ok=True)
    elif marker_path.exists():
        is_initialized.set()
    store, last_error = config.open_store(), ""
    try:
        while True:
            is_binding = False
            try:
                if exchange and staged_path.exists():
                    await _load_staged_backup(config, store)
                    exchange.local.has_pending_restore = False
                stored_format = await read_format(store)
                if stored_format == FORMAT_VALUE:
                    await check_group_count(store, len(config.groups))
                    await key.check_key(store)
                    break
                if config.is_coordinator_only and not is_initialized.is_set():
                    await asyncio.sleep(POLL_SECONDS)  # The nodes from `vantra init` prepare the store.
                    continue
                if stored_format and needs_migration(stored_format):
                    if is_initialized.is_set():  # Its workers are already using the store.
                        marker_path.unlink()
                        raise ClusterError("an earlier release has restored the store; start this node again")
                    await check_group_count(store, len(config.groups))
                    await key.check_key(store)
                    peer_names = [peer.name for peer in config.peers if peer.name not in lost_names]
                    await StoreUpgrade(store, config.name, peer_names).run()
                    continue
                if stored_format and (exchange is None or is_initialized.is_set()):
                    marker_path.unlink(missing_ok=True)
                    raise ClusterError(
                        "the store holds an incomplete restore; complete `vantra restore` first"
                    )
                reports = await exchange.collect_reports() if exchange else {}
                is_allowed = not config.is_coordinator_only and all(
                    _allows_initialization(config, report) if report else name in lost_names
                    for name, report in reports.items()
                )
                if stored_format is None and is_allowed:
                    is_binding = bool(config.groups)
                    await bind_groups(config, store, Compare(FORMAT_KEY, 0))
                    await initialize_format(store)
                    continue
            except StoreError as error:
                # Otherwise the member's supervisor logs why.
                if (exchange is None or staged_path.exists() or is_binding) and str(error) != last_error:
                    logger.warning("waiting for the store: %s", last_error := str(error))
            await asyncio.sleep(POLL_SECONDS)
        if not is_initialized.is_set():
            write_atomically(marker_path, b"")
            is_initialized.set()
        await key.register_key(store)
    finally:
        await store.close()


def _allows_initialization(config: NodeConfig, report: NodeReport) -> bool:
    """A peer with other hosts may be waiting for a restore on a host that `config` lacks."""
    return not report.has_pending_restore and report.peer_urls in ((), list_peer_urls(config))


async def _load_staged_backup(config: NodeConfig, store: Store) -> None:
    path = get_staged_backup_path(config)
    try:
        async with open_groups(config, store) as groups:
            await load_backup(
                store,
                path,
                time.time(),
                read_staged_key_digests(config),
                is_private=True,
                groups=groups,
                bind_groups=partial(bind_groups, config, store),
            )
        logger.info("restored the backup; every resource is quarantined")
    except StoreNotEmptyError as error:
        logger.error("discarding the staged copy of the backup: %s", error)
    path.unlink()


async def _keep_reserve(config: NodeConfig, report: NodeReport | None) -> None:
    disk = MemberDisk(config)
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        await asyncio.to_thread(disk.update_reserve)
        if report is None or report.state is MemberState.VOTING:  # A rejoin may need that space for its copy.
            await asyncio.to_thread(disk.allocate_restart_reserve)


async def _run_unless_excluded(
    run_workers: Callable[[], Coroutine[Any, Any, None]], report: NodeReport
) -> None:
    """The workers of a removed host would overwrite the heartbeats and sessions of the node with its name."""
    while True:
        async with asyncio.TaskGroup() as group:
            workers = group.create_task(run_workers())
            while not (report.is_excluded or report.is_outdated):
                await asyncio.sleep(POLL_SECONDS)
            workers.cancel()
        logger.warning("this machine is no node of the running cluster, so it runs no worker")
        while report.is_excluded or report.is_outdated:
            await asyncio.sleep(POLL_SECONDS)


async def _run_workers(
    config: NodeConfig,
    worker_count: int,
    exchange: ReportExchange | None,
    key: NodeKey,
    is_initialized: asyncio.Event,
) -> None:
    """Workers must accept emergency stops without a quorum, so they also start before the store is usable."""

    async def log_start() -> None:
        await is_initialized.wait()
        logger.info("starting %d workers at %s", worker_count, config.cluster.format_api_url(config.address))

    async with asyncio.TaskGroup() as group:
        await asyncio.wait([group.create_task(log_start())], timeout=MAX_WORKER_DELAY_SECONDS)
        marker_file = None if is_initialized.is_set() else str(_get_marker_path(config))
        if marker_file and worker_count:
            logger.warning(
                "until the store is initialized or migrated, this node accepts only emergency stops"
            )
        (config.data_directory / "state").mkdir(exist_ok=True)
        for index, role in enumerate(list_worker_roles(worker_count)):
            process = create_worker_process(
                config, index, role=role, can_replace_key=key.can_replace_key, store_marker_file=marker_file
            )
            group.create_task(_supervise_worker(process))
            if index == 0 and exchange:
                await _wait_for_voting(exchange.local)


async def _wait_for_voting(report: NodeReport) -> None:
    """Leave the cores to a member that is catching up: until it votes, another failure can end the quorum."""
    with suppress(TimeoutError):
        async with asyncio.timeout(MAX_WORKER_DELAY_SECONDS):
            while report.state is not MemberState.VOTING:
                await asyncio.sleep(POLL_SECONDS)


def list_worker_roles(worker_count: int) -> list[CoordinatorRole]:
    if worker_count < MIN_WORKERS_WITH_PLANNER:
        return [CoordinatorRole.COMBINED] * worker_count
    return [CoordinatorRole.SERVER] * worker_count + [CoordinatorRole.PLANNER]


async def _supervise_worker(process: ManagedProcess) -> None:
    loop = asyncio.get_running_loop()
    delay_seconds = MIN_RESTART_SECONDS
    try:
        while True:
            start_time = loop.time()
            process.start()
            await process.wait_for_exit()
            if loop.time() - start_time > STABLE_UPTIME_SECONDS:
                delay_seconds = MIN_RESTART_SECONDS
            logger.error("worker %s exited with code %s; restarting it", process.name, process.exit_code)
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RESTART_SECONDS)
    finally:
        await process.stop()
