"""Tells a worker whose heartbeats are late whether the store is faster for the other nodes."""

from vantra.coordinator.membership.quorum import QuorumMonitor
from vantra.coordinator.replication.peers import PeerMethod, Peers

# Its answers arrive between a heartbeat's first timeout and the quorum timeout.
_GET_LATENCY = PeerMethod("get_store_latency", type(None), float, timeout_factor=0.3)


class StoreLatencies:
    def __init__(self, quorum: QuorumMonitor, peers: Peers) -> None:
        self._quorum = quorum
        self._peers = peers
        peers.register_handler(_GET_LATENCY, self._report_latency)

    async def run(self) -> None:
        while True:
            await self._quorum.wait_for_late_request()
            latencies = await self._peers.query_peers(_GET_LATENCY, None)
            self._quorum.record_peer_latencies(latencies, len(self._peers.live_names))

    async def _report_latency(self, _: None) -> float:
        return self._quorum.compute_latency()
