"""Defragment the local member, and stop and resume writes as the quota or the disks fill and empty."""

import asyncio
import logging
from contextlib import suppress

from vantra.cluster.config import NodeConfig
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.member_disk import MemberDisk
from vantra.cluster.etcd.recovery_rules import MemberState, NodeReport, get_quorum_size
from vantra.cluster.etcd.reports import ReportExchange
from vantra.store.etcd_gateway import MemberStatus
from vantra.store.interface import CompactedError, StoreError

CHECK_INTERVAL_SECONDS = 1.0
RESUME_QUOTA_FRACTION = 0.9

logger = logging.getLogger(__name__)


class SpaceMaintainer:
    def __init__(
        self, config: NodeConfig, client: MemberClient, disk: MemberDisk, exchange: ReportExchange
    ) -> None:
        self._config = config
        self._client = client
        self._disk = disk
        self._exchange = exchange
        self._resume_bytes = RESUME_QUOTA_FRACTION * config.cluster.quota_bytes
        self._had_alarm = False
        self._compacted_revision = 0
        self._defragmented_revision = 0

    async def run(self) -> None:
        while True:
            with suppress(StoreError, OSError):
                await self._check_space()
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def _check_space(self) -> None:
        status = await self._client.get_status()
        local = self._exchange.local
        local.has_free_space = self._disk.has_free_space()
        local.database_bytes = status.db_size
        local.needs_defragmentation = self._needs_defragmentation(status)
        self._log_alarm_change(status)
        reports = await self._exchange.collect_reports()
        voters = {name: item for name, item in reports.items() if item and item.state is MemberState.VOTING}
        # One member at a time: the first in configuration order that needs it.
        first_name = next((name for name, report in voters.items() if report.needs_defragmentation), None)
        if first_name == self._config.name:
            logger.info("defragmenting the database of %d bytes", status.db_size)
            await self._client.defragment_database()
            self._defragmented_revision = self._compacted_revision
        await self._update_alarm(status, list(voters.values()))

    def _needs_defragmentation(self, status: MemberStatus) -> bool:
        """Defragmentation blocks the member, and etcd reuses free pages, so only a large file needs it."""
        if not self._disk.has_free_space(status.db_size_in_use):
            return False
        if status.has_space_alarm and status.db_size >= self._resume_bytes:
            # `db_size_in_use` counts freed pages until the next write, which the alarm prevents.
            has_compacted = self._defragmented_revision != self._compacted_revision
            return has_compacted or status.db_size_in_use < RESUME_QUOTA_FRACTION * self._resume_bytes
        return status.db_size > max(self._config.cluster.quota_bytes / 2, 2 * status.db_size_in_use)

    async def _update_alarm(self, status: MemberStatus, voters: list[NodeReport]) -> None:
        # A full disk on a minority stops at most those members. Otherwise writes stop before etcd fails.
        free_count = sum(report.has_free_space for report in voters)
        has_quorum_space = free_count >= get_quorum_size(len(self._config.cluster.nodes))
        if not status.has_space_alarm:
            if not has_quorum_space and not self._exchange.local.has_free_space:
                await self._client.raise_space_alarm()
        elif any(report.database_bytes >= self._resume_bytes for report in voters):
            with suppress(CompactedError):
                await self._client.compact_history(status.header.revision)
            self._compacted_revision = status.header.revision
        elif has_quorum_space:
            await self._client.clear_space_alarms()

    def _log_alarm_change(self, status: MemberStatus) -> None:
        if status.has_space_alarm and not self._had_alarm:
            logger.error(
                "the store is full and refuses writes: database_bytes=%d, quota_bytes=%d, has_free_space=%s",
                status.db_size,
                self._config.cluster.quota_bytes,
                self._exchange.local.has_free_space,
            )
        elif self._had_alarm and not status.has_space_alarm:
            logger.info("the store accepts writes again")
        self._had_alarm = status.has_space_alarm
