"""Real nodes on loopback, and embedded agents whose readings a benchmark sets."""

import asyncio
import logging
import random
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import aiohttp
import psutil

from vantra import AsyncAgent
from vantra.agent.actuation import Actuation
from vantra.agent.marker import MemoryMarkerStorage
from vantra.agent.websocket import WebSocketConnection, WebSocketConnector

NODE_COUNT = 3
PORTS_PER_NODE = 10
TRIAL_SECONDS = 15.0
GUARDRAIL_LIMIT = 10_000.0
CREDENTIALS_PER_REQUEST = 1000
REQUEST_TIMEOUT_SECONDS = 60.0
READ_INTERVAL_SECONDS = 0.2


@dataclass(frozen=True)
class Read:
    end: float
    seconds: float
    status: int


class Cluster:
    def __init__(self, directory: Path, port: int, session: aiohttp.ClientSession) -> None:
        self.directory = directory
        self.session = session
        self.hosts = [f"127.0.0.1:{port + PORTS_PER_NODE * index}" for index in range(NODE_COUNT)]
        self.endpoints = [f"http://{host}" for host in self.hosts]
        self.nodes: dict[int, psutil.Popen] = {}
        self.reads: list[Read] = []

    def start_nodes(self, worker_count: int) -> None:
        command, root = [sys.executable, "-m", "vantra"], self.directory / "cluster"
        hosts = (f"--host={host}" for host in self.hosts)
        subprocess.run([*command, "init", root, *hosts], check=True, stdout=subprocess.DEVNULL)
        for index in range(NODE_COUNT):
            with (self.directory / f"node-{index}.log").open("w") as log:
                arguments = ["node", str(root / f"node-{index}"), f"--workers={worker_count}"]
                self.nodes[index] = psutil.Popen([*command, *arguments], stdout=log, stderr=log)

    def list_processes(self, index: int) -> list[psutil.Process]:
        return [self.nodes[index], *self.nodes[index].children(recursive=True)]

    def kill_node(self, index: int) -> None:
        for process in self.list_processes(index):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        self.nodes.pop(index).wait()

    def measure_cpu_seconds(self, index: int) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self.list_processes(index))

    def count_quorum_losses(self) -> int:
        return sum(path.read_text().count("has_quorum=False") for path in self.directory.glob("node-*.log"))

    async def send_request(
        self, method: str, path: str, body: object = None, index: int = 0
    ) -> tuple[int, Any]:
        """Return the HTTP status, or 0 without a response, and the decoded body."""
        credential = (self.directory / "cluster/client/operator.credential").read_text().strip()
        try:
            async with self.session.request(
                method,
                self.endpoints[index] + path,
                json=body,
                headers={"Authorization": f"Bearer {credential}"},
                timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS),
            ) as response:
                return response.status, await response.json()
        except (aiohttp.ClientError, TimeoutError):
            return 0, None

    async def call_api(self, method: str, path: str, body: object = None, index: int = 0) -> Any:
        """Repeat the request until the node is available, and return the body of its response."""
        while (result := await self.send_request(method, path, body, index))[0] in (0, 429, 503):
            await asyncio.sleep(READ_INTERVAL_SECONDS)
        if result[0] != 200:
            raise RuntimeError(f"{method} {path} returned {result}")
        return result[1]

    async def read_status_periodically(self, index: int) -> None:
        while index in self.nodes:
            start = time.monotonic()
            status, _ = await self.send_request("GET", "/v1/status", index=index)
            if index in self.nodes:
                self.reads.append(Read(time.monotonic(), time.monotonic() - start, status))
            await asyncio.sleep(READ_INTERVAL_SECONDS)

    async def measure_stop(self, timeout_seconds: float) -> tuple[str | None, dict[str, object]]:
        """Stop the fleet. Return the stop's id, and the seconds until it is answered and confirmed."""
        start = time.monotonic()
        status, stop = await self.send_request("POST", "/v1/stops", {"reason": "benchmark"})
        result: dict[str, object] = {
            "stop_status": status,
            "stop_seconds": round(time.monotonic() - start, 2),
        }
        result["confirmed_seconds"] = None
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not (stops := await self.call_api("GET", "/v1/stops")) or stops[0]["unconfirmed_loops"]:
                    await asyncio.sleep(0.05)
                result["confirmed_seconds"] = round(time.monotonic() - start, 2)
        return stop["stop"]["id"] if status == 200 else None, result


