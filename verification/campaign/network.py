"""Drops packets between hosts silently, in one direction: in network namespaces, or on separate machines."""

import itertools
import os
import socket
import subprocess
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Protocol

CLIENT = 100  # The host index of the agents and the recorder. Those of the nodes start at 0.
ROUTER = "router"

_MARKER_VARIABLE = "VERIFICATION_PRIVATE_NAMESPACES"


def enter_private_namespaces() -> None:
    """Restart this command in new network and mount namespaces, so that no change reaches the machine."""
    if os.environ.get(_MARKER_VARIABLE) != str(os.getpid()):
        user_options = ["--map-root-user"] if os.geteuid() else []
        command = ["unshare", *user_options, "--net", "--mount", sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | {_MARKER_VARIABLE: str(os.getpid())})


def mount_memory_disk(directory: Path, size_mib: int) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)


def get_address(host: int) -> str:
    return f"198.18.{host}.2"  # RFC 2544 reserves this range for tests.


def _run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


class Network(Protocol):
    def wrap_command(self, node: int, command: list[str]) -> list[str]: ...

    def drop_packets(self, sources: Iterable[int], targets: Iterable[int]) -> None: ...

    def heal_links(self) -> None: ...


class MachineNetwork:
    """Drops what this machine, host `index`, receives from or for the TCP ports in `ports`. Needs root."""

    def __init__(self, index: int, host_names: Mapping[int, str], ports: range) -> None:
        self._index = index
        self._addresses = {host: socket.gethostbyname(name) for host, name in host_names.items()}
        self._ports = f"{ports[0]}-{ports[-1]}"
        self._undo_commands: list[str] = []

    def wrap_command(self, node: int, command: list[str]) -> list[str]:
        return command

    def drop_packets(self, sources: Iterable[int], targets: Iterable[int]) -> None:
        if self._index not in targets:
            return
        if not self._undo_commands:  # Local delivery precedes every other rule unless it is moved.
            self._change_rule("add", "delete", "priority 2 table local")
            self._change_rule("delete", "add", "priority 0 table local")
        for source, selector in itertools.product(sources, ("sport", "dport")):
            rule = f"priority 1 from {self._addresses[source]} ipproto 6 {selector} {self._ports} blackhole"
            self._change_rule("add", "delete", rule)

    def heal_links(self) -> None:
        while self._undo_commands:
            _run_ip(self._undo_commands.pop())

    def _change_rule(self, action: str, undo_action: str, rule: str) -> None:
        _run_ip(f"rule {action} {rule}")
        self._undo_commands.append(f"rule {undo_action} {rule}")


class NamespaceNetwork:
    """Gives each node a network namespace behind a router."""

    def __init__(self, node_count: int) -> None:
        if os.environ.get(_MARKER_VARIABLE) != str(os.getpid()):
            raise RuntimeError("call enter_private_namespaces() before creating a NamespaceNetwork")
        self._rules: list[str] = []
        mount_memory_disk(Path("/run"), 1)  # `ip netns` keeps its names there.
        _run_ip(f"netns add {ROUTER}")
        settings = "cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/rp_filter"
        subprocess.run(
            ["ip", "netns", "exec", ROUTER, "sh", "-ec", settings], check=True, capture_output=True
        )
        for host in (CLIENT, *range(node_count)):
            _run_ip(f"link add host{host} type veth peer name port{host} netns {ROUTER}")
            _run_ip(f"-n {ROUTER} address add 198.18.{host}.1/24 dev port{host}")
            _run_ip(f"-n {ROUTER} link set port{host} up")
            option = "" if host == CLIENT else f"-n host{host}"
            if option:
                _run_ip(f"netns add host{host}")
                _run_ip(f"link set host{host} netns host{host}")
            _run_ip(f"{option} address add {get_address(host)}/24 dev host{host}")
            _run_ip(f"{option} link set host{host} up")
            _run_ip(f"{option} link set lo up")
            _run_ip(f"{option} route add default via 198.18.{host}.1")

    def wrap_command(self, node: int, command: list[str]) -> list[str]:
        return ["nsenter", f"--net=/run/netns/host{node}", *command]

    def drop_packets(self, sources: Iterable[int], targets: Iterable[int]) -> None:
        for source, target in itertools.product(sources, targets):
            self._rules.append(f"from {get_address(source)} to {get_address(target)} blackhole")
            _run_ip(f"-n {ROUTER} rule add {self._rules[-1]}")

    def heal_links(self) -> None:
        while self._rules:
            _run_ip(f"-n {ROUTER} rule delete {self._rules.pop()}")
