"""Reads the map's heads in all stores through one node, which merges the requests of the whole cluster.

A loop's neighbours are in every data group. If each worker asked each group, a further group would not lower
any store's share of the reads. The result stays linearizable, because the relay reads after the call.
The relay doubles a read's latency, so a worker uses it only while its grants come close to being late.
"""

import asyncio
import math
from collections.abc import Sequence
from contextlib import suppress

from vantra.coordinator.maps.heads import HeadReader, Heads, SharedReader
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.statistics import Statistics
from vantra.store.groups import gather_results
from vantra.store.interface import StoreError

# Event-loop time. After a timeout or an error, a worker asks the stores itself for `BYPASS_SECONDS`.
RELAY_TIMEOUT_SECONDS = 0.3
BYPASS_SECONDS = 2.0
OVERLOAD_SECONDS = 120.0  # A worker uses the relay for this long after a critical grant.

# The response is empty if a store has not answered, which is no failure of the node.
_READ_HEADS = PeerMethod("read_map_heads", bool, list[Heads], timeout_factor=1)


class HeadRelay(SharedReader[list[Heads]]):
    def __init__(self, peers: Peers, readers: Sequence[HeadReader], statistics: Statistics) -> None:
        super().__init__(self._read_through_relay)
        self._peers = peers
        self._readers = readers
        self._statistics = statistics
        self._bypass_end = -math.inf
        peers.register_handler(_READ_HEADS, self._handle_request)

    @property
    def is_needed(self) -> bool:
        return asyncio.get_running_loop().time() < self._statistics.critical_grant_time + OVERLOAD_SECONDS

    async def _read_through_relay(self) -> list[Heads]:
        peers, get_time = self._peers, asyncio.get_running_loop().time
        relay_name = peers.rank_available_nodes(_READ_HEADS.name)[0]
        if relay_name != peers.node_name and get_time() >= self._bypass_end:
            with suppress(StoreError, TimeoutError):
                async with asyncio.timeout(RELAY_TIMEOUT_SECONDS):
                    heads = await peers.call_method(relay_name, _READ_HEADS, True)
                if len(heads) == len(self._readers):
                    return heads
            self._bypass_end = get_time() + BYPASS_SECONDS
        return await self._read_stores()

    async def _handle_request(self, _: bool) -> list[Heads]:
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(RELAY_TIMEOUT_SECONDS):
                return await self._read_stores()
        return []

    async def _read_stores(self) -> list[Heads]:
        return await gather_results(reader.read_heads() for reader in self._readers)
