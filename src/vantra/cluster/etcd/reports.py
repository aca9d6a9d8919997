"""Exchange `NodeReport`s between supervisors over mutual TLS, independently of etcd's quorum."""

import asyncio
import secrets
import ssl
from typing import Any, Self

import aiohttp
import msgspec
from aiohttp import web

from vantra.cluster.certificates import is_issued_for_node
from vantra.cluster.config import NodeAddress, NodeConfig, create_mutual_context
from vantra.cluster.etcd.admin import Record
from vantra.cluster.etcd.member_disk import MemberDisk
from vantra.cluster.etcd.record_search import has_logged_write
from vantra.cluster.etcd.recovery_rules import MemberRole, MemberState, NodeReport
from vantra.cluster.etcd.slow_leader import measure_quorum_loss
from vantra.store.etcd_gateway import Reply

REPORT_TIMEOUT_SECONDS = 1.5
LOSS_TIMEOUT_SECONDS = 2.5  # The measurement, and one retransmitted handshake of the request.
HASH_TIMEOUT_SECONDS = 120.0  # The member reads its whole database.
SEARCH_TIMEOUT_SECONDS = 10.0  # The node reads its WAL, of about 320 MB.
# The query parameter of a supervisor that compares the hosts before it rejoins. Release 0.3.0 does not.
_HOST_CHECK_PARAMETER = "checks_hosts"


class DataHash(msgspec.Struct, frozen=True):
    """Of all keys and values up to a revision. It depends on the revision of the last compaction."""

    hash: int = 0
    compact_revision: int = 0


class _PeerMember(msgspec.Struct, rename={"peer_urls": "peerURLs", "is_learner": "isLearner"}):
    id: int
    peer_urls: list[str]
    is_learner: bool = False


class ReportExchange:
    """Serves `local` while the context is open."""

    def __init__(self, config: NodeConfig, local: NodeReport) -> None:
        self.local = local
        local.supervisor_id = secrets.token_hex(8)
        local.group_index = config.group_index
        # The nodes at whose address a member of another etcd last answered. They count as unreachable.
        self.other_group_names: set[str] = set()
        self._config = config
        application = web.Application()
        application.router.add_get("/v1/reports/{name}", self._handle_request)
        application.router.add_get("/v1/loss", self._handle_loss_request)
        application.router.add_post("/v1/wal-search", self._handle_search_request)
        self._runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=create_mutual_context(config.tls)),
            timeout=aiohttp.ClientTimeout(total=REPORT_TIMEOUT_SECONDS),
            raise_for_status=True,
        )

    async def __aenter__(self) -> Self:
        config = self._config
        context = create_mutual_context(config.tls, ssl.Purpose.CLIENT_AUTH)
        try:
            await self._runner.setup()
            host, port = config.bind_host, config.address.recovery_port
            await web.TCPSite(self._runner, host, port, ssl_context=context).start()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._session.close()
        await self._runner.cleanup()

    async def collect_reports(self) -> dict[str, NodeReport | None]:
        """Return each node's report in configuration order, with None for an unreachable node."""
        nodes = self._config.cluster.nodes
        reports = await asyncio.gather(*map(self._fetch_report, nodes))
        return {node.name: report for node, report in zip(nodes, reports, strict=True)}

    async def fetch_local_members(self) -> dict[str, MemberRole] | None:
        """Return the local member's view by node name. etcd's peer port serves it without a quorum."""
        members = await self._fetch_json(f"{self._config.address.etcd_peer_url}/members", list[_PeerMember])
        return {
            node.name: MemberRole(member.id, member.is_learner)
            for node in self._config.cluster.nodes
            for member in members or ()
            if node.etcd_peer_url in member.peer_urls
        } or None

    async def fetch_data_hash(
        self, node: NodeAddress, revision: int, timeout_seconds: float
    ) -> DataHash | None:
        """etcd's peer port serves it in every supported version, unlike its JSON gateway."""
        return await self._fetch_json(
            f"{node.etcd_peer_url}/members/hashkv",
            DataHash,
            json={"revision": revision},
            timeout=aiohttp.ClientTimeout(total=timeout_seconds),
        )

    async def fetch_quorum_loss(self, node: NodeAddress) -> float | None:
        timeout = aiohttp.ClientTimeout(total=LOSS_TIMEOUT_SECONDS)
        return await self._fetch_json(
            f"{node.format_url(node.recovery_port)}/v1/loss", float, timeout=timeout
        )

    async def is_write_logged(self, record: Record) -> bool:
        """Return whether the WAL of a reachable node has the key and value of `record`."""
        options: dict[str, Any] = {
            "method": "POST",
            "data": msgspec.msgpack.encode(record),
            "timeout": aiohttp.ClientTimeout(total=SEARCH_TIMEOUT_SECONDS),
        }
        urls = (f"{x.format_url(x.recovery_port)}/v1/wal-search" for x in self._config.peers)
        searches = (self._fetch_json(url, bool, **options) for url in urls)
        return any(await asyncio.gather(self._search_local_wal(record), *searches))

    async def has_duplicate(self) -> bool:
        """Return whether another supervisor answers under this node's name, at its configured address."""
        report = await self._request_report(self._config.address)
        return report is not None and report.supervisor_id != self.local.supervisor_id

    async def _fetch_report(self, node: NodeAddress) -> NodeReport | None:
        return self.local if node.name == self._config.name else await self._request_report(node)

    async def _request_report(self, node: NodeAddress) -> NodeReport | None:
        report = await self._fetch_json(
            f"{node.format_url(node.recovery_port)}/v1/reports/{node.name}",
            NodeReport,
            params={_HOST_CHECK_PARAMETER: 1},
        )
        if report and report.group_index != self.local.group_index:
            self.other_group_names.add(node.name)
            return None
        if report:
            self.other_group_names.discard(node.name)
        return report

    async def _search_local_wal(self, record: Record) -> bool:
        return await asyncio.to_thread(has_logged_write, MemberDisk(self._config).get_current_copy(), record)

    async def _fetch_json(
        self, url: str, reply_type: type[Reply], method: str = "GET", **options: Any
    ) -> Reply | None:
        try:
            async with self._session.request(method, url, **options) as response:
                return msgspec.json.decode(await response.read(), type=reply_type)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return None

    async def _handle_request(self, request: web.Request) -> web.Response:
        """A removed host may know this address under another name."""
        report, has_own_name = self.local, request.match_info["name"] == self._config.name
        if _HOST_CHECK_PARAMETER not in request.query and not self._is_configured_node(request):
            # A removed host of 0.3.0 would add voters and initialize the store, but it waits for these two.
            report = NodeReport(MemberState.REJOINING, has_pending_restore=True)
        elif not has_own_name and self._is_configured_node(request):
            raise web.HTTPNotFound
        return web.Response(body=msgspec.json.encode(report), content_type="application/json")

    def _is_configured_node(self, request: web.Request) -> bool:
        if (connection := request.get_extra_info("ssl_object")) is None:  # It has closed.
            return False
        certificate = connection.getpeercert(binary_form=True)
        return any(is_issued_for_node(certificate, x.name, x.host) for x in self._config.cluster.nodes)

    async def _handle_loss_request(self, request: web.Request) -> web.Response:
        return web.json_response(await measure_quorum_loss(self._config))

    async def _handle_search_request(self, request: web.Request) -> web.Response:
        record = msgspec.msgpack.decode(await request.read(), type=Record)
        return web.json_response(await self._search_local_wal(record))
