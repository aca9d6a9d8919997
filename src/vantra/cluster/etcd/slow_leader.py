"""Make the other members elect a new leader if the local one has a slow or lossy link to them.

Its heartbeats still arrive, so Raft holds no election, while every request takes two round trips. etcd
abandons a transfer of the leadership after one election timeout, which such a link can exceed. So the
leader is paused instead, and resumes as a follower.
"""

import asyncio
import logging
import socket
import struct
import sys
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack, closing, suppress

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
BACKOFF_RESET_SECONDS = 60.0  # A lossy link passes most single checks.
# Fraction of handshakes, each of two packets. A lost packet stalls a stream for at least 0.2 s.
MAX_LOSS = 0.15
# A successor must have less loss by this factor, which equal links rarely show by chance.
MIN_LOSS_RATIO = 3
# Each check screens with few handshakes. A loss among them is measured with many.
SCREENING_HANDSHAKE_COUNT, HANDSHAKE_COUNT = 2, 40

_TCP_ESTABLISHED = 1
_TCP_INFO = struct.Struct("68xI")  # `tcpi_rtt` of Linux's `tcp_info`, in microseconds.

# Returns what `measure_quorum_loss` gives on that peer, or None if it does not answer.
FetchLoss = Callable[[NodeAddress], Awaitable[float | None]]

logger = logging.getLogger(__name__)


async def resign_if_slow(
    config: NodeConfig, client: MemberClient, process: ManagedProcess, fetch_loss: FetchLoss
) -> None:
    """The backoff doubles while the links stay slow, because every node's link may be."""
    quorum_size, backoff_seconds = get_quorum_size(len(config.cluster.nodes)), MIN_BACKOFF_SECONDS
    get_time, reset_time = asyncio.get_running_loop().time, 0.0
    while config.peers and sys.platform == "linux":
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if not await _is_leader(client):
            continue
        if (defect := await _find_link_defect(config.peers, quorum_size, fetch_loss)) is None:
            if get_time() > reset_time:
                backoff_seconds = MIN_BACKOFF_SECONDS
        elif await _is_leader(client):
            logger.warning("the etcd leader's %s; pausing it for an election", defect)
            process.pause()
            try:
                await asyncio.sleep(PAUSE_SECONDS)
            finally:
                process.resume()
            await asyncio.sleep(backoff_seconds)
            backoff_seconds, reset_time = 2 * backoff_seconds, get_time() + BACKOFF_RESET_SECONDS


async def _find_link_defect(
    peers: Sequence[NodeAddress], quorum_size: int, fetch_loss: FetchLoss
) -> str | None:
    """Return None also if fewer than `quorum_size` peers answer, because they cannot elect a leader.

    A commit waits for the worst of the `quorum_size - 1` best peers.
    """
    losses = await asyncio.gather(*(measure_loss(peer, SCREENING_HANDSHAKE_COUNT) for peer in peers))
    if losses.count(0) < quorum_size - 1:
        losses = await _measure_losses(peers)
        if losses[quorum_size - 1] < 1 and (loss := losses[quorum_size - 2]) > MAX_LOSS:
            peer_losses = [x for x in await asyncio.gather(*map(fetch_loss, peers)) if x is not None]
            has_successor = MIN_LOSS_RATIO * min(peer_losses, default=0.0) <= loss
            return f"link to a quorum loses {loss:.0%} of its handshakes" if has_successor else None
    if sum(loss < 1 for loss in losses) >= quorum_size - 1:
        return None  # Those handshakes were fast, and a lost one below would delay the next check.
    round_trips = await _measure_round_trips(peers, quorum_size)
    if len(round_trips) >= quorum_size and (seconds := round_trips[quorum_size - 2]) > MAX_ROUND_TRIP_SECONDS:
        return f"round trip to a quorum is {seconds:.2f} s"
    return None


async def measure_quorum_loss(config: NodeConfig) -> float:
    """Return the loss of the worst link that a commit would need if this node were the leader."""
    return (await _measure_losses(config.peers))[get_quorum_size(len(config.cluster.nodes)) - 2]


async def _measure_losses(peers: Sequence[NodeAddress]) -> list[float]:
    return sorted(await asyncio.gather(*(measure_loss(peer, HANDSHAKE_COUNT) for peer in peers)))


async def _measure_round_trips(peers: Sequence[NodeAddress], max_count: int) -> list[float]:
    """Return the first `max_count` round trips, sorted, without waiting for a silent peer."""
    tasks, round_trips = [asyncio.ensure_future(measure_round_trip(peer)) for peer in peers], []
    try:
        for result in asyncio.as_completed(tasks):
            if (seconds := await result) is not None:
                round_trips.append(seconds)
            if len(round_trips) == max_count:
                break
    finally:
        for task in tasks:
            task.cancel()
    return sorted(round_trips)


async def measure_loss(peer: NodeAddress, handshake_count: int) -> float:
    """Return the fraction of TCP handshakes that the kernels have not completed in time."""
    with suppress(OSError), ExitStack() as resources:
        family, kind, _, _, address = (
            await asyncio.get_running_loop().getaddrinfo(
                peer.host, peer.recovery_port, type=socket.SOCK_STREAM
            )
        )[0]
        connections = [resources.enter_context(socket.socket(family, kind)) for _ in range(handshake_count)]
        for connection in connections:
            connection.setblocking(False)
            connection.connect_ex(address)
        await asyncio.sleep(MAX_ROUND_TRIP_SECONDS)  # Below the first retransmission, after 1 s.
        states = [x.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] for x in connections]
        return 1 - states.count(_TCP_ESTABLISHED) / handshake_count
    return 1.0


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
