"""Make the other members elect a new leader if the local one has a slow link to them.

Its heartbeats still arrive, so Raft holds no election, while every request takes two round trips. etcd
abandons a transfer of the leadership after one election timeout, which such a link can exceed. So the
leader is paused instead, and resumes as a follower.
"""

import asyncio
import logging
import socket
import struct
import sys
from contextlib import closing, suppress

from vantra.cluster.config import NodeAddress, NodeConfig
from vantra.cluster.etcd.admin import MemberClient
from vantra.cluster.etcd.recovery_rules import get_quorum_size
from vantra.cluster.process import ManagedProcess
from vantra.store.interface import StoreError

CHECK_INTERVAL_SECONDS = 0.5
CONNECT_TIMEOUT_SECONDS = 5.0
# Half of etcd's election timeout, and of the round trip at which a follower's probes time out.
MAX_ROUND_TRIP_SECONDS = 0.35
PAUSE_SECONDS = 2.0  # An election starts within 1.4 s of the last heartbeat.
MIN_BACKOFF_SECONDS = 5.0

_TCP_INFO = struct.Struct("68xI")  # `tcpi_rtt` of Linux's `tcp_info`, in microseconds.

logger = logging.getLogger(__name__)


async def resign_if_slow(config: NodeConfig, client: MemberClient, process: ManagedProcess) -> None:
    """The backoff doubles while the links stay slow, because every node's link may be."""
    quorum_size, backoff_seconds = get_quorum_size(len(config.cluster.nodes)), MIN_BACKOFF_SECONDS
    while config.peers and sys.platform == "linux":
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if not await _is_leader(client):
            continue
        results = await asyncio.gather(*map(measure_round_trip, config.peers))
        round_trips = sorted(seconds for seconds in results if seconds is not None)
        if len(round_trips) < quorum_size:  # The others cannot elect a leader.
            continue
        # A commit waits for the slowest of the `quorum_size - 1` fastest peers.
        if (seconds := round_trips[quorum_size - 2]) <= MAX_ROUND_TRIP_SECONDS:
            backoff_seconds = MIN_BACKOFF_SECONDS
        elif await _is_leader(client):
            logger.warning(
                "the etcd leader's round trip to a quorum is %.2f s; pausing it for an election", seconds
            )
            process.pause()
            try:
                await asyncio.sleep(PAUSE_SECONDS)
            finally:
                process.resume()
            await asyncio.sleep(backoff_seconds)
            backoff_seconds *= 2


async def measure_round_trip(peer: NodeAddress) -> float | None:
    """Return the kernel's measurement of a TCP handshake, which no busy process delays."""
    with suppress(OSError):
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            transport, _ = await asyncio.get_running_loop().create_connection(
                asyncio.Protocol, peer.host, peer.recovery_port
            )
        with closing(transport):
            information = transport.get_extra_info("socket").getsockopt(
                socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size
            )
            return int(_TCP_INFO.unpack(information)[0]) / 1e6
    return None


async def _is_leader(client: MemberClient) -> bool:
    try:
        status = await client.get_status()
    except StoreError:
        return False
    return status.leader == status.header.member_id
