"""The processes of a campaign: nodes, plants and tuners."""

import asyncio
import json
import os
import random
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import psutil

from verification.campaign.network import Network, get_address, mount_memory_disk

PORTS_PER_NODE = 4
DISK_MIB = 2048
LOG_POLL_SECONDS = 0.2
TUNER_PROCESS_COUNT = 4
VANTRA = [sys.executable, "-m", "vantra"]


def find_free_ports(count: int) -> int:
    """Return the first of `count` consecutive free ports below the ephemeral range."""
    while True:
        first_port = random.randrange(10_000, 30_000)
        with suppress(OSError), ExitStack() as listeners:
            for port in range(first_port, first_port + count):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port


class Deployment:
    """With a `network`, each node has its own address and a small disk in memory."""

    def __init__(
        self, directory: Path, speed: float, node_count: int, worker_count: int, network: Network | None
    ) -> None:
        self.directory = directory.absolute()
        self.speed = speed
        self.nodes = list(range(node_count))
        self.network = network
        self.plant_port = find_free_ports(1 + PORTS_PER_NODE * node_count)
        self._worker_count = worker_count
        self._addresses = [
            f"{get_address(node) if network else '127.0.0.1'}:{self.plant_port + 1 + PORTS_PER_NODE * node}"
            for node in self.nodes
        ]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = os.environ | {
            "VANTRA_ENDPOINTS": ",".join(f"{'https' if network else 'http'}://{x}" for x in self._addresses),
            "VANTRA_CREDENTIAL_FILE": str(self.directory / "cluster/client/operator.credential"),
            "VANTRA_CA_FILE": str(self.directory / "cluster/client/ca.pem"),
        }
        self.environment.pop("VANTRA_CREDENTIAL", None)

    async def run_command(self, *arguments: object) -> None:
        command = [*VANTRA, *map(str, arguments)]
        await asyncio.to_thread(
            subprocess.run, command, env=self.environment, check=True, stdout=subprocess.DEVNULL
        )

    async def start_cluster(self) -> None:
        hosts = [f"--host={address}" for address in self._addresses]
        await self.run_command("init", self.directory / "cluster", f"--speed={self.speed}", *hosts)
        for node in self.nodes:
            self.get_disk(node).mkdir()
            if self.network:
                mount_memory_disk(self.get_disk(node), DISK_MIB)
        self.start_nodes(self.nodes)

    async def wait_until_ready(self) -> None:
        for node in self.nodes:
            while b"Listening" not in (self.directory / f"node-{node}.log").read_bytes():
                await asyncio.sleep(LOG_POLL_SECONDS)
        while True:
            with suppress(subprocess.CalledProcessError):
                return await self.run_command("status")

    def get_disk(self, node: int) -> Path:
        return self.directory / f"disk-{node}"

    def get_data_directory(self, node: int) -> Path:
        return self.get_disk(node) / "data"

    def start_nodes(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            command = [*VANTRA, "node", f"{self.directory}/cluster/node-{node}"]
            command += [
                f"--data-directory={self.get_data_directory(node)}",
                f"--workers={self._worker_count}",
            ]
            self.start_process(
                f"node-{node}", self.network.wrap_command(node, command) if self.network else command
            )

    def signal_nodes(self, nodes: Iterable[int], signal_number: signal.Signals) -> None:
        self._signal_trees([f"node-{node}" for node in nodes], signal_number)

    def start_load(self, scenario_directory: Path) -> None:
        command = [*VANTRA, "load", "start", str(scenario_directory), f"--directory={self.directory}/load"]
        command += [f"--speed={self.speed}", f"--port={self.plant_port}", "--json"]
        command += [f"--hosts-per-plant={TUNER_PROCESS_COUNT}", "--durable-markers", "--record-messages"]
        self.start_process("load", command)

    def get_tuner_process(self, index: int) -> tuple[str, psutil.Process, list[str]]:
        """Return the name, the process and the loops of a tuner host."""
        name = f"tuners-0-{index % TUNER_PROCESS_COUNT}"
        entry: dict[str, Any] = json.loads((self.directory / "load.output").read_text())[name]
        pid = self._processes[name].pid if name in self._processes else entry["pid"]
        return name, psutil.Process(pid), entry["loops"]

    def start_process(self, name: str, command: list[str]) -> None:
        with (
            (self.directory / f"{name}.output").open("ab") as output,
            (self.directory / f"{name}.log").open("ab") as log,
        ):
            self._processes[name] = subprocess.Popen(
                command, env=self.environment, stdin=subprocess.PIPE, stdout=output, stderr=log
            )

    def close(self) -> None:
        self._signal_trees(list(self._processes), signal.SIGKILL)

    def _signal_trees(self, names: list[str], signal_number: signal.Signals) -> None:
        roots = [psutil.Process(self._processes[name].pid) for name in names]
        for process in roots + [child for root in roots for child in root.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        for name in names if signal_number == signal.SIGKILL else ():
            self._processes.pop(name).communicate()
