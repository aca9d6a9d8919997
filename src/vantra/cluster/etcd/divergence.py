"""Detect that the local member's keys and values are damaged, as after a flipped bit.

A quorum decides, unless `corrupt_values` contradicts it: a learner copies the damage of its leader.
An intact minority then gets the leadership, and the other members copy it, one at a time.
Before any copy, a damaged leader is replaced likewise.
"""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from contextlib import AsyncExitStack
from pathlib import Path

from vantra.cluster.config import NodeAddress, NodeConfig
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.corrupt_values import MemberReader, count_corrupt_values
from vantra.cluster.etcd.recovery_rules import get_quorum_size
from vantra.cluster.etcd.reports import HASH_TIMEOUT_SECONDS, DataHash, ReportExchange
from vantra.store.etcd import EtcdStore
from vantra.store.etcd_gateway import MemberStatus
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
# A rejoin waits for a comparison, so a silent member delays it by only this much, plus the time of a hash.
REJOIN_TIMEOUT_SECONDS = 1.0
REJOIN_RETRY_SECONDS = 0.2

logger = logging.getLogger(__name__)

# The nodes whose members have equal data. The first group starts with the node that is checked.
_Groups = list[list[NodeAddress]]


async def wait_for_divergence(
    config: NodeConfig, clients: Sequence[MemberClient], exchange: ReportExchange
) -> None:
    """`clients` has the local member, and then `config.peers`."""
    get_time, difference_count, delay_seconds = asyncio.get_running_loop().time, 0, RETRY_SECONDS
    members = dict(zip((config.address, *config.peers), clients, strict=True))
    last_groups, has_difference = _Groups(), False
    min_member_count = get_quorum_size(len(members)) + 1  # A quorum remains without the local member.
    while True:
        await asyncio.sleep(delay_seconds)
        statuses = await _read_statuses(members)
        start_time = get_time()
        groups = await _group_members(config.address, statuses, exchange, min_member_count)
        difference_count = (difference_count + 1 if groups == last_groups else 1) if len(groups) > 1 else 0
        if difference_count >= REQUIRED_DIFFERENCE_COUNT:
            try:
                if await _should_rejoin(config, members, exchange, statuses, groups):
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


async def replace_damaged_leader(
    config: NodeConfig, peers: Sequence[MemberClient], exchange: ReportExchange, old_copy: Path | None
) -> None:
    """Call before a learner copies the leader. `old_copy` is this node's data, unless that is damaged."""
    members, difference_count = dict(zip(config.peers, peers, strict=True)), 0
    revisions: dict[NodeAddress, int] = {}
    for attempt in range(2 * REQUIRED_DIFFERENCE_COUNT):
        await asyncio.sleep(REJOIN_RETRY_SECONDS if attempt else 0)
        statuses = await _read_statuses(members, REJOIN_TIMEOUT_SECONDS)
        leader = next((node for node, x in statuses.items() if x.leader == x.header.member_id), None)
        if leader is None:
            continue
        last_revisions, revisions = revisions, _get_comparable_revisions(leader, statuses)
        if len(revisions) == 1:
            return
        hash_seconds = REJOIN_TIMEOUT_SECONDS + statuses[leader].db_size / MIN_HASHED_BYTES_PER_SECOND
        groups = await _group_members(leader, statuses, exchange, 2, (attempt + 1) * hash_seconds)
        if len(groups) == 1:
            return
        if not groups and revisions == last_revisions:
            # etcd has no hash for the revision at which it has compacted, and an idle cluster stays there.
            groups = [[node] for node in revisions]
        elif not groups or (difference_count := difference_count + 1) < REQUIRED_DIFFERENCE_COUNT:
            continue
        other_group = max(groups[1:], key=len)
        try:
            leader_count, other_count = await _count_corrupt_values(
                config, members, exchange, (leader, other_group[0]), old_copy
            )
            if (leader_count, len(other_group)) > (other_count, len(groups[0])):
                logger.error("the etcd leader is damaged; making %s the leader", other_group[0].name)
                await members[leader].transfer_leadership(statuses[other_group[0]].header.member_id)
        except StoreError as error:
            logger.warning("the etcd members differ, and their comparison failed: %s", error)
        else:
            return


def _get_comparable_revisions(
    first_node: NodeAddress, statuses: Mapping[NodeAddress, MemberStatus]
) -> dict[NodeAddress, int]:
    """Return `first_node` first. Versions of etcd differ in what they hash."""
    first = statuses[first_node]
    return {
        node: status.header.revision
        for node, status in {first_node: first, **statuses}.items()
        if (status.version, status.header.cluster_id) == (first.version, first.header.cluster_id)
    }


async def _group_members(
    first_node: NodeAddress,
    statuses: Mapping[NodeAddress, MemberStatus],
    exchange: ReportExchange,
    min_member_count: int,
    timeout_seconds: float = HASH_TIMEOUT_SECONDS,
) -> _Groups:
    """Return no group unless `min_member_count` members can be compared, including `first_node`."""
    if first_node not in statuses:
        return []
    revisions = _get_comparable_revisions(first_node, statuses)
    if len(revisions) < min_member_count:
        return []
    revision = min(revisions.values())
    hashes = await asyncio.gather(
        *(exchange.fetch_data_hash(x, revision, timeout_seconds) for x in revisions)
    )
    groups: dict[DataHash, list[NodeAddress]] = {}
    for node, data_hash in zip(revisions, hashes, strict=True):
        if data_hash and hashes[0] and data_hash.compact_revision == hashes[0].compact_revision:
            groups.setdefault(data_hash, []).append(node)
    return list(groups.values()) if sum(map(len, groups.values())) >= min_member_count else []


async def _should_rejoin(
    config: NodeConfig,
    members: Mapping[NodeAddress, MemberClient],
    exchange: ReportExchange,
    statuses: Mapping[NodeAddress, MemberStatus],
    groups: _Groups,
) -> bool:
    """A leader whose damage a quorum shares transfers its leadership first."""
    own_group, other_group = groups[0], max(groups[1:], key=len)
    quorum_size, local = get_quorum_size(len(config.cluster.nodes)), statuses[config.address]
    if max(len(own_group), len(other_group)) < quorum_size:
        return False
    own_count, other_count = await _count_corrupt_values(
        config, members, exchange, (config.address, other_group[0])
    )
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
        await members[config.address].transfer_leadership(intact_ids[0])
    return local.leader in intact_ids and config.name == min(node.name for node in own_group)


async def _count_corrupt_values(
    config: NodeConfig,
    members: Mapping[NodeAddress, MemberClient],
    exchange: ReportExchange,
    nodes: tuple[NodeAddress, NodeAddress],
    old_copy: Path | None = None,
) -> tuple[int, int]:
    async with AsyncExitStack() as resources:
        first, second = (
            MemberReader(members[x], EtcdStore([x.etcd_client_url], config.create_etcd_context()))
            for x in nodes
        )
        for reader in (first, second):
            resources.push_async_callback(reader.store.close)
        return await count_corrupt_values(first, second, exchange.is_write_logged, old_copy)


async def _read_statuses(
    members: Mapping[NodeAddress, MemberClient], timeout_seconds: float | None = None
) -> dict[NodeAddress, MemberStatus]:
    async def read_status(client: MemberClient) -> MemberStatus | None:
        try:
            return await asyncio.wait_for(client.get_status(), timeout_seconds)
        except (StoreError, TimeoutError):
            return None

    results = await asyncio.gather(*map(read_status, members.values()))
    return {node: status for node, status in zip(members, results, strict=True) if status}
