"""Supervise a node's etcd member, so that an old or empty disk never decides an election."""

import asyncio
import errno
import logging
import random
import secrets
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from vantra.cluster.children import create_member_process
from vantra.cluster.config import NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.admin import MemberClient, find_quorum_member
from vantra.cluster.etcd.binary import read_etcd_version
from vantra.cluster.etcd.divergence import replace_damaged_leader, wait_for_divergence
from vantra.cluster.etcd.history import History, read_history
from vantra.cluster.etcd.host_list import (
    has_other_hosts,
    list_peer_urls,
    monitor_host_lists,
    remove_unknown_members,
)
from vantra.cluster.etcd.leader_placement import Voter, transfer_if_slow
from vantra.cluster.etcd.log_repair import repair_log
from vantra.cluster.etcd.maintenance import SpaceMaintainer
from vantra.cluster.etcd.member_disk import MemberDisk
from vantra.cluster.etcd.membership import (
    abort_stalled_copy,
    promote_learner,
    register_learner,
    restart_stalled_learner,
)
from vantra.cluster.etcd.peer_proxy import get_proxy_environment
from vantra.cluster.etcd.peer_timeouts import maintain_peer_timeouts, reset_peer_streams, start_timeout_proxy
from vantra.cluster.etcd.raft_log import LogState, read_log_state
from vantra.cluster.etcd.recovery_rules import (
    MemberState,
    NodeReport,
    Repair,
    Start,
    Stop,
    decide_running,
    decide_start,
)
from vantra.cluster.etcd.reports import ReportExchange
from vantra.cluster.etcd.slow_leader import resign_if_slow
from vantra.cluster.process import ManagedProcess
from vantra.coordinator.membership.epochs import load_epoch_id
from vantra.files import DAMAGE_ERRNOS
from vantra.store.etcd import EtcdStore
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import StoreError

POLL_SECONDS = 0.2
RESTART_DELAY_SECONDS = 1.0
LAG_CHECK_SECONDS = 1.0
# A member lags only behind a peer that answers this fast. On slow disks, all members answer late at times.
FAST_PEER_SECONDS = 0.5
# A member reports its membership only after this time without a quorum, when it has replayed its log.
ELECTION_TIMEOUT_SECONDS = 5.0
# A disk counts as damaged after this many consecutive errors of etcd, each within the stable uptime.
MAX_FAILURE_COUNT = 3
STABLE_UPTIME_SECONDS = 60.0
DAMAGED_RETRY_SECONDS = 10.0
# Longer than one attempt of a waiting node to announce its rejoin, even if its requests to a peer time out.
STALLED_COPY_RETRY_SECONDS = 10.0
# These errors of a read concern the file, and not the process, so the disk counts as damaged at once.
_DAMAGE_ERRNOS = DAMAGE_ERRNOS | {errno.EACCES}

_Result = TypeVar("_Result")

logger = logging.getLogger(__name__)


