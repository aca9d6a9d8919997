"""Transfer etcd's leadership from a member whose log flushes much more slowly than another's.

The leader sends no entry while it flushes, so its disk delays every request of the cluster. A slow follower
delays only its own workers, which then use another member.
"""

import asyncio
import logging
import math
import re
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from vantra.cluster.config import NodeAddress
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.reports import HASH_TIMEOUT_SECONDS, ReportExchange
from vantra.cluster.etcd.slow_leader import measure_round_trip
from vantra.store.interface import StoreError

CHECK_INTERVAL_SECONDS = 10.0
# A transfer drops the proposals in flight, so it needs this many consecutive intervals with a large gain.
MIN_SLOW_INTERVAL_COUNT = 3
MIN_FLUSH_RATIO = 2.0
MIN_GAIN_SECONDS = 0.003  # Of a flush's mean duration.
MIN_FLUSH_COUNT = 20  # In an interval. With fewer, the mean is noise.
# A member keeps a leadership for at least this long, also if the disks take turns in being slow.
MIN_TENURE_SECONDS = 60.0

_FLUSH_SAMPLE = re.compile(r"^etcd_disk_wal_fsync_duration_seconds_(sum|count) (\S+)$", re.MULTILINE)

logger = logging.getLogger(__name__)


class FlushTotals(NamedTuple):
    seconds: float
    flush_count: float


class Voter(NamedTuple):
    address: NodeAddress
    client: MemberClient


async def transfer_if_slow(local: Voter, peers: Sequence[Voter], exchange: ReportExchange) -> None:
    """Only the leader's node reads metrics, and those of its peers only while its own flushes are slow."""
    while peers:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        with suppress(StoreError):
            if gains := await _wait_for_faster_peers(local.client, peers):
                await _transfer_leadership(local, gains, exchange)


async def _wait_for_faster_peers(client: MemberClient, peers: Sequence[Voter]) -> dict[Voter, float]:
    """Return how many seconds each would save per flush, or nothing once `client` is not the leader."""
    get_time = asyncio.get_running_loop().time
    earliest_time, gains = get_time() + MIN_TENURE_SECONDS, dict[Voter, float]()
    while await client.is_leader():
        if gains and get_time() >= earliest_time:
            return gains
        gains = (
            dict.fromkeys(peers, math.inf) if await _measure_flush_seconds(client) > MIN_GAIN_SECONDS else {}
        )
        for _ in range(MIN_SLOW_INTERVAL_COUNT if gains else 0):
            own_seconds, *peer_seconds = await asyncio.gather(
                *map(_measure_flush_seconds, (client, *(peer.client for peer in gains)))
            )
            gains = {
                peer: min(gains[peer], own_seconds - seconds)
                for peer, seconds in zip(gains, peer_seconds, strict=True)
                if own_seconds >= MIN_FLUSH_RATIO * seconds and own_seconds - seconds >= MIN_GAIN_SECONDS
            }
    return {}


async def read_flush_totals(client: MemberClient) -> FlushTotals:
    samples = dict(_FLUSH_SAMPLE.findall(await client.read_metrics()))
    return FlushTotals(float(samples.get("sum", 0)), float(samples.get("count", 0)))


async def _measure_flush_seconds(client: MemberClient) -> float:
    """Return the mean over the next interval. It is NaN for a member that fails, restarts or is idle."""
    interval = asyncio.sleep(CHECK_INTERVAL_SECONDS)
    first, _ = await asyncio.gather(read_flush_totals(client), interval, return_exceptions=True)
    with suppress(StoreError):
        if isinstance(first, FlushTotals):
            last = await read_flush_totals(client)
            if (count := last.flush_count - first.flush_count) >= MIN_FLUSH_COUNT:
                return (last.seconds - first.seconds) / count
    return math.nan


async def _transfer_leadership(local: Voter, gains: dict[Voter, float], exchange: ReportExchange) -> None:
    """A learner copies the leader, and a repair relies on an intact one, so both must have equal data."""
    if any(member.is_learner for member in await local.client.list_members()):
        return
    for peer in sorted(gains, key=lambda x: -gains[x]):
        round_trip = await measure_round_trip(peer.address)
        if (
            round_trip is None
            or round_trip > gains[peer]
            or await exchange.fetch_quorum_loss(peer.address) != 0
        ):
            continue
        header = (await peer.client.get_status()).header
        revision = min(header.revision, (await local.client.get_status()).header.revision)
        own_hash, peer_hash = await asyncio.gather(
            *(exchange.fetch_data_hash(x.address, revision, HASH_TIMEOUT_SECONDS) for x in (local, peer))
        )
        if own_hash and own_hash == peer_hash and await peer.client.has_quorum():
            logger.warning(
                "transferring the etcd leadership to %s, whose log flushes %.1f ms faster",
                peer.address.name,
                1000 * gains[peer],
            )
            await local.client.transfer_leadership(header.member_id)
            return
