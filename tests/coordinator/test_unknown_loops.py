"""Agents that start before their loops are in the fleet cause few handshakes, and join when the loops do."""

import asyncio
import random
from contextlib import AsyncExitStack

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import SkewedClock, build_fleet, build_loop, run_on_cluster
from vantra import AsyncAgent
from vantra.agent.marker import MemoryMarkerStorage
from vantra.coordinator.sessions.connections import REJECTIONS_PER_SECOND
from vantra.protocol.messages import NotReady

LOOP_IDS = [f"early-{index}" for index in range(200)]
MEASURED_SECONDS = 30


class NodeConnection:
    def __init__(self, node, knows_reasons):
        self._messages, self._knows_reasons = asyncio.Queue(), knows_reasons
        self._connection = node.open_session(
            self._messages.put_nowait, lambda: self._messages.put_nowait(None)
        )

    def send(self, message):
        asyncio.get_running_loop().call_soon(self._connection.handle_message, message)

    async def receive(self):
        if (message := await self._messages.get()) is None:
            raise ConnectionError("closed")
        is_ignored = isinstance(message, NotReady) and not self._knows_reasons
        return replace(message, rejection_reason="") if is_ignored else message

    def close(self):
        self._connection.close()


class NodeConnector:
    def __init__(self, node, knows_reasons):
        self.node, self.knows_reasons, self.connection_count = node, knows_reasons, 0

    async def connect(self):
        await asyncio.sleep(0.01)
        self.connection_count += 1
        return NodeConnection(self.node, self.knows_reasons)

    async def close(self):
        pass


@pytest.mark.parametrize("knows_reasons", [True, False], ids=["current", "0.4.0"])
@run_on_cluster
async def test_unknown_loops_reconnect_rarely_and_get_a_session_with_the_fleet(cluster, knows_reasons):
    await cluster.start_nodes()
    connector = NodeConnector(cluster.nodes[0], knows_reasons)
    async with AsyncExitStack() as resources:
        for loop_id in LOOP_IDS:
            agent = AsyncAgent(
                loop_id,
                apply=lambda _: None,
                read=dict,
                connector=connector,
                clock=SkewedClock(0, 1),
                marker_storage=MemoryMarkerStorage(),
                rng=random.Random(loop_id),
            )
            await agent.start()
            resources.push_async_callback(agent.close)
        await asyncio.sleep(30)
        connection_count = connector.connection_count
        await asyncio.sleep(MEASURED_SECONDS)
        assert connector.connection_count - connection_count <= 1.2 * REJECTIONS_PER_SECOND * MEASURED_SECONDS
        await cluster.nodes[0].fleets.apply_fleet(build_fleet(*(build_loop(x, "r3") for x in LOOP_IDS)))
        await asyncio.sleep(4)
        assert (
            cluster.nodes[0].presence.online_count
            == cluster.nodes[0].connections.session_count
            == len(LOOP_IDS)
        )
