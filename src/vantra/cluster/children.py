"""The command lines of a node's child processes."""

import os
import sys
from collections.abc import Mapping
from pathlib import Path

import msgspec

from vantra.api.settings import ServerSettings
from vantra.cluster.config import NodeConfig
from vantra.cluster.cores import count_cores
from vantra.cluster.etcd.binary import read_etcd_version
from vantra.cluster.process import ManagedProcess
from vantra.store.etcd import DEFAULT_PROGRESS_SECONDS

PROGRESS_SECONDS = 5

_INHERITED_VARIABLES = ("PATH", "LD_LIBRARY_PATH", "GOGC", "GOMAXPROCS", "GOMEMLIMIT")
# Each garbage collection delays requests, and occupies all of etcd's threads. So etcd collects less often
# while its heap is small, and leaves half of the cores to the workers (journal/etcd-latency.md).
_GO_DEFAULTS = {
    "GOGC": "800",
    "GOMEMLIMIT": "1400MiB",
    "GOMAXPROCS": str(min(8, max(2, count_cores() // 2))),
}


def create_member_process(
    config: NodeConfig,
    executable: Path,
    member_directory: Path,
    *,
    peer_urls: Mapping[str, str] | None = None,
    extra_options: Mapping[str, object] | None = None,
    extra_environment: Mapping[str, str] | None = None,
    log_path: Path | None = None,
) -> ManagedProcess:
    """Return the node's etcd member. `peer_urls` (by name) is the membership if the directory is empty."""
    peer_urls = peer_urls or {node.name: node.etcd_peer_url for node in config.cluster.nodes}
    listener = msgspec.structs.replace(config.address, host=config.settings.listen_host)
    version = read_etcd_version(executable)
    experimental = "experimental-" if version < (3, 6) else ""
    options: dict[str, object] = {
        "name": config.name,
        "data-dir": member_directory,
        "listen-client-urls": listener.etcd_client_url,
        "listen-peer-urls": listener.etcd_peer_url,
        "advertise-client-urls": config.address.etcd_client_url,
        "initial-advertise-peer-urls": peer_urls[config.name],
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-token": config.cluster.id,
        "quota-backend-bytes": config.cluster.quota_bytes,
        # etcd keeps the entries since the last snapshot in memory; its default is 100,000.
        "snapshot-count": 10_000,
        # Reads wait during each commit of the database and each step of a compaction, so both are kept short.
        # A smaller batch throttles bursts of grants. One above 512 grows a buffer that requests copy.
        "backend-batch-limit": 448,
        # Each step flushes the database. Beside data groups, the values are small, so that is its whole cost.
        f"{experimental}compaction-batch-limit": 2000 if config.cluster.groups else 250,
        "pre-vote": "true",
        # An election starts after once to twice this many milliseconds, and reads wait for it.
        "election-timeout": 700,
        # The check refuses to add a learner while another member is down. `membership` keeps the quorum.
        "strict-reconfig-check": "false",
        f"{experimental}watch-progress-notify-interval": f"{PROGRESS_SECONDS}s",
        # Only nodes have a certificate of this CA; their source addresses need no reverse DNS record.
        f"{experimental}peer-skip-client-san-verification": "true",
        "logger": "zap",
        "log-level": "error",
    }
    if version < (3, 5):
        options["experimental-backend-bbolt-freelist-type"] = "map"  # The default from 3.5 on.
    for scope in ("", "peer-"):
        options[f"{scope}client-cert-auth"] = "true"
        options[f"{scope}trusted-ca-file"] = config.tls.ca_file
        options[f"{scope}cert-file"] = config.tls.certificate_file
        options[f"{scope}key-file"] = config.tls.key_file
    options.update(extra_options or {})
    # Inherited ETCD_* and proxy variables would override or reroute the member.
    environment = _GO_DEFAULTS | {
        name: os.environ[name] for name in _INHERITED_VARIABLES if name in os.environ
    }
    if os.uname().machine in ("aarch64", "arm64"):
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    environment.update(extra_environment or {})
    command = [str(executable), *(f"--{name}={value}" for name, value in options.items())]
    name = f"{config.name}.etcd" + ("" if config.group_index is None else f"-group-{config.group_index}")
    return ManagedProcess(name, command, environment=environment, log_path=log_path)


def create_worker_process(
    config: NodeConfig, worker_index: int, *, log_path: Path | None = None, **overrides: object
) -> ManagedProcess:
    """Return one API worker. `overrides` replaces fields of its `ServerSettings`."""
    settings = ServerSettings(
        node_name=config.name,
        worker_index=worker_index,
        host=config.bind_host,
        port=config.address.api_port,
        api_url=config.cluster.format_api_url(config.address),
        signing_key=config.read_signing_key(),
        state_directory=str(config.data_directory / "state"),
        etcd_endpoints=config.etcd_endpoints,
        has_etcd_member=config.has_etcd_member,
        data_group_endpoints=tuple(group.etcd_endpoints for group in config.groups),
        local_group_indexes=tuple(x.group_index for x in config.local_members if x.group_index is not None),
        etcd_tls=config.etcd_tls,
        etcd_progress_seconds=DEFAULT_PROGRESS_SECONDS if config.cluster.external_etcd else PROGRESS_SECONDS,
        tls=config.tls if config.cluster.has_api_tls else None,
        peer_urls=tuple(map(config.cluster.format_api_url, config.peers)),
        peer_names=tuple(peer.name for peer in config.peers),
        cluster_id=config.cluster.id,
        alertmanager=config.alertmanager,
        speed=config.cluster.speed,
    )
    return ManagedProcess(
        settings.worker_id,
        [sys.executable, "-P", "-m", "vantra.api.server"],
        standard_input=msgspec.json.encode(msgspec.structs.replace(settings, **overrides)) + b"\n",
        log_path=log_path,
    )


async def compile_kernels(log_path: Path | None = None) -> None:
    """Fill numba's disk cache once, so that the workers do not each compile. They report any failure."""
    command = [sys.executable, "-P", "-m", "vantra.cluster.compilation"]
    process = ManagedProcess("compilation", command, log_path=log_path)
    try:
        process.start()
        await process.wait_for_exit()
    finally:
        process.kill()
