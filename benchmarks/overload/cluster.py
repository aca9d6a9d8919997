"""Three real nodes on loopback, and an operator's requests to them."""

import asyncio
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

NODE_COUNT = 3
PORTS_PER_NODE = 10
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
