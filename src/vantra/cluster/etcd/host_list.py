"""Keep a host that was removed from the configuration out of etcd. Its certificate is still valid."""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import suppress

from vantra.cluster.config import NodeConfig
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.recovery_rules import MemberState, NodeReport, get_quorum_size
from vantra.cluster.etcd.reports import ReportExchange
from vantra.store.interface import StoreError

CHECK_INTERVAL_SECONDS = 10.0
# Shorter than the start of a restored cluster's etcd, so that a removed host's workers have ended by then.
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


def is_superseded(config: NodeConfig, local: NodeReport, peer: NodeReport, has_quorum: bool) -> bool:
    """Return whether the hosts of `peer` lack this node, and may be the later ones.

    A change of hosts is a restore, so the later epoch decides. A peer has none before it has loaded a backup.
    """
    if not peer.peer_urls or config.address.etcd_peer_url in peer.peer_urls:
        return False
    return peer.history.epoch_id > local.history.epoch_id if peer.history.epoch_id else not has_quorum


async def monitor_host_lists(config: NodeConfig, client: MemberClient, exchange: ReportExchange) -> None:
    """Maintain `is_outdated` of the local report. An unreachable peer's last answer counts."""
    results, own_urls = dict[str, bool](), list_peer_urls(config)
    while True:
        for name, report in (await exchange.collect_reports()).items():
            if report:
                results[name] = report.peer_urls not in ((), own_urls) and is_superseded(
                    config, exchange.local, report, await client.has_quorum()
                )
        exchange.local.is_outdated = any(results.values())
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
