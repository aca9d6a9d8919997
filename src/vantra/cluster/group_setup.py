"""Binds empty data groups to a control etcd that is being initialized or restored, and never to another.

The control etcd's format is written last. So a group that is empty beside a complete control etcd has lost
its data, and keeps a cluster id that no client accepts.
"""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import NamedTuple

from vantra.cluster.config import NodeConfig
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.admin import MemberClient, find_quorum_member
from vantra.coordinator.membership.election import EPOCH_CODEC, EPOCH_KEY
from vantra.leasing.tokens import Epoch, create_epoch
from vantra.store.etcd import DEFAULT_NAMESPACE, EtcdStore
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE
from vantra.store.group_identity import (
    GROUP_IDENTITY_CODEC,
    GROUP_IDENTITY_KEY,
    GroupIdentity,
    load_group_identity,
)
from vantra.store.interface import Compare, Put, Store, StoreError, StoreUnavailableError

CHECK_INTERVAL_SECONDS = 1.0


class _GroupState(NamedTuple):
    cluster_id: int
    is_bound: bool  # To any control etcd.


@asynccontextmanager
async def open_groups(config: NodeConfig, control: Store) -> AsyncIterator[list[EtcdStore]]:
    async with AsyncExitStack() as resources:
        groups = config.open_group_stores(control)
        for group in groups:
            resources.push_async_callback(group.close)
        yield groups


async def bind_groups(config: NodeConfig, control: Store, fence: Compare) -> None:
    """Record the groups' identity while `fence` holds. It may be repeated, and run on several nodes at once.

    Raises `StoreUnavailableError` while a group has no quorum, or has the data of another control etcd.
    """
    if not config.groups:
        return
    states = [await _read_group_state(group) for group in config.groups]
    entry = await control.get(GROUP_IDENTITY_KEY)  # A node writes it before it writes to a group.
    identity = GROUP_IDENTITY_CODEC.decode(entry.value) if entry else GroupIdentity()
    for group, state in zip(config.groups, states, strict=True):
        if state.is_bound and state.cluster_id not in identity.cluster_ids:
            raise StoreUnavailableError(
                f"{group.etcd_name} has data of another history than the control etcd; put back the right "
                f"data directories, or for a restore stop {_format_names(group)} and move their files away"
            )
    puts = []
    if (cluster_ids := tuple(state.cluster_id for state in states)) != identity.cluster_ids:
        identity = GroupIdentity(cluster_ids, create_epoch(time.time(), 0).id)
        puts.append(Put(GROUP_IDENTITY_KEY, GROUP_IDENTITY_CODEC.encode(identity)))
    if (
        await control.commit([fence, Compare(GROUP_IDENTITY_KEY, entry.revision if entry else 0)], puts)
        is None
    ):
        raise StoreUnavailableError("another node is preparing the data groups")
    epoch_put = Put(EPOCH_KEY, EPOCH_CODEC.encode(Epoch(identity.epoch_id, 0)))
    async with open_groups(config, control) as stores:
        for store in stores:
            await store.commit([Compare(EPOCH_KEY, 0)], [epoch_put])


def _format_names(group: NodeConfig) -> str:
    return ", ".join(node.name for node in group.cluster.nodes)


async def _read_group_state(group: NodeConfig) -> _GroupState:
    gateway = EtcdGateway(group.create_etcd_context())
    try:
        member = await find_quorum_member([MemberClient(gateway, x) for x in group.etcd_endpoints])
        if member is None:
            raise StoreUnavailableError(f"{group.etcd_name} has no quorum; start {_format_names(group)}")
        epoch_record = await member.read_record((DEFAULT_NAMESPACE + EPOCH_KEY).encode())
        return _GroupState((await member.get_status()).header.cluster_id, epoch_record is not None)
    finally:
        await gateway.close()


async def check_group_count(control: Store, group_count: int) -> None:
    """Raise `ClusterError` unless the complete store `control` has `group_count` groups."""
    stored_count = len((await load_group_identity(control)).cluster_ids)
    if stored_count != group_count:
        raise ClusterError(
            f"the store has {stored_count} data groups, and node.json has {group_count}; install this "
            "node's current directory, or restore a backup to change the number of groups"
        )


async def monitor_group_count(config: NodeConfig) -> None:
    """End a node that outlives a restore into other groups, before its workers have restarted."""
    while True:
        store = config.open_store()  # A client refuses the lower revisions after a restore.
        try:
            with suppress(StoreError):
                while True:
                    if (entry := await store.get(FORMAT_KEY)) and entry.value == FORMAT_VALUE:
                        await check_group_count(store, len(config.groups))
                    await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        finally:
            await store.close()
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
