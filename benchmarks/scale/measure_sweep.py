"""Run a whole sweep on one machine, while one node is paused, one is cut off and one is killed.

Each node has a network namespace. The output directory gets the logs of start_machine.sh, the faults and
the run record. With --profile there is no fault, and summarize_profile.py shows where the time went.
"""

import argparse
import asyncio
import json
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil
from measure_node_failure import signal_process_tree
from pause_leader import wait_for_lease

from vantra.cluster.config import load_node_config
from vantra.cluster.etcd.binary import locate_etcd
from verification.campaign.network import CLIENT, NamespaceNetwork, enter_private_namespaces, get_address

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
POLL_SECONDS = 1.0
START_TIMEOUT_SECONDS = 300.0
FAULT_SECONDS = 30.0
FAULT_DELAY_SECONDS = 10.0  # After the round's first lease.
FAULT_ROUNDS = {"pause": 3, "partition": 5, "kill": 7}


def run_vantra(options: str) -> int:
    script = f"[ ! -d cluster ] || . cluster/client/operator.env; python3 -m vantra {options}"
    return subprocess.run(["bash", "-c", script], check=False).returncode


def create_start_command(name: str, options: str) -> list[str]:
    # Each session is one scheduling group, so the kernel shares the cores among the simulated machines.
    script = str(SCRIPT_DIRECTORY / "start_machine.sh")
    return ["setsid", "--wait", script, "cluster", name, *shlex.split(options)]


def read_process_ids(name: str) -> list[int]:
    return [int(line) for line in Path(name, "process_ids").read_text().split()]


def signal_machine(name: str, send_signal: Callable[[psutil.Process], None]) -> None:
    for process_id in read_process_ids(name):
        with suppress(psutil.NoSuchProcess):
            signal_process_tree(process_id, send_signal)


def kill_machine(name: str) -> None:
    signal_machine(name, psutil.Process.kill)
    Path(name, "process_ids").unlink()


def start_node(network: NamespaceNetwork, index: int, arguments: argparse.Namespace) -> None:
    """Start a node on `--node-cores` cores, which overlap with its neighbors' and with the load."""
    cores = sorted(os.sched_getaffinity(0))
    node_cores = (2 * cores)[index * len(cores) // arguments.nodes :][: arguments.node_cores]
    command = ["taskset", "--cpu-list", ",".join(map(str, node_cores))]
    command += create_start_command(f"node-{index}", f"node {index} data-{index}")
    subprocess.run(network.wrap_command(index, command), check=True)


def start_monitor(name: str, log_name: str, command: str) -> None:
    """Run a script of this directory until the machine `name` is killed."""
    script, *options = shlex.split(command)
    with Path(name, log_name).open("wb") as log:
        process = subprocess.Popen([sys.executable, SCRIPT_DIRECTORY / script, *options], stdout=log)
    with Path(name, "process_ids").open("a") as file:
        print(process.pid, file=file)


def inject_fault(network: NamespaceNetwork, kind: str, index: int, arguments: argparse.Namespace) -> None:
    name = f"node-{index}"
    with Path("faults.jsonl").open("a") as log:
        row = {"time": round(time.time()), "round": FAULT_ROUNDS[kind], "kind": kind, "node": index}
        print(json.dumps(row), file=log)
    if kind == "pause":
        signal_machine(name, psutil.Process.suspend)
        time.sleep(FAULT_SECONDS)
        signal_machine(name, psutil.Process.resume)
    elif kind == "partition":
        other_hosts = [host for host in (CLIENT, *range(arguments.nodes)) if host != index]
        network.drop_packets([index], other_hosts)
        network.drop_packets(other_hosts, [index])
        time.sleep(FAULT_SECONDS)
        network.heal_links()
    else:
        kill_machine(name)
        time.sleep(FAULT_SECONDS)
        start_node(network, index, arguments)


def run_sweep(arguments: argparse.Namespace) -> None:
    network = NamespaceNetwork(arguments.nodes)
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("10000 65535")  # Of the private namespace.
    hosts = " ".join(f"--host {get_address(index)}" for index in range(arguments.nodes))
    if run_vantra(f"init cluster --speed {arguments.speed} {hosts}"):
        raise SystemExit("`vantra init` failed")
    for index in range(arguments.nodes):
        start_node(network, index, arguments)
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while run_vantra("status"):
        if time.monotonic() > deadline:
            raise SystemExit(f"no quorum within {START_TIMEOUT_SECONDS:g} s; see node-0/node.log")
        time.sleep(POLL_SECONDS)
    if run_vantra("fleet apply scenario/fleet.json"):
        raise SystemExit("`vantra fleet apply` failed")
    load_options = (
        f"load scenario state --speed {arguments.speed} --plants {arguments.plants} "
        f"--hosts-per-plant {arguments.hosts_per_plant}"
    ) + " --record-messages" * arguments.profile
    subprocess.run(create_start_command("load", load_options), check=True)
    if arguments.profile:
        for name in ("load", *(f"node-{index}" for index in range(arguments.nodes))):
            start_monitor(name, "threads.jsonl", f"monitor_threads.py {read_process_ids(name)[0]}")
        start_monitor("load", "plans.jsonl", "monitor_store.py plans cluster/node-0 --interval-seconds 0.5")
    sweep_options = f"sweep 127.0.0.1 7500 record --readers {arguments.readers}"
    subprocess.run(create_start_command("sweep", sweep_options), check=True)
    Path("sweep/rounds.jsonl").touch()
    sweep_process = psutil.Process(read_process_ids("sweep")[0])
    for index, (kind, round_id) in enumerate(() if arguments.profile else FAULT_ROUNDS.items()):
        while len(Path("sweep/rounds.jsonl").read_text().splitlines()) < round_id - 1:
            if not sweep_process.is_running():
                raise SystemExit(f"the sweep ended before round {round_id}; see sweep/sweep.log")
            time.sleep(POLL_SECONDS)
        asyncio.run(wait_for_lease(load_node_config(Path("cluster/node-0"))))
        time.sleep(FAULT_DELAY_SECONDS)
        inject_fault(network, kind, arguments.nodes - 1 - index, arguments)
    sweep_process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="A new directory for the cluster and the logs.")
    parser.add_argument("--speed", type=float, default=40.0)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--node-cores", type=int, default=8, help="Of each node.")
    parser.add_argument("--plants", type=int, default=10)
    parser.add_argument("--hosts-per-plant", type=int, default=4)
    parser.add_argument("--readers", type=int, default=100)
    parser.add_argument("--profile", action="store_true", help="Record threads, messages and plans.")
    arguments = parser.parse_args()
    locate_etcd()  # It may download etcd, which is impossible from a private namespace.
    enter_private_namespaces()
    arguments.output_directory.mkdir(parents=True)
    (arguments.output_directory / "scenario").symlink_to(arguments.scenario_directory.resolve())
    os.chdir(arguments.output_directory)
    try:
        run_sweep(arguments)
    finally:
        for path in Path().glob("*/process_ids"):
            kill_machine(path.parent.name)


if __name__ == "__main__":
    main()
