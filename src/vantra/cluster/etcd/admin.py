"""etcd's membership and maintenance calls."""

import asyncio
import re
from collections.abc import AsyncIterator, Sequence

import msgspec

from vantra.cluster.config import NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.binary import is_supported_version
from vantra.store.etcd import RETRY_TIMEOUT_SECONDS
from vantra.store.etcd_gateway import EtcdGateway, MemberStatus
from vantra.store.etcd_selector import PROBE_TIMEOUT_SECONDS, probe_member
from vantra.store.interface import StoreError

DEFRAGMENTATION_TIMEOUT_SECONDS = 600.0
VERSION_RETRY_SECONDS = 1.0
PAGE_SIZE = 200  # A value can have 512 KiB.
_UNUSED_KEY = b"\xff"


class Member(msgspec.Struct, rename={"id": "ID", "peer_urls": "peerURLs", "is_learner": "isLearner"}):
    id: int
    peer_urls: list[str]
    is_learner: bool = False


class Record(msgspec.Struct, frozen=True):
    """etcd's `KeyValue`. Its key includes the namespace, and may be damaged."""

    key: bytes = b""
    create_revision: int = 0
    mod_revision: int = 0
    version: int = 0
    value: bytes = b""


class _RecordPage(msgspec.Struct):
    kvs: tuple[Record, ...] = ()
    more: bool = False


class _PageOperation(msgspec.Struct):
    response_range: _RecordPage


class _PageReply(msgspec.Struct):
    responses: list[_PageOperation]


class _MemberList(msgspec.Struct):
    members: list[Member]


class _AddedMember(msgspec.Struct):
    member: Member


class _Alarm(msgspec.Struct, rename={"member_id": "memberID"}):
    alarm: str
    member_id: int = 0


class _AlarmList(msgspec.Struct):
    alarms: tuple[_Alarm, ...] = ()


class MemberClient:
    """Calls to the member at `endpoint`. Each raises `StoreError` on failure and is not retried."""

    def __init__(self, gateway: EtcdGateway, endpoint: str) -> None:
        self._gateway = gateway
        self.endpoint = endpoint.rstrip("/")

    async def has_quorum(self, timeout_seconds: float = PROBE_TIMEOUT_SECONDS) -> bool:
        try:
            await probe_member(self._gateway, self.endpoint, timeout_seconds=timeout_seconds)
        except StoreError:
            return False
        return True

    async def get_status(self) -> MemberStatus:
        return await self._gateway.send_request(self.endpoint, "maintenance/status", {}, MemberStatus)

    async def read_metrics(self) -> str:
        return await self._gateway.read_metrics(self.endpoint)

    async def is_leader(self) -> bool:
        status = await self.get_status()
        return status.leader == status.header.member_id

    async def list_members(self) -> list[Member]:
        await probe_member(self._gateway, self.endpoint)  # etcd 3.4 lists members from its local state.
        reply = await self._gateway.send_request(self.endpoint, "cluster/member/list", {}, _MemberList)
        return reply.members

    async def read_record(self, key: bytes) -> Record | None:
        return next(iter((await self._read_page({"key": key})).kvs), None)

    async def iterate_records(self) -> AsyncIterator[Record]:
        """Yield all records, some twice. The pages have different revisions."""
        start_key = b"\0"
        while True:
            page = await self._read_page({"key": start_key, "range_end": b"\0", "limit": PAGE_SIZE})
            for record in page.kvs:
                yield record
            if not page.more:
                return
            # One damaged key cannot move the median of three beyond the page.
            start_key = max(start_key, sorted(x.key for x in page.kvs[-3:])[1]) + b"\0"

    async def add_member(self, peer_url: str, *, is_learner: bool) -> Member:
        request = {"peerURLs": [peer_url], "isLearner": is_learner}
        reply = await self._gateway.send_request(self.endpoint, "cluster/member/add", request, _AddedMember)
        return reply.member

    async def remove_member(self, member_id: int) -> None:
        await self._send_command("cluster/member/remove", {"ID": str(member_id)})

    async def promote_member(self, member_id: int) -> None:
        await self._send_command("cluster/member/promote", {"ID": str(member_id)})

    async def transfer_leadership(self, member_id: int) -> None:
        await self._send_command("maintenance/transfer-leadership", {"targetID": str(member_id)})

    async def compact_history(self, revision: int) -> None:
        await self._send_command("kv/compaction", {"revision": revision})

    async def defragment_database(self) -> None:
        await self._gateway.send_request(
            self.endpoint, "maintenance/defragment", {}, dict, DEFRAGMENTATION_TIMEOUT_SECONDS
        )

    async def raise_space_alarm(self) -> None:
        await self._send_command("maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE"})

    async def clear_space_alarms(self) -> None:
        reply = await self._gateway.send_request(self.endpoint, "maintenance/alarm", {}, _AlarmList)
        for alarm in reply.alarms:
            if alarm.alarm == "NOSPACE":
                request = {"action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": str(alarm.member_id)}
                await self._send_command("maintenance/alarm", request)

    async def _read_page(self, request: object) -> _RecordPage:
        """Read as `EtcdStore` does. etcd may serve a read-only request from a buffer, which hides damage."""
        transaction = {
            "success": [{"request_range": request}],
            "failure": [{"request_delete_range": {"key": _UNUSED_KEY}}],
        }
        reply = await self._gateway.send_request(
            self.endpoint, "kv/txn", transaction, _PageReply, RETRY_TIMEOUT_SECONDS
        )
        return reply.responses[0].response_range

    async def _send_command(self, method: str, request: object) -> None:
        await self._gateway.send_request(self.endpoint, method, request, dict)


async def find_quorum_member(
    clients: Sequence[MemberClient], timeout_seconds: float = PROBE_TIMEOUT_SECONDS
) -> MemberClient | None:
    results = await asyncio.gather(*(client.has_quorum(timeout_seconds) for client in clients))
    return clients[results.index(True)] if any(results) else None


async def check_member_versions(config: NodeConfig) -> None:
    """Raise `ClusterError` as soon as a member of an external etcd reports an unsupported version."""
    gateway, endpoints = EtcdGateway(config.create_etcd_context()), list(config.etcd_endpoints)
    try:
        while endpoints:
            endpoint = endpoints.pop(0)
            try:
                version = (await MemberClient(gateway, endpoint).get_status()).version
            except StoreError:
                endpoints.append(endpoint)
                await asyncio.sleep(VERSION_RETRY_SECONDS)
                continue
            if not is_supported_version(tuple(map(int, re.findall(r"\d+", version)))):
                raise ClusterError(f"etcd at {endpoint} has the unsupported version {version}; upgrade it")
    finally:
        await gateway.close()
