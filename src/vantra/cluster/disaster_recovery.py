"""Backup and restore for a node's configuration: online, from a stopped member, and staged."""

import asyncio
import logging
import os
import re
import shutil
import tempfile
import time
from collections.abc import Sequence
from contextlib import AsyncExitStack, ExitStack
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from vantra.cluster.backup import load_backup, verify_backup, verify_backup_records, write_backup
from vantra.cluster.children import create_member_process
from vantra.cluster.config import NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.admin import MemberClient, find_quorum_member
from vantra.cluster.etcd.binary import locate_etcd
from vantra.cluster.etcd.member_disk import MemberDisk, lock_data_directory
from vantra.cluster.etcd.raft_log import read_cluster_id, read_log_state
from vantra.cluster.key_rotation import compute_key_digest, replace_signing_key
from vantra.cluster.local import allocate_addresses
from vantra.cluster.process import POLL_SECONDS
from vantra.cluster.restored_hosts import build_hosts_put
from vantra.files import open_atomically, read_replaceable_file, write_atomically
from vantra.store.etcd import EtcdStore
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.group_identity import open_group_stores

STAGED_DIGESTS_FILE = "staged.retired-keys"
_DIGEST = re.compile(r"[0-9a-f]{64}")

logger = logging.getLogger(__name__)


def get_staged_backup_path(config: NodeConfig) -> Path:
    return config.data_directory / "staged.backup"


def read_staged_key_digests(config: NodeConfig) -> list[str]:
    """Return the digests of the signing keys that the staged restore retires."""
    path = config.data_directory / STAGED_DIGESTS_FILE
    words = read_replaceable_file(path).decode(errors="replace").split()
    digests = [word for word in words if _DIGEST.fullmatch(word)]
    if digests != words:
        logger.error("%s is damaged, so the restore may not retire a replaced signing key", path)
    return digests


async def back_up_cluster(config: NodeConfig, path: Path) -> int:
    return await _back_up_endpoints(config, [x.etcd_endpoints for x in (config, *config.groups)], path)


async def back_up_stopped_member(config: NodeConfig, path: Path) -> int:
    """Back up without a quorum, from each etcd's data in the data directory. Any other etcd must run."""
    stores = [config, *config.groups]
    has_data = [read_log_state(MemberDisk(x).get_current_copy()) is not None for x in stores]
    if not any(has_data):
        raise ClusterError(f"data directory {config.data_directory} has no etcd data")
    async with AsyncExitStack() as resources:
        resources.enter_context(lock_data_directory(config.data_directory))
        endpoints = [
            [await _start_isolated_copy(store, path.parent, resources)]
            if is_local and not (config.groups and await _has_running_quorum(store))
            else store.etcd_endpoints
            for store, is_local in zip(stores, has_data, strict=True)
        ]
        return await _back_up_endpoints(config, endpoints, path)


async def _back_up_endpoints(config: NodeConfig, endpoints: Sequence[Sequence[str]], path: Path) -> int:
    """`endpoints` has those of the control etcd, and then those of each data group."""
    async with AsyncExitStack() as resources:
        control = EtcdStore(endpoints[0], config.create_etcd_context())
        groups = open_group_stores(control, endpoints[1:], config.create_etcd_context())
        for store in (control, *groups):
            resources.push_async_callback(store.close)
        return await write_backup(control, path, groups)


async def _has_running_quorum(config: NodeConfig) -> bool:
    """Return whether the etcd of the stopped member runs. Its data is then as late as the other groups'."""
    cluster_id = read_cluster_id(MemberDisk(config).get_current_copy())
    gateway = EtcdGateway(config.create_etcd_context())
    try:
        member = await find_quorum_member([MemberClient(gateway, x) for x in config.etcd_endpoints])
        return member is not None and (await member.get_status()).header.cluster_id == cluster_id
    finally:
        await gateway.close()


async def _start_isolated_copy(config: NodeConfig, directory: Path, resources: AsyncExitStack) -> str:
    """Run a temporary copy of the member's data as a cluster of one, and return its endpoint."""
    source = MemberDisk(config).get_current_copy()
    copy = Path(resources.enter_context(tempfile.TemporaryDirectory(dir=directory))) / "etcd"
    shutil.copytree(source, copy)
    (address,) = allocate_addresses(1, resources)
    cluster = replace(config.cluster, nodes=(address,))
    settings = replace(
        config.settings, name=address.name, listen_host=address.host, address=UNSET, cluster=cluster
    )
    # Without peer certificates, the copy cannot reach the members that its log still names.
    options = dict.fromkeys(["peer-cert-file", "peer-key-file", "peer-trusted-ca-file"], "")
    options |= {"force-new-cluster": "true", "peer-auto-tls": "true"}
    process = create_member_process(
        replace(config, settings=settings), locate_etcd(config.data_directory), copy, extra_options=options
    )
    resources.callback(process.kill)
    process.start()
    gateway = EtcdGateway(config.create_etcd_context())
    resources.push_async_callback(gateway.close)
    while not await MemberClient(gateway, address.etcd_client_url).has_quorum():
        if not process.is_running:
            raise ClusterError(f"etcd exited with code {process.exit_code} on a copy of {source}")
        await asyncio.sleep(POLL_SECONDS)
    return address.etcd_client_url


async def restore_cluster(config: NodeConfig, path: Path, *, keep_credentials: bool) -> int:
    """Load the backup into an external etcd, or stage it for the node's next start. Return its key count."""
    if config.is_coordinator_only:
        raise ClusterError(
            f"{config.name} is a coordinator-only node; restore on {config.cluster.nodes[0].name}"
        )
    with ExitStack() as resources:
        resources.enter_context(lock_data_directory(config.data_directory))
        if any(MemberDisk(member).get_current_copy().exists() for member in config.local_members):
            raise ClusterError(
                f"data directory {config.data_directory} has etcd data; "
                "stop every node and move the files of each node's data directory away first"
            )
        source_path = path if path.is_file() else _copy_stream(path, config.data_directory, resources)
        key_count = verify_backup(source_path, name=path)
        await verify_backup_records(source_path)
        digest = compute_key_digest(config)
        # An earlier attempt's keys stay retired, except the current one if its replacement failed.
        retired_key_digests = set(read_staged_key_digests(config)) - {digest}
        if not keep_credentials:
            retired_key_digests.add(digest)
        if config.cluster.external_etcd:
            if not keep_credentials and not os.access(config.directory, os.W_OK):
                raise ClusterError(f"{config.directory} must be writable for the new signing key")
            hosts_put, store = build_hosts_put(config), config.open_store()
            try:
                await load_backup(
                    store, source_path, time.time(), retired_key_digests, extra_puts=[hosts_put]
                )
            finally:
                await store.close()
            if not keep_credentials:
                replace_signing_key(config)
        else:
            digests_path = config.data_directory / STAGED_DIGESTS_FILE
            write_atomically(digests_path, " ".join(retired_key_digests).encode())
            with source_path.open("rb") as source, open_atomically(get_staged_backup_path(config)) as target:
                shutil.copyfileobj(source, target)
                if not keep_credentials:  # If this fails, nothing is staged.
                    replace_signing_key(config)
    return key_count


def _copy_stream(path: Path, directory: Path, resources: ExitStack) -> Path:
    """Return a temporary copy of a pipe, which can be read only once."""
    copy = resources.enter_context(tempfile.NamedTemporaryFile(dir=directory))  # noqa: SIM115
    with path.open("rb") as source:
        shutil.copyfileobj(source, copy)
    copy.flush()
    return Path(copy.name)
