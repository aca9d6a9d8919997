"""Detect that the local member's keys and values differ from those of a quorum, as after a flipped bit."""

import asyncio
from collections.abc import Sequence

from vantra.cluster.config import NodeConfig
from vantra.cluster.etcd.admin import MemberClient, MemberStatus
from vantra.cluster.etcd.recovery_rules import get_quorum_size
from vantra.cluster.etcd.reports import ReportExchange
from vantra.store.interface import StoreError

RETRY_SECONDS = 5.0
# A comparison reads every member's whole database, so it takes about this fraction of the time.
MAX_TIME_FRACTION = 0.002
MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 15.0, 3600.0
# A compaction in progress can change a member's hash, so one difference proves nothing.
REQUIRED_DIFFERENCE_COUNT = 3


async def wait_for_divergence(
    config: NodeConfig, clients: Sequence[MemberClient], exchange: ReportExchange
) -> None:
    """`clients` has the local member, and then `config.peers`."""
    get_time, difference_count, delay_seconds = asyncio.get_running_loop().time, 0, RETRY_SECONDS
    while difference_count < REQUIRED_DIFFERENCE_COUNT:
        await asyncio.sleep(delay_seconds)
        statuses = await asyncio.gather(*map(_read_status, clients))
        start_time = get_time()
        difference_count = difference_count + 1 if await _has_diverged(config, statuses, exchange) else 0
        interval_seconds = max(MIN_INTERVAL_SECONDS, (get_time() - start_time) / MAX_TIME_FRACTION)
        delay_seconds = RETRY_SECONDS if difference_count else min(interval_seconds, MAX_INTERVAL_SECONDS)


async def _has_diverged(
    config: NodeConfig, statuses: Sequence[MemberStatus | None], exchange: ReportExchange
) -> bool:
    if (local := statuses[0]) is None:
        return False
    revisions = {  # Versions of etcd differ in what they hash.
        node: status.header.revision
        for node, status in zip((config.address, *config.peers), statuses, strict=True)
        if status and (status.version, status.header.cluster_id) == (local.version, local.header.cluster_id)
    }
    quorum_size = get_quorum_size(len(statuses))
    if len(revisions) <= quorum_size:
        return False
    revision = min(revisions.values())
    own, *others = await asyncio.gather(*(exchange.fetch_data_hash(node, revision) for node in revisions))
    return own is not None and any(
        x and x != own and x.compact_revision == own.compact_revision and others.count(x) >= quorum_size
        for x in others
    )


async def _read_status(client: MemberClient) -> MemberStatus | None:
    try:
        return await client.get_status()
    except StoreError:
        return None
