"""The processes of a campaign: nodes, plants and tuners."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import psutil

from verification.campaign.network import Network

PORTS_PER_NODE = 4
PORTS_PER_GROUP = 3  # On each node.
STOP_TIMEOUT_SECONDS = 90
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


class Layout(msgspec.Struct, frozen=True):
    addresses: list[str]  # HOST:PORT of each node.
    plant_port: int
    speed: float
    worker_count: int
    data_group_count: int = 0  # Each has a member on every node, so it tolerates the same faults.


class Deployment:
    """The processes on this machine: the nodes of `local_nodes`, and the load once it is started."""

    def __init__(self, directory: Path, layout: Layout, network: Network | None = None) -> None:
        self.directory = self.disk_directory = directory.absolute()
        self.cluster_directory = self.directory / "cluster"
        self.layout = layout
        self.speed = layout.speed
        self.nodes = self.local_nodes = list(range(len(layout.addresses)))
        self.network = network
        self.plant_address = f"127.0.0.1:{layout.plant_port}"
        self.command = VANTRA  # Of the installation that starts the next process.
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    @property
    def environment(self) -> dict[str, str]:
        addresses = self.layout.addresses
        scheme = "http" if all(address.startswith("127.") for address in addresses) else "https"
        return {name: value for name, value in os.environ.items() if name != "VANTRA_CREDENTIAL"} | {
            "VANTRA_ENDPOINTS": ",".join(f"{scheme}://{address}" for address in addresses),
            "VANTRA_CREDENTIAL_FILE": str(self.cluster_directory / "client/operator.credential"),
            "VANTRA_CA_FILE": str(self.cluster_directory / "client/ca.pem"),
        }

    def run_command(self, *arguments: object, is_silent: bool = False) -> None:
        command = [*self.command, *map(str, arguments)]
        subprocess.run(
            command,
            env=self.environment,
            check=True,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL if is_silent else None,
        )

    def initialize_cluster(self) -> None:
        hosts = [f"--host={address}" for address in self.layout.addresses]
        options = [f"--speed={self.speed}"]
        if self.layout.data_group_count:
            options += [f"--data-groups={self.layout.data_group_count}", f"--etcd-members={len(hosts)}"]
        self.run_command("init", self.cluster_directory, *options, *hosts)

    def save_backup(self, node: int, path: Path) -> None:
        if node in self.local_nodes:
            self.run_command("backup", self.cluster_directory / f"node-{node}", path)

    def restore_backup(self, node: int, path: Path) -> None:
        """Kill the nodes, erase their disks, and prepare that of `node` to load the backup at `path`."""
        self.signal_nodes(self.nodes, signal.SIGKILL)
        self.erase_disks(self.nodes)
        if node in self.local_nodes:
            options = f"--data-directory={self.get_data_directory(node)}", "--credentials=keep"
            self.run_command("restore", self.cluster_directory / f"node-{node}", path, *options)

    def erase_disks(self, nodes: Iterable[int]) -> None:
        for node in self.select_local_nodes(nodes):
            shutil.rmtree(self.get_data_directory(node))

    def select_local_nodes(self, nodes: Iterable[int]) -> list[int]:
        return [node for node in nodes if node in self.local_nodes]

    def get_disk(self, node: int) -> Path:
        return self.disk_directory / f"disk-{node}"

    def get_data_directory(self, node: int) -> Path:
        return self.get_disk(node) / "data"

    def start_nodes(self, nodes: Iterable[int]) -> None:
        for node in self.select_local_nodes(nodes):
            self.get_disk(node).mkdir(parents=True, exist_ok=True)
            command = [*self.command, "node", f"{self.cluster_directory}/node-{node}"]
            command += [
                f"--data-directory={self.get_data_directory(node)}",
                f"--workers={self.layout.worker_count}",
            ]
            self.start_process(
                f"node-{node}", self.network.wrap_command(node, command) if self.network else command
            )

    def signal_nodes(self, nodes: Iterable[int], signal_number: signal.Signals) -> None:
        self._signal_trees([f"node-{node}" for node in self.select_local_nodes(nodes)], signal_number)

    def stop_node(self, node: int) -> None:
        """Stop `node` as a service manager does."""
        process = self._processes[f"node-{node}"]
        process.terminate()
        process.communicate(timeout=STOP_TIMEOUT_SECONDS)
        del self._processes[f"node-{node}"]

    def start_load(self, scenario_directory: Path) -> None:
        command = [
            *self.command,
            "load",
            "start",
            str(scenario_directory),
            f"--directory={self.directory}/load",
        ]
        command += [f"--speed={self.speed}", f"--port={self.layout.plant_port}", "--json"]
        command += [f"--hosts-per-plant={TUNER_PROCESS_COUNT}", "--durable-markers", "--record-messages"]
        self.start_process("load", command)

    def get_process(self, name: str) -> psutil.Process:
        """Return the process that was last started as `name`, by this object or by the load."""
        return psutil.Process(
            self._processes[name].pid
            if name in self._processes
            else json.loads((self.directory / "load.output").read_text())[name]["pid"]
        )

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
        if self.network:
            self.network.heal_links()

    def _signal_trees(self, names: list[str], signal_number: signal.Signals) -> None:
        roots = [psutil.Process(self._processes[name].pid) for name in names]
        for process in roots + [child for root in roots for child in root.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        for name in names if signal_number == signal.SIGKILL else ():
            self._processes.pop(name).communicate()