@asynccontextmanager
async def open_cluster(directory: Path, port: int, worker_count: int) -> AsyncIterator[Cluster]:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        cluster = Cluster(directory, port, session)
        try:
            cluster.start_nodes(worker_count)
            for index in range(NODE_COUNT):
                await cluster.call_api("GET", "/readyz", index=index)
            yield cluster
        finally:
            for index in list(cluster.nodes):
                cluster.kill_node(index)


class _CountingConnector(WebSocketConnector):
    connection_count = 0  # Of all instances.

    async def connect(self) -> WebSocketConnection:
        connection = await super().connect()
        _CountingConnector.connection_count += 1
        return connection


class Plant:
    """Uncoupled loops. Those in `violating_ids` read above their guardrail."""

    def __init__(self, cluster: Cluster, loop_count: int, resource_size: int, has_guardrails: bool) -> None:
        self.loop_ids = [f"loop-{index}" for index in range(loop_count)]
        self.pushing_ids: set[str] = set()
        self.violating_ids: set[str] = set()
        self.push_count = 0
        self._cluster = cluster
        self._resource_size = resource_size
        self._has_guardrails = has_guardrails
        self._rng = random.Random(1)
        self._tuners: list[asyncio.Task[None]] = []
        logging.getLogger("vantra.agent").setLevel(logging.CRITICAL)

    def count_connections(self) -> int:
        return _CountingConnector.connection_count

    async def start_sweep(self) -> None:
        cluster = self._cluster
        await cluster.call_api("PUT", "/v1/fleet", self._build_fleet())
        for offset in range(0, len(self.loop_ids), CREDENTIALS_PER_REQUEST):
            request = {"role": "loop", "subjects": self.loop_ids[offset : offset + CREDENTIALS_PER_REQUEST]}
            for item in await cluster.call_api("POST", "/v1/credentials", request):
                self._tuners.append(asyncio.create_task(self._run_tuner(item["subject"], item["credential"])))
                await asyncio.sleep(0.004)
        while await cluster.call_api("GET", "/v1/loops/offline"):
            await asyncio.sleep(0.5)
        await cluster.call_api("POST", "/v1/sweeps", {})

    async def wait_for_pushes(self) -> None:
        while not self.pushing_ids:
            await asyncio.sleep(0.5)
        await asyncio.sleep(1)  # The other resources' pushes start at the same instant.

    def _build_fleet(self) -> dict[str, Any]:
        channel = {
            "id": "temperature",
            "goal": "minimize",
            "max": GUARDRAIL_LIMIT if self._has_guardrails else None,
        }
        loops = [
            {
                "id": loop_id,
                "resources": [f"resource-{index // self._resource_size}"],
                "parameters": {"setpoint": {"low": -1, "neutral": 0, "high": 1}},
                "channels": [channel],
                "max_apply_seconds": 5,
            }
            for index, loop_id in enumerate(self.loop_ids)
        ]
        resource_count = -(-len(loops) // self._resource_size)
        resources = [{"id": f"resource-{index}"} for index in range(resource_count)]
        return {"settings": {"min_rest_seconds": 0}, "resources": resources, "loops": loops}

    async def _run_tuner(self, loop_id: str, credential: str) -> None:
        setpoint = 0.0

        async def apply_values(actuation: Actuation) -> None:
            nonlocal setpoint
            setpoint = actuation["setpoint"]
            if actuation.token and setpoint:
                self.pushing_ids.add(loop_id)
                self.push_count += 1
            else:
                self.pushing_ids.discard(loop_id)

        async def read_channels() -> dict[str, float]:
            level = 2 * GUARDRAIL_LIMIT if loop_id in self.violating_ids else 100 + 200 * setpoint
            return {"temperature": self._rng.gauss(level, 1)}

        agent = AsyncAgent(
            loop_id,
            apply=apply_values,
            read=read_channels,
            max_apply_seconds=5,
            connector=_CountingConnector(self._cluster.endpoints, credential, session=self._cluster.session),
            marker_storage=MemoryMarkerStorage(),
        )
        await agent.start()
        trial_seconds = self._rng.uniform(0, TRIAL_SECONDS)
        while True:
            async with agent.trial():
                setpoint = self._rng.uniform(-1, 1)
                agent.record_parameters({"setpoint": setpoint})
                await asyncio.sleep(trial_seconds)
            trial_seconds = TRIAL_SECONDS
