"""Detect that the local member's keys and values are damaged, as after a flipped bit.

A quorum decides, unless the values' checksums contradict it: a learner copies the damage of its leader.
An intact minority then gets the leadership, and the other members copy it, one at a time.
"""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from contextlib import AsyncExitStack

from vantra.cluster.config import NodeAddress, NodeConfig
from vantra.cluster.etcd.admin import MemberClient, MemberStatus
from vantra.cluster.etcd.corrupt_values import count_corrupt_values
from vantra.cluster.etcd.recovery_rules import get_quorum_size
from vantra.cluster.etcd.reports import DataHash, ReportExchange
from vantra.store.etcd import EtcdStore
from vantra.store.interface import StoreError

RETRY_SECONDS = 5.0
# A comparison reads every member's whole database, so it takes about this fraction of the time.
MAX_TIME_FRACTION = 0.002
MAX_RETRY_TIME_FRACTION = 0.2  # While members differ.
# A slower comparison has waited for a busy machine or a timeout, which must not postpone the next.
MIN_HASHED_BYTES_PER_SECOND = 20e6
MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 15.0, 3600.0
# A compaction in progress can change a member's hash, so one difference proves nothing.
REQUIRED_DIFFERENCE_COUNT = 3

logger = logging.getLogger(__name__)

# The nodes whose members have equal data. The first group has the local one.
_Groups = list[list[NodeAddress]]


async def wait_for_divergence(
    config: NodeConfig, clients: Sequence[MemberClient], exchange: ReportExchange
) -> None:
    """`clients` has the local member, and then `config.peers`."""
    get_time, difference_count, delay_seconds = asyncio.get_running_loop().time, 0, RETRY_SECONDS
    nodes, last_groups, has_difference = (config.address, *config.peers), _Groups(), False
    while True:
        await asyncio.sleep(delay_seconds)
        results = await asyncio.gather(*map(_read_status, clients))
        statuses = {node: status for node, status in zip(nodes, results, strict=True) if status}
        start_time = get_time()
        groups = await _group_members(config, statuses, exchange)
        difference_count = (difference_count + 1 if groups == last_groups else 1) if len(groups) > 1 else 0
        if difference_count >= REQUIRED_DIFFERENCE_COUNT:
            try:
                if await _should_rejoin(config, clients[0], statuses, groups):
                    return
            except StoreError as error:
                logger.warning("the etcd members differ, and their comparison will be retried: %s", error)
        seconds, last_groups = get_time() - start_time, groups
        if groups:  # Otherwise nothing was compared, as while another damaged member rejoins.
            has_difference = len(groups) > 1
        if has_difference:
            delay_seconds = max(RETRY_SECONDS, seconds / MAX_RETRY_TIME_FRACTION)
        else:
            byte_count = max((status.db_size for status in statuses.values()), default=0)
            seconds = min(seconds, byte_count / MIN_HASHED_BYTES_PER_SECOND)
            delay_seconds = min(max(MIN_INTERVAL_SECONDS, seconds / MAX_TIME_FRACTION), MAX_INTERVAL_SECONDS)


async def _group_members(
    config: NodeConfig, statuses: Mapping[NodeAddress, MemberStatus], exchange: ReportExchange
) -> _Groups:
    """Return no group unless a quorum would remain without the local member."""
    if (local := statuses.get(config.address)) is None:
        return []
    revisions = {  # Versions of etcd differ in what they hash.
        node: status.header.revision
        for node, status in statuses.items()
        if (status.version, status.header.cluster_id) == (local.version, local.header.cluster_id)
    }
    quorum_size = get_quorum_size(len(config.cluster.nodes))
    if len(revisions) <= quorum_size:
        return []
    revision = min(revisions.values())
    hashes = await asyncio.gather(*(exchange.fetch_data_hash(node, revision) for node in revisions))
    groups: dict[DataHash, list[NodeAddress]] = {}
    for node, data_hash in zip(revisions, hashes, strict=True):
        if data_hash and hashes[0] and data_hash.compact_revision == hashes[0].compact_revision:
            groups.setdefault(data_hash, []).append(node)
    return list(groups.values()) if sum(map(len, groups.values())) > quorum_size else []


async def _should_rejoin(
    config: NodeConfig, client: MemberClient, statuses: Mapping[NodeAddress, MemberStatus], groups: _Groups
) -> bool:
    """A leader whose damage a quorum shares transfers its leadership first."""
    own_group, other_group = groups[0], max(groups[1:], key=len)
    quorum_size, local = get_quorum_size(len(config.cluster.nodes)), statuses[config.address]
    if max(len(own_group), len(other_group)) < quorum_size:
        return False
    own_count, other_count = await _count_corrupt_values(config, other_group[0])
    if len(other_group) >= quorum_size:
        if is_intact := other_count > 0 and own_count == 0:
            logger.warning("%d values are intact on this etcd member, and corrupt on a quorum", other_count)
        return not is_intact
    if own_count == 0 or other_count > 0:
        return False
    intact_ids = [statuses[node].header.member_id for node in other_group]
    if local.leader == local.header.member_id:
        logger.error(
            "%d values are corrupt on a quorum; making %s the leader", own_count, other_group[0].name
        )
        await client.transfer_leadership(intact_ids[0])
    return local.leader in intact_ids and config.name == min(node.name for node in own_group)


async def _count_corrupt_values(config: NodeConfig, peer: NodeAddress) -> tuple[int, int]:
    async with AsyncExitStack() as resources:
        members = [
            EtcdStore([x.etcd_client_url], config.create_etcd_context()) for x in (config.address, peer)
        ]
        for member in members:
            resources.push_async_callback(member.close)
        return await count_corrupt_values(*members)


async def _read_status(client: MemberClient) -> MemberStatus | None:
    try:
        return await client.get_status()
    except StoreError:
        return None
