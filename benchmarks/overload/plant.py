"""Uncoupled loops with embedded agents. They run in child processes, so that they delay no measurement."""

import asyncio
import logging
import multiprocessing
import random
from typing import Any

import aiohttp
import uvloop

from benchmarks.overload.cluster import Cluster
from vantra import AsyncAgent
from vantra.agent.actuation import Actuation
from vantra.agent.marker import MemoryMarkerStorage
from vantra.agent.websocket import WebSocketConnection, WebSocketConnector

TRIAL_SECONDS = 15.0
GUARDRAIL_LIMIT = 10_000.0
LOOPS_PER_PROCESS = 1000  # Also the limit of one request for credentials.
START_INTERVAL_SECONDS = 0.004

_CONTEXT = multiprocessing.get_context("spawn")


class SharedState:
    """Arrays in shared memory, by loop index."""

    def __init__(self, loop_count: int) -> None:
        self.push_flags = _CONTEXT.RawArray("i", loop_count)
        self.violation_flags = _CONTEXT.RawArray("i", loop_count)
        self.push_counts = _CONTEXT.RawArray("i", loop_count)
        self.connection_counts = _CONTEXT.RawArray("i", loop_count)


async def run_tuner(
    index: int, credential: str, endpoints: list[str], session: aiohttp.ClientSession, state: SharedState
) -> None:
    setpoint, rng = 0.0, random.Random(index)

    class CountingConnector(WebSocketConnector):
        async def connect(self) -> WebSocketConnection:
            connection = await super().connect()
            state.connection_counts[index] += 1
            return connection

    async def apply_values(actuation: Actuation) -> None:
        nonlocal setpoint
        setpoint = actuation["setpoint"]
        state.push_flags[index] = bool(actuation.token and setpoint)
        state.push_counts[index] += state.push_flags[index]

    async def read_channels() -> dict[str, float]:
        level = 2 * GUARDRAIL_LIMIT if state.violation_flags[index] else 100 + 200 * setpoint
        return {"temperature": rng.gauss(level, 1)}

    await asyncio.sleep(START_INTERVAL_SECONDS * (index % LOOPS_PER_PROCESS))
    agent = AsyncAgent(
        f"loop-{index}",
        apply=apply_values,
        read=read_channels,
        max_apply_seconds=5,
        connector=CountingConnector(endpoints, credential, session=session),
        marker_storage=MemoryMarkerStorage(),
    )
    await agent.start()
    trial_seconds = rng.uniform(0, TRIAL_SECONDS)
    while True:
        async with agent.trial():
            setpoint = rng.uniform(-1, 1)
            agent.record_parameters({"setpoint": setpoint})
            await asyncio.sleep(trial_seconds)
        trial_seconds = TRIAL_SECONDS


def run_tuners(credentials: dict[int, str], endpoints: list[str], state: SharedState) -> None:
    async def run_all() -> None:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            await asyncio.gather(*(run_tuner(*x, endpoints, session, state) for x in credentials.items()))

    logging.getLogger("vantra.agent").setLevel(logging.CRITICAL)
    uvloop.run(run_all())


class Plant:
    def __init__(self, cluster: Cluster, loop_count: int, resource_size: int, has_guardrails: bool) -> None:
        self.state = SharedState(loop_count)
        self._cluster = cluster
        self._loop_count = loop_count
        self._resource_size = resource_size
        self._has_guardrails = has_guardrails

    async def start_sweep(self) -> None:
        cluster = self._cluster
        await cluster.call_api("PUT", "/v1/fleet", self._build_fleet())
        for offset in range(0, self._loop_count, LOOPS_PER_PROCESS):
            indexes = range(offset, min(offset + LOOPS_PER_PROCESS, self._loop_count))
            request = {"role": "loop", "subjects": [f"loop-{index}" for index in indexes]}
            items = await cluster.call_api("POST", "/v1/credentials", request)
            credentials = {int(x["subject"].removeprefix("loop-")): x["credential"] for x in items}
            arguments = credentials, cluster.endpoints, self.state
            _CONTEXT.Process(target=run_tuners, args=arguments, daemon=True).start()
        while await cluster.call_api("GET", "/v1/loops/offline"):
            await asyncio.sleep(0.5)
        await cluster.call_api("POST", "/v1/sweeps", {})

    async def wait_for_pushes(self) -> None:
        while not any(self.state.push_flags):
            await asyncio.sleep(0.5)
        await asyncio.sleep(TRIAL_SECONDS)  # The rounds of other resources were planned later.

    def start_violations(self) -> None:
        self.state.violation_flags[:] = [not is_pushing for is_pushing in self.state.push_flags]

    def end_violations(self) -> None:
        self.state.violation_flags[:] = [False] * self._loop_count

    def _build_fleet(self) -> dict[str, Any]:
        limit = GUARDRAIL_LIMIT if self._has_guardrails else None
        loops = [
            {
                "id": f"loop-{index}",
                "resources": [f"resource-{index // self._resource_size}"],
                "parameters": {"setpoint": {"low": -1, "neutral": 0, "high": 1}},
                "channels": [{"id": "temperature", "goal": "minimize", "max": limit}],
                "max_apply_seconds": 5,
            }
            for index in range(self._loop_count)
        ]
        resource_count = -(-len(loops) // self._resource_size)
        resources = [{"id": f"resource-{index}"} for index in range(resource_count)]
        return {"settings": {"min_rest_seconds": 0}, "resources": resources, "loops": loops}
