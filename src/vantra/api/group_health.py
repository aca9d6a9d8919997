"""The state of each data group, as its members report it when a request asks."""

import asyncio
import math
import ssl
from contextlib import suppress

import msgspec

from vantra.api.settings import ServerSettings
from vantra.store.etcd_gateway import EtcdGateway, MemberStatus
from vantra.store.etcd_selector import probe_member
from vantra.store.group_identity import load_group_identity
from vantra.store.interface import Store, StoreError

CACHE_SECONDS = 2.0
TIMEOUT_SECONDS = 1.0


class DataGroupStatus(msgspec.Struct, frozen=True):
    index: int
    is_available: bool  # It has a quorum, and is the etcd that the control etcd has recorded.
    is_full: bool  # It refuses writes for space.
    member_count: int
    voting_member_count: int  # Of those that have caught up with the quorum.
    used_bytes: int  # 0 if it is not available.


class GroupHealth:
    def __init__(self, settings: ServerSettings, control: Store) -> None:
        self._endpoints = settings.data_group_endpoints
        self._local_indexes = settings.local_group_indexes
        self._control = control
        tls = settings.etcd_tls if self._endpoints else None
        self._gateway = EtcdGateway(tls.create_context(ssl.Purpose.SERVER_AUTH) if tls else None)
        self._cluster_ids: tuple[int, ...] = ()
        self._voted_indexes: set[int] = (
            set()
        )  # The groups in which the node's member has voted since the start.
        self._statuses: list[DataGroupStatus] = []
        self._expiry_time = -math.inf
        self._lock = asyncio.Lock()

    async def list_statuses(self) -> list[DataGroupStatus]:
        async with self._lock:
            if self._endpoints and asyncio.get_running_loop().time() >= self._expiry_time:
                await self._load_cluster_ids()
                self._statuses = await asyncio.gather(*map(self._read_group, range(len(self._endpoints))))
                self._expiry_time = asyncio.get_running_loop().time() + CACHE_SECONDS
        return self._statuses

    async def find_lagging_group(self) -> int | None:
        """Return a group in which this node's own member does not vote, or has not caught up.

        A running member does not count if its whole group has lost its quorum since the worker started.
        Otherwise a load balancer would drop all of that group's nodes, which still deliver stops.
        """
        if self._local_indexes:
            await self._load_cluster_ids()
        for index in self._local_indexes:
            if await self._read_voter(index, self._endpoints[index][0]):
                self._voted_indexes.add(index)
            elif not (index in self._voted_indexes and await self._is_waiting_for_quorum(index)):
                return index
        return None

    async def wait_for_first_votes(self) -> None:
        while await self.find_lagging_group() is not None:
            await asyncio.sleep(CACHE_SECONDS)

    async def close(self) -> None:
        await self._gateway.close()

    async def _load_cluster_ids(self) -> None:
        """No worker outlives a restore, so they are constant."""
        if not self._cluster_ids:
            with suppress(StoreError, TimeoutError):
                identity = await asyncio.wait_for(load_group_identity(self._control), TIMEOUT_SECONDS)
                self._cluster_ids = identity.cluster_ids

    async def _is_waiting_for_quorum(self, index: int) -> bool:
        with suppress(StoreError):
            await self._gateway.read_metrics(self._endpoints[index][0])
            return not (await self._read_group(index)).is_available
        return False

    async def _read_group(self, index: int) -> DataGroupStatus:
        members = await asyncio.gather(*(self._read_voter(index, x) for x in self._endpoints[index]))
        voters = [member for member in members if member]
        is_full = any(voter.has_space_alarm for voter in voters)
        used_bytes = max((voter.db_size_in_use for voter in voters), default=0)
        return DataGroupStatus(index, bool(voters), is_full, len(members), len(voters), used_bytes)

    async def _read_voter(self, index: int, endpoint: str) -> MemberStatus | None:
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(TIMEOUT_SECONDS):
                header = await probe_member(self._gateway, endpoint)
                if self._cluster_ids[index : index + 1] == (header.cluster_id,):
                    return await self._gateway.send_request(endpoint, "maintenance/status", {}, MemberStatus)
        return None
