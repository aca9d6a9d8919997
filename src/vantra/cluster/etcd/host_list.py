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