class MemberSupervisor:
    def __init__(
        self, config: NodeConfig, executable: Path, exchange: ReportExchange, lost_names: Collection[str]
    ) -> None:
        self._config = config
        self._executable = executable
        self._exchange = exchange
        self._report = exchange.local
        self._report.lost_names = tuple(lost_names)
        self._report.bootstrap_token = secrets.token_hex(16)
        self._report.quota_bytes = config.cluster.quota_bytes
        self._report.peer_urls = list_peer_urls(config)
        self._disk = MemberDisk(config)
        self._etcd_context = config.create_etcd_context()
        self._gateway = EtcdGateway(self._etcd_context)
        self._client, *self._peers = (MemberClient(self._gateway, url) for url in config.etcd_endpoints)
        self._proxy: asyncio.Server | None = None
        self._process: ManagedProcess | None = None
        self._is_disk_verified = False
        self._has_diverged = False
        self._failure_count = 0
        self._last_blocker = ""

    async def run(self) -> None:
        try:
            self._proxy = await start_timeout_proxy(self._config.peers, read_etcd_version(self._executable))
            while True:
                try:
                    if repair := await self._monitor_member(await self._start_member()):
                        await self._repair_membership(repair)
                except (ClusterError, StoreError, OSError) as error:
                    logger.warning("starting the etcd member failed and will be retried: %s", error)
                finally:
                    await self._stop_member()
                await asyncio.sleep(RESTART_DELAY_SECONDS)
        finally:
            await self._gateway.close()
            if self._proxy:
                self._proxy.close()

    async def monitor_host_lists(self) -> None:
        await monitor_host_lists(self._config, self._client, self._exchange)

    async def _start_member(self) -> ManagedProcess:
        await self._wait_for_free_space()
        if await asyncio.to_thread(self._disk.consume_shutdown_record, await self._read_log_state()):
            await self._read_history()
            await self._collect_reports()
            self._is_disk_verified = True
            return self._start_voter("its log is unchanged since it stopped")
        is_history_read = False  # That reads the whole database, so a rejoin does not wait for it.
        while True:
            peer = await find_quorum_member(self._peers)
            if peer and not await self._make_space_for_copy(peer):
                self._report.state = MemberState.WAITING if is_history_read else MemberState.STOPPED
            elif peer:
                # Each node announces before it reads, so two connected nodes never both proceed.
                self._report.state = MemberState.REJOINING
                reports, has_duplicate = await asyncio.gather(
                    self._collect_reports(), self._exchange.has_duplicate()
                )
                quorum_name = self._config.peers[self._peers.index(peer)].name
                is_removed = quorum_name in self._exchange.other_group_names or has_other_hosts(
                    self._config, reports, quorum_name
                )
                self._report.is_excluded = is_removed or has_duplicate
                rejoining_count = sum(x.state is MemberState.REJOINING for x in reports.values() if x)
                if rejoining_count == 1 and not self._report.is_excluded:
                    return await self._rejoin_cluster(peer)
                self._report.state = MemberState.WAITING if is_history_read else MemberState.STOPPED
                self._log_blocker(
                    "the running nodes have other hosts than node.json; was this host removed or replaced?"
                    if is_removed
                    else f"another machine runs as {self._config.name}; is this the right node directory?"
                    if has_duplicate
                    else "another node is rejoining"
                )
            else:
                if not is_history_read:
                    await self._read_history()
                    is_history_read = True
                self._report.state = MemberState.WAITING
                reports = await self._collect_reports()
                decision = decide_start(self._config.name, reports, self._report.lost_names)
                if isinstance(decision, Start):
                    return self._apply_start(decision)
                self._log_blocker(decision.reason, reports=msgspec.to_builtins(reports))
                if decision.has_too_few_disks and self._report.is_damaged:
                    await asyncio.sleep(DAMAGED_RETRY_SECONDS)  # The cause may lie outside the disk.
                    self._report.state, self._failure_count = MemberState.STOPPED, MAX_FAILURE_COUNT - 1
                    raise ClusterError("too few disks are intact, so the damaged one is tried again")
            await asyncio.sleep(POLL_SECONDS * random.uniform(0.5, 1.5))

    async def _collect_reports(self) -> dict[str, NodeReport | None]:
        """Also adopt the highest quota, because one member with a lower one stops the writes of all."""
        reports = await self._exchange.collect_reports()
        quota_bytes = max(report.quota_bytes for report in reports.values() if report)
        if quota_bytes > self._config.cluster.quota_bytes:
            logger.warning(
                "using another node's higher cluster.quota_bytes=%d; update node.json", quota_bytes
            )
            cluster = replace(self._config.cluster, quota_bytes=quota_bytes)
            self._config = replace(self._config, settings=replace(self._config.settings, cluster=cluster))
        return reports

    async def _wait_for_free_space(self) -> None:
        while not self._disk.has_free_space():
            if peer := await find_quorum_member(self._peers):
                await self._discard_other_copies(await self._fetch_history(peer))
            elif await self._read_log_state():
                await self._discard_other_copies(await self._read_history())
                if not self._disk.has_free_space() and self._disk.release_restart_reserve():
                    logger.warning("the disk is almost full, but no quorum serves reads without this node")
                    return
            if not self._disk.has_free_space():
                self._log_blocker(
                    f"{self._config.data_directory} has less free space than "
                    f"min_free_bytes={self._config.settings.min_free_bytes}"
                )
                await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def _make_space_for_copy(self, peer: MemberClient) -> bool:
        """A learner that cannot save its copy would keep every other node from rejoining."""
        database_bytes = (await peer.get_status()).db_size
        if not self._disk.has_space_for_copy(database_bytes):
            await self._discard_other_copies(await self._fetch_history(peer))
        if not self._disk.has_space_for_copy(database_bytes):
            self._disk.release_restart_reserve()
        if not (has_space := self._disk.has_space_for_copy(database_bytes)):
            self._log_blocker(
                f"{self._config.data_directory} has too little free space for etcd's log and a new copy",
                database_bytes=database_bytes,
            )
        return has_space

    async def _abort_copy_without_space(
        self, process: ManagedProcess, peer: MemberClient, copy: Path
    ) -> None:
        """etcd keeps running if it cannot save the leader's snapshot."""
        while True:
            await asyncio.sleep(RESTART_DELAY_SECONDS)
            with suppress(StoreError, FileNotFoundError):
                if not self._disk.has_space_for_copy((await peer.get_status()).db_size, copy):
                    logger.error("%s has too little free space for the copy", self._config.data_directory)
                    process.kill()
                    return

    def _apply_start(self, start: Start) -> ManagedProcess:
        if start.existing_members:
            self._set_current_copy(self._disk.get_unused_copy())
            self._report.position, self._report.member_id, self._report.history = None, 0, History()
        elif self._report.position is None:  # Members with different tokens have different cluster ids.
            self._report.bootstrap_token = start.bootstrap_token or self._config.cluster.id
            self._disk.save_bootstrap_token(self._report.bootstrap_token)
        return self._start_voter("no waiting voter has a newer log", start.existing_members)

    def _start_voter(self, reason: str, existing_members: Collection[str] | None = None) -> ManagedProcess:
        logger.info("starting the etcd member at %s: %s", self._report.position or "an empty log", reason)
        process = self._start_process(self._disk.get_current_copy(), existing_members)
        self._report.state = MemberState.VOTING
        return process

    def _start_process(self, copy: Path, existing_members: Collection[str] | None) -> ManagedProcess:
        nodes = [node for node in self._config.cluster.nodes if node.name in (existing_members or ())]
        environment = None
        if self._proxy:  # etcd's JSON gateway dials the member's own client port.
            listener = replace(self._config.address, host=self._config.settings.listen_host)
            environment = get_proxy_environment(self._proxy) | {
                "NO_PROXY": urlsplit(listener.etcd_client_url).netloc
            }
        self._process = create_member_process(
            self._config,
            self._executable,
            copy,
            peer_urls={node.name: node.etcd_peer_url for node in nodes},
            extra_options={
                "initial-cluster-state": "existing" if existing_members else "new",
                "initial-cluster-token": self._report.bootstrap_token,
            },
            extra_environment=environment,
        )
        self._process.start()
        return self._process

    async def _rejoin_cluster(self, peer: MemberClient) -> ManagedProcess:
        logger.info("the other members have a quorum; copying their data as a learner")
        history = await self._fetch_history(peer)
        await self._discard_other_copies(history)  # Left by interrupted attempts.
        old_copy = None if self._report.is_damaged else self._disk.get_current_copy()
        await replace_damaged_leader(self._config, self._peers, self._exchange, old_copy)
        learner_id = await register_learner(self._config, peer)
        copy = self._disk.get_unused_copy()
        process = self._start_process(copy, [node.name for node in self._config.cluster.nodes])
        restart = asyncio.create_task(restart_stalled_learner(process, self._client, copy))
        space_check = asyncio.create_task(self._abort_copy_without_space(process, peer, copy))
        progress_check = asyncio.create_task(abort_stalled_copy(process, peer, self._exchange, copy))
        try:  # The copy becomes current before the promotion, after which it acknowledges writes.
            await promote_learner(
                learner_id, process, self._client, peer, lambda: self._set_current_copy(copy)
            )
        except ClusterError:
            if progress_check.done():
                self._report.state = MemberState.STOPPED
                await asyncio.sleep(STALLED_COPY_RETRY_SECONDS)
            raise
        finally:
            for task in (restart, space_check, progress_check):
                task.cancel()
        await self._read_log_state()
        self._report.state, self._report.history = MemberState.VOTING, history
        return process

    def _set_current_copy(self, copy: Path) -> None:
        self._disk.set_current_copy(copy)
        self._failure_count, self._report.is_damaged = 0, False

    async def _repair_membership(self, repair: Repair) -> None:
        logger.warning("the etcd member has the newest log; making %s a voter", repair.voter_name)
        await self._stop_member()
        peer_urls = {node.name: node.etcd_peer_url for node in self._config.cluster.nodes}
        await asyncio.to_thread(repair_log, self._disk.get_current_copy(), repair, peer_urls)

    async def _monitor_member(self, process: ManagedProcess) -> Repair | None:
        repair = None
        async with asyncio.TaskGroup() as group:
            maintainer = SpaceMaintainer(self._config, self._client, self._disk, self._exchange)
            local = Voter(self._config.address, self._client)
            peers = list(map(Voter, self._config.peers, self._peers))
            tasks = [
                group.create_task(maintainer.run()),
                group.create_task(transfer_if_slow(local, peers, self._exchange)),
                group.create_task(
                    resign_if_slow(self._config, self._client, process, self._exchange.fetch_quorum_loss)
                ),
                group.create_task(self._detect_divergence()),
                group.create_task(remove_unknown_members(self._config, self._client, self._exchange)),
            ]
            if pid := process.pid:
                client_port = self._config.address.etcd_client_port
                tasks.append(group.create_task(maintain_peer_timeouts(pid, client_port)))
                tasks.append(group.create_task(self._reset_stalled_streams(pid)))
            try:
                repair = await self._monitor_quorum(process)
            except OSError as error:
                logger.error("the etcd member's data is inaccessible: %s", error)
            for task in tasks:
                task.cancel()
        return repair

    async def _detect_divergence(self) -> None:
        await wait_for_divergence(self._config, [self._client, *self._peers], self._exchange)
        logger.error(
            "the etcd member's data differs from that of a quorum or an intact leader, and counts as damaged"
        )
        self._has_diverged = True

    async def _reset_stalled_streams(self, pid: int) -> None:
        """Reset the member's streams while it lags behind a quorum, with backoff for a slow link."""
        address, delay_seconds = self._config.address, LAG_CHECK_SECONDS
        while True:
            await asyncio.sleep(delay_seconds)
            # The second local read excludes an election that ended between the first two reads.
            if (
                await self._client.has_quorum()
                or not await find_quorum_member(self._peers, FAST_PEER_SECONDS)
                or await self._client.has_quorum()
            ):
                delay_seconds = LAG_CHECK_SECONDS
            else:
                logger.warning("the etcd member lags behind a quorum; resetting its peer streams")
                reset_peer_streams(pid, address.etcd_client_port, address.etcd_peer_port)
                delay_seconds *= 2

    async def _monitor_quorum(self, process: ManagedProcess) -> Repair | None:
        """Return when the member has to be started again, after the repair if one is returned."""
        loop = asyncio.get_running_loop()
        start_time = last_quorum_time = loop.time()
        has_recovered = False
        while process.is_running:
            if self._has_diverged:
                self._has_diverged = self._is_disk_verified = False
                self._failure_count = MAX_FAILURE_COUNT
                return None
            has_quorum = await self._client.has_quorum()
            if not self._report.has_history:
                await self._read_log_state()
            if loop.time() - start_time > STABLE_UPTIME_SECONDS:
                self._failure_count = 0
            if has_quorum:
                last_quorum_time, self._report.members = loop.time(), None
                with suppress(StoreError):
                    if not (has_recovered and self._report.history.epoch_id):
                        self._report.history = await self._fetch_history(self._client)
                    if not has_recovered:
                        await self._complete_recovery()
                        has_recovered = True
            elif loop.time() - last_quorum_time > ELECTION_TIMEOUT_SECONDS and (
                decision := await self._decide_without_quorum()
            ):
                self._is_disk_verified = False  # A shutdown record would bypass the rules.
                if isinstance(decision, Repair):
                    return decision
                logger.warning("stopping the etcd member: %s", decision.reason)
                return None
            await asyncio.sleep(RESTART_DELAY_SECONDS if has_recovered else POLL_SECONDS)
        logger.error("the etcd member exited with code %s", process.exit_code)
        # A signal has a negative code, and a member that was removed exits with 0.
        if (process.exit_code or 0) > 0:
            self._failure_count += 1
            if self._failure_count >= MAX_FAILURE_COUNT:
                logger.error("etcd fails on %s, which counts as damaged", self._disk.get_current_copy())
        return None

    async def _decide_without_quorum(self) -> Stop | Repair | None:
        await self._read_log_state()
        self._report.members = await self._exchange.fetch_local_members()
        role = (self._report.members or {}).get(self._config.name)
        if role and role.is_learner and await find_quorum_member(self._peers):
            return Stop("its promotion was interrupted, so it will rejoin")
        if self._report.position and not self._report.history.cluster_id:  # It started with an empty log.
            await self._read_history()
        reports = await self._exchange.collect_reports()
        if isinstance(decision := decide_running(self._config.name, reports), Repair):
            # The decision accepted these nodes as lost, and the restart has to as well.
            self._report.lost_names = tuple(name for name, report in reports.items() if report is None)
        return decision

    async def _complete_recovery(self) -> None:
        await self._discard_other_copies(self._report.history)
        self._is_disk_verified, self._report.is_excluded = True, False
        self._report.lost_names = ()  # The operator's assertion covers one recovery.
        self._last_blocker = ""
        logger.info("the etcd member is up to date and voting")

    async def _discard_other_copies(self, history: History) -> None:
        await asyncio.to_thread(self._disk.discard_other_copies, history)

    async def _stop_member(self) -> None:
        self._report.state, self._report.members = MemberState.STOPPED, None
        # A member that exited by itself may have done so because its disk was damaged or replaced.
        is_clean_stop = self._is_disk_verified and self._process is not None and self._process.is_running
        if self._process:
            await self._process.stop()
            self._process = None
        if is_clean_stop and (log_state := await self._read_log_state()):
            await asyncio.to_thread(self._disk.save_shutdown_record, log_state)
        self._is_disk_verified = False

    async def _read_log_state(self) -> LogState | None:
        is_damaged, log_state = self._failure_count >= MAX_FAILURE_COUNT, None
        if not is_damaged:
            log_state = await self._read_current_copy(read_log_state)
        self._report.is_damaged = is_damaged
        self._report.position = log_state.position if log_state else None
        self._report.member_id = log_state.member_id if log_state else 0
        if log_state:
            self._report.bootstrap_token = self._disk.read_bootstrap_token() or self._config.cluster.id
        return log_state

    async def _read_history(self) -> History:
        self._report.history = (
            await self._read_current_copy(read_history) if self._report.position else History()
        )
        return self._report.history

    async def _read_current_copy(self, read: Callable[[Path], _Result]) -> _Result:
        """An `OSError` ends this start of the member. The next one reports the damage."""
        copy = self._disk.get_current_copy()
        try:
            return await asyncio.to_thread(read, copy)
        except OSError as error:
            if error.errno in _DAMAGE_ERRNOS:
                logger.error("%s is unreadable, and counts as damaged: %s", copy, error)
                self._failure_count = MAX_FAILURE_COUNT
            raise

    async def _fetch_history(self, member: MemberClient) -> History:
        """Return the history of the quorum of `member`. For a removed host, other members have another."""
        store = EtcdStore([member.endpoint], self._etcd_context)
        try:
            return History((await member.get_status()).header.cluster_id, await load_epoch_id(store))
        finally:
            await store.close()

    def _log_blocker(self, blocker: str, **fields: object) -> None:
        if blocker != self._last_blocker:
            logger.warning("the etcd member is waiting: %s", blocker, extra=fields)
        self._last_blocker = blocker
