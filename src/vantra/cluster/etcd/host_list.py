"""Keep a host that was removed from the configuration out of etcd. Its certificate is still valid."""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass

from vantra.cluster.config import NodeConfig
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.recovery_rules import MemberState, NodeReport, get_quorum_size
from vantra.cluster.etcd.reports import ReportExchange
from vantra.store.interface import StoreError

CHECK_INTERVAL_SECONDS = 10.0
# A removed host learns of a pending restore within two intervals, about the time that etcd needs to start.
REPORT_INTERVAL_SECONDS = 0.5

logger = logging.getLogger(__name__)


def list_peer_urls(config: NodeConfig) -> tuple[str, ...]:
    return tuple(sorted(node.etcd_peer_url for node in config.cluster.nodes))


def has_other_hosts(config: NodeConfig, reports: Mapping[str, NodeReport | None], quorum_name: str) -> bool:
    """Return whether the node `quorum_name`, whose member has a quorum, has other hosts than `config`.

    Without its report, any voter counts. Two removed hosts must not confirm each other's list.
    """
    voters = {
        x: y.peer_urls for x, y in reports.items() if y and y.peer_urls and y.state is MemberState.VOTING
    }
    lists = [voters[quorum_name]] if quorum_name in voters else voters.values()
    return any(peer_urls != list_peer_urls(config) for peer_urls in lists)


@dataclass
class _HostListEvidence:
    """What a peer has reported with one list of hosts. A restarted peer reports less, so it accumulates."""

    peer_urls: tuple[str, ...]
    epoch_id: int = 0
    had_pending_restore: bool = False

    def add_report(self, report: NodeReport) -> None:
        self.epoch_id = max(self.epoch_id, report.history.epoch_id, report.cluster_epoch_id)
        self.had_pending_restore |= report.has_pending_restore or report.cluster_has_pending_restore


async def _is_superseded(local: NodeReport, peer: _HostListEvidence, client: MemberClient) -> bool:
    """Return whether the hosts of `peer` are later than the local ones.

    A change of hosts is a restore, so the later epoch decides, and before that the pending restore. A missing
    epoch proves nothing: a node with an outdated directory and an empty disk has none either.
    """
    if peer.epoch_id:
        return 0 < local.cluster_epoch_id < peer.epoch_id
    return peer.had_pending_restore and not await client.has_quorum()


async def monitor_host_lists(config: NodeConfig, client: MemberClient, exchange: ReportExchange) -> None:
    """Maintain `is_outdated` and the `cluster_` fields of the local report. Unreachable peers still count."""
    local, own_urls, evidence = exchange.local, list_peer_urls(config), dict[str, _HostListEvidence]()
    while True:
        reports = {name: x for name, x in (await exchange.collect_reports()).items() if x and x.peer_urls}
        own_reports = [x for x in reports.values() if x.peer_urls == own_urls]
        local.cluster_has_pending_restore = any(x.has_pending_restore for x in own_reports)
        local.cluster_epoch_id = local.history.epoch_id or max(
            [local.cluster_epoch_id, *(x.history.epoch_id for x in own_reports)]
        )
        for name, report in reports.items():
            if name not in evidence or evidence[name].peer_urls != report.peer_urls:
                evidence[name] = _HostListEvidence(report.peer_urls)
            evidence[name].add_report(report)
        excluding_peers = (x for x in evidence.values() if config.address.etcd_peer_url not in x.peer_urls)
        local.is_outdated = any([await _is_superseded(local, x, client) for x in excluding_peers])
        await asyncio.sleep(REPORT_INTERVAL_SECONDS)


async def remove_unknown_members(config: NodeConfig, client: MemberClient, exchange: ReportExchange) -> None:
    """Remove the members that a majority of the nodes lacks. A removed host of 0.3.0 adds them."""
    peer_urls = list_peer_urls(config)
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        with suppress(StoreError):
            for member in await client.list_members():
                if not set(member.peer_urls).isdisjoint(peer_urls):
                    continue
                reports = (await exchange.collect_reports()).values()
                if sum(x.peer_urls == peer_urls for x in reports if x) >= get_quorum_size(len(peer_urls)):
                    logger.warning("removing the etcd member at %s, which is no node", member.peer_urls)
                    await client.remove_member(member.id)
