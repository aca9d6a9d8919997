"""Requests between simulated coordinators."""

import asyncio
import random
from collections.abc import Mapping
from typing import Protocol

from vantra.coordinator.node import Coordinator
from vantra.simulation.virtual.event_loop import Process
from vantra.simulation.virtual.network import (
    MAX_LATENCY_SECONDS,
    MIN_LATENCY_SECONDS,
    PING_TIMEOUT_SECONDS,
    Network,
)
from vantra.store.interface import StoreError, StoreUnavailableError


class PeerHost(Protocol):
    process: Process
    coordinator: Coordinator


class SimulatedPeerTransport:
    """Implements `PeerTransport` for the process `client`. A lost message breaks the connection."""

    def __init__(
        self, network: Network, client: Process, hosts: Mapping[str, PeerHost], rng: random.Random
    ) -> None:
        self.node_name = client.name
        self.peer_names = [name for name in hosts if name != client.name]
        self._network = network
        self._client = client
        self._hosts = hosts
        self._rng = rng

    async def send_request(self, node_name: str, method_name: str, data: bytes) -> bytes:
        host = self._hosts[node_name]
        await self._transmit_message(self.node_name, node_name)
        if not (host.process.is_alive and self._client.is_alive):
            raise StoreUnavailableError(f"{node_name} refused the connection")

        async def handle_request() -> bytes | StoreError:
            try:
                return await host.coordinator.peers.handle_request(method_name, data)
            except StoreError as error:
                return error

        task = host.process.start_task(handle_request())
        await asyncio.wait([task])
        await self._transmit_message(node_name, self.node_name)
        if task.cancelled() or isinstance(response := task.result(), StoreError):
            raise StoreUnavailableError(f"{node_name} did not complete {method_name}")
        return response

    async def _transmit_message(self, source: str, destination: str) -> None:
        if not (delays := self._network.draw_extra_delays(source, destination)):
            await asyncio.sleep(PING_TIMEOUT_SECONDS)
            raise StoreUnavailableError(f"the connection from {source} to {destination} timed out")
        await asyncio.sleep(self._rng.uniform(MIN_LATENCY_SECONDS, MAX_LATENCY_SECONDS) + delays[0])
