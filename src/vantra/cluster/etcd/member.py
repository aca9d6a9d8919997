"""Supervise a node's etcd member, so that an old or empty disk never decides an election."""

import asyncio
import logging
import random
from collections.abc import Collection
from pathlib import Path

import msgspec

from vantra.cluster.children import create_member_process
from vantra.cluster.config import NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.admin import MemberClient, find_quorum_member
from vantra.cluster.etcd.maintenance import SpaceMaintainer
from vantra.cluster.etcd.member_disk import MemberDisk
from vantra.cluster.etcd.membership import promote_learner, register_learner
from vantra.cluster.etcd.peer_timeouts import maintain_peer_timeouts, reset_peer_streams
from vantra.cluster.etcd.raft_log import LogState, read_log_state
from vantra.cluster.etcd.recovery_rules import MemberState, Start, decide_start
from vantra.cluster.etcd.reports import ReportExchange
from vantra.cluster.process import ManagedProcess
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import StoreError

POLL_SECONDS = 0.2
RESTART_DELAY_SECONDS = 1.0
LAG_CHECK_SECONDS = 1.0
# A member reports its membership only after this time without a quorum, when it has replayed its log.
ELECTION_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


class MemberSupervisor:
    def __init__(
        self, config: NodeConfig, executable: Path, exchange: ReportExchange, lost_names: Collection[str]
    ) -> None:
        self._config = config
        self._executable = executable
        self._exchange = exchange
        self._report = exchange.local
        self._lost_names = lost_names
        self._disk = MemberDisk(config)
        self._gateway = EtcdGateway(config.create_etcd_context())
        self._client, *self._peers = (MemberClient(self._gateway, url) for url in config.etcd_endpoints)
        self._process: ManagedProcess | None = None
        self._is_disk_verified = False
        self._last_blocker = ""

    async def run(self) -> None:
        try:
            while True:
                try:
                    await self._monitor_member(await self._start_member())
                except (ClusterError, StoreError, OSError) as error:
                    logger.warning("starting the etcd member failed and will be retried: %s", error)
                finally:
                    await self._stop_member()
                await asyncio.sleep(RESTART_DELAY_SECONDS)
        finally:
            await self._gateway.close()

    async def _start_member(self) -> ManagedProcess:
        while not self._disk.has_free_space():
            self._log_blocker(
                f"{self._config.data_directory} has less free space than "
                f"min_free_bytes={self._config.settings.min_free_bytes}"
            )
            await asyncio.sleep(RESTART_DELAY_SECONDS)
        if self._disk.consume_shutdown_record(await self._read_log_state()):
            self._is_disk_verified = True
            return self._start_voter("its log is unchanged since it stopped")
        while True:
            self._report.state = MemberState.WAITING
            if peer := await find_quorum_member(self._peers):
                # Each node announces before it reads, so two connected nodes never both proceed.
                self._report.state = MemberState.REJOINING
                reports = await self._exchange.collect_reports()
                if sum(report.state is MemberState.REJOINING for report in reports.values() if report) == 1:
                    return await self._rejoin_cluster(peer)
                self._report.state = MemberState.WAITING
                self._log_blocker("another node is rejoining")
            else:
                reports = await self._exchange.collect_reports()
                decision = decide_start(self._config.name, reports, self._lost_names)
                if isinstance(decision, Start):
                    if decision.existing_members:
                        self._disk.set_current_copy(self._disk.get_unused_copy())
                    return self._start_voter("no waiting voter has a newer log", decision.existing_members)
                self._log_blocker(decision.reason, reports=msgspec.to_builtins(reports))
            await asyncio.sleep(POLL_SECONDS * random.uniform(0.5, 1.5))

    def _start_voter(self, reason: str, existing_members: Collection[str] | None = None) -> ManagedProcess:
        logger.info("starting the etcd member at %s: %s", self._report.position or "an empty log", reason)
        process = self._start_process(self._disk.get_current_copy(), existing_members)
        self._report.state = MemberState.VOTING
        return process

    def _start_process(self, copy: Path, existing_members: Collection[str] | None) -> ManagedProcess:
        nodes = [node for node in self._config.cluster.nodes if node.name in (existing_members or ())]
        self._process = create_member_process(
            self._config,
            self._executable,
            copy,
            peer_urls={node.name: node.etcd_peer_url for node in nodes},
            extra_options={"initial-cluster-state": "existing" if existing_members else "new"},
        )
        self._process.start()
        return self._process

    async def _rejoin_cluster(self, peer: MemberClient) -> ManagedProcess:
        logger.info("the other members have a quorum; copying their data as a learner")
        learner_id = await register_learner(self._config, peer)
        await asyncio.to_thread(self._disk.delete_other_copies)  # Left by interrupted attempts.
        copy = self._disk.get_unused_copy()
        process = self._start_process(copy, [node.name for node in self._config.cluster.nodes])
        # The copy becomes current before the promotion, after which it acknowledges writes.
        await promote_learner(
            learner_id, process, self._client, peer, lambda: self._disk.set_current_copy(copy)
        )
        await self._read_log_state()
        self._report.state = MemberState.VOTING
        return process

    async def _monitor_member(self, process: ManagedProcess) -> None:
        async with asyncio.TaskGroup() as group:
            maintainer = SpaceMaintainer(self._config, self._client, self._disk, self._exchange)
            tasks = [group.create_task(maintainer.run())]
            if pid := process.pid:
                client_port = self._config.address.etcd_client_port
                tasks.append(group.create_task(maintain_peer_timeouts(pid, client_port)))
                tasks.append(group.create_task(self._reset_stalled_streams(pid)))
            try:
                await self._monitor_quorum(process)
            except OSError as error:
                logger.error("the etcd member's data is inaccessible: %s", error)
            for task in tasks:
                task.cancel()

    async def _reset_stalled_streams(self, pid: int) -> None:
        """Reset the member's streams while it lags behind a quorum, with backoff for a slow link."""
        address, delay_seconds = self._config.address, LAG_CHECK_SECONDS
        while True:
            await asyncio.sleep(delay_seconds)
            # The second local read excludes an election that ended between the first two reads.
            if (
                await self._client.has_quorum()
                or not await find_quorum_member(self._peers)
                or await self._client.has_quorum()
            ):
                delay_seconds = LAG_CHECK_SECONDS
            else:
                logger.warning("the etcd member lags behind a quorum; resetting its peer streams")
                reset_peer_streams(pid, address.etcd_client_port, address.etcd_peer_port)
                delay_seconds *= 2

    async def _monitor_quorum(self, process: ManagedProcess) -> None:
        """Return when the member has to be started again."""
        loop = asyncio.get_running_loop()
        last_quorum_time = loop.time()
        has_recovered = False
        while process.is_running:
            has_quorum = await self._client.has_quorum()
            if not self._report.has_history:
                await self._read_log_state()
            if has_quorum:
                last_quorum_time, self._report.members = loop.time(), None
                if not has_recovered:
                    has_recovered = True
                    await self._complete_recovery()
            elif loop.time() - last_quorum_time > ELECTION_TIMEOUT_SECONDS:
                await self._read_log_state()
                self._report.members = await self._exchange.fetch_local_members()
                role = (self._report.members or {}).get(self._config.name)
                if role and role.is_learner and await find_quorum_member(self._peers):
                    logger.warning("the etcd member's promotion was interrupted; it will rejoin")
                    return
            await asyncio.sleep(RESTART_DELAY_SECONDS if has_recovered else POLL_SECONDS)
        logger.error("the etcd member exited with code %s", process.exit_code)

    async def _complete_recovery(self) -> None:
        await asyncio.to_thread(self._disk.delete_other_copies)
        self._is_disk_verified = True
        self._lost_names = ()  # The operator's assertion covers one recovery.
        self._last_blocker = ""
        logger.info("the etcd member is up to date and voting")

    async def _stop_member(self) -> None:
        self._report.state, self._report.members = MemberState.STOPPED, None
        # A member that exited by itself may have done so because its disk was damaged or replaced.
        is_clean_stop = self._is_disk_verified and self._process is not None and self._process.is_running
        if self._process:
            await self._process.stop()
            self._process = None
        if is_clean_stop and (log_state := await self._read_log_state()):
            self._disk.save_shutdown_record(log_state)
        self._is_disk_verified = False

    async def _read_log_state(self) -> LogState | None:
        log_state = await asyncio.to_thread(read_log_state, self._disk.get_current_copy())
        self._report.position = log_state.position if log_state else None
        self._report.member_id = log_state.member_id if log_state else 0
        return log_state

    def _log_blocker(self, blocker: str, **fields: object) -> None:
        if blocker != self._last_blocker:
            logger.warning("the etcd member is waiting: %s", blocker, extra=fields)
        self._last_blocker = blocker
