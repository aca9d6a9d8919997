"""The faults of nodes. Each takes the `Injector` and a node index, and returns after the repair."""

import asyncio
import errno
import os
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

from verification.campaign.injector import Injector
from verification.campaign.network import CLIENT
from verification.report import FAILOVER_SECONDS

LONG_PARTITION_SECONDS = 30  # Linux retransmits after about 26 s, and next after 53 s.
EVIDENCE_PATTERN = "state/evidence/*"


async def kill_node(injector: Injector, node: int) -> None:
    deployment = injector.deployment
    async with injector.record_fault(partial(deployment.signal_nodes, [node], signal.SIGKILL), [node]):
        deployment.start_nodes([node])


async def replace_minority(injector: Injector, node: int) -> None:
    """Destroy as many nodes at once as the cluster tolerates."""
    deployment = injector.deployment
    nodes = [(node + offset) % len(deployment.nodes) for offset in range(len(deployment.nodes) // 2)]
    await _replace_nodes(injector, nodes)


async def replace_node(injector: Injector, node: int) -> None:
    await _replace_nodes(injector, [node])


async def _replace_nodes(injector: Injector, nodes: list[int]) -> None:
    deployment = injector.deployment
    async with injector.record_fault(partial(deployment.signal_nodes, nodes, signal.SIGKILL), nodes):
        deployment.erase_disks(nodes)
        deployment.start_nodes(nodes)


async def erase_evidence(injector: Injector, node: int) -> None:
    """Delete every copy of the readings under the running nodes, and leave etcd's data."""
    deployment = injector.deployment

    def delete_files() -> None:
        for local_node in deployment.local_nodes:
            for path in sorted(
                deployment.get_data_directory(local_node).glob(EVIDENCE_PATTERN), reverse=True
            ):
                path.unlink(missing_ok=True)

    async with injector.record_fault(delete_files):
        pass


async def pause_node(injector: Injector, node: int) -> None:
    signal_node = partial(injector.deployment.signal_nodes, [node])
    async with injector.record_fault(partial(signal_node, signal.SIGSTOP), [node]):
        signal_node(signal.SIGCONT)


async def partition_node(
    injector: Injector,
    node: int,
    *,
    inbound: bool = True,
    outbound: bool = True,
    from_clients: bool = True,
    **timing: Any,
) -> None:
    network = injector.deployment.network
    assert network is not None
    others = [x for x in injector.deployment.nodes if x != node] + [CLIENT] * from_clients

    def cut_links() -> None:
        network.drop_packets(others if inbound else [], [node])
        network.drop_packets([node], others if outbound else [])

    async with injector.record_fault(cut_links, [node], removes_quorum=True, **timing):
        network.heal_links()


async def partition_successive_nodes(injector: Injector, node: int) -> None:
    """Partition a second node while the first one's old connections are still in TCP backoff."""
    await partition_node(injector, node, extra_seconds=LONG_PARTITION_SECONDS - injector.fault_seconds)
    await asyncio.sleep(FAILOVER_SECONDS)
    await partition_node(injector, (node + 1) % len(injector.deployment.nodes), waits_for_pushes=False)


async def roll_back_disk(injector: Injector, node: int, *, kills_all: bool = False) -> None:
    """Restart `node` from an earlier copy of its disk. With `kills_all`, no quorum is left to correct it."""
    deployment = injector.deployment
    data_directory, copy = deployment.get_data_directory(node), deployment.disk_directory / "disk-copy"
    kill_time = time.time() + injector.fault_seconds
    deployment.signal_nodes([node], signal.SIGSTOP)
    if node in deployment.local_nodes:
        await asyncio.to_thread(shutil.copytree, data_directory, copy)
    deployment.signal_nodes([node], signal.SIGCONT)
    await asyncio.sleep(kill_time - time.time() if injector.is_scheduled else injector.fault_seconds)
    nodes = deployment.nodes if kills_all else [node]
    async with injector.record_fault(partial(deployment.signal_nodes, nodes, signal.SIGKILL), nodes):
        if node in deployment.local_nodes:
            await asyncio.to_thread(shutil.rmtree, data_directory)
            await asyncio.to_thread(shutil.move, copy, data_directory)
        deployment.start_nodes(nodes)


async def fill_disks(injector: Injector, node: int, *, fills_all: bool = False) -> None:
    nodes = injector.deployment.nodes if fills_all else [node]
    paths = [
        injector.deployment.get_disk(x) / "filler" for x in injector.deployment.select_local_nodes(nodes)
    ]

    def allocate_files() -> None:
        for path in paths:
            _allocate_free_space(path)

    async with injector.record_fault(allocate_files, nodes):
        for path in paths:
            await asyncio.to_thread(path.unlink)


def _allocate_free_space(path: Path) -> None:
    with path.open("wb") as file:
        while free_bytes := shutil.disk_usage(path).free:
            try:
                os.posix_fallocate(file.fileno(), path.stat().st_size, max(1, free_bytes // 2))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


async def kill_cluster(injector: Injector, node: int) -> None:
    """Kill every node for longer than any hold may last."""
    deployment = injector.deployment
    kill_nodes = partial(deployment.signal_nodes, deployment.nodes, signal.SIGKILL)
    hold_seconds = injector.scenario.settings.max_hold_seconds / deployment.speed
    async with injector.record_fault(kill_nodes, deployment.nodes, extra_seconds=hold_seconds):
        deployment.start_nodes(deployment.nodes)


async def restore_backup(injector: Injector, node: int) -> None:
    """Back up through `node`, let the sweep advance, and replace every disk by that backup."""
    deployment, backup_start = injector.deployment, time.time()
    path = deployment.disk_directory / f"{time.time_ns()}.backup"
    await asyncio.gather(
        asyncio.to_thread(deployment.save_backup, node, path), asyncio.sleep(injector.fault_seconds)
    )
    restore = partial(deployment.restore_backup, node, path)
    async with injector.record_fault(restore, deployment.nodes, backup_start=backup_start):
        deployment.start_nodes(deployment.nodes)
    await injector.confirm_restore()


async def stop_and_restart(injector: Injector, node: int, *, has_quorum: bool = True) -> None:
    """Create an emergency stop on `node`, then kill and restart the cluster before releasing it."""
    deployment, stop_id = injector.deployment, f"stop-{time.time_ns()}"
    other_nodes = [x for x in deployment.nodes if x != node]
    await injector.wait_for_pushes()
    if not has_quorum:
        deployment.signal_nodes(other_nodes, signal.SIGKILL)
    # Without a quorum, the response follows the store's timeout, and the node's machine cannot see it.
    kill_time = time.time() + injector.fault_seconds / (2 if has_quorum else 1)
    await injector.send_command(node, "POST /v1/stops", id=stop_id, reason="fault campaign")
    await asyncio.sleep(kill_time - time.time() if injector.is_scheduled else injector.fault_seconds / 2)
    kill_nodes = partial(deployment.signal_nodes, deployment.nodes if has_quorum else [node], signal.SIGKILL)
    async with injector.record_fault(kill_nodes, deployment.nodes, waits_for_pushes=False):
        deployment.start_nodes(deployment.nodes)
    # A cluster that lost the stop would start its next round within this time.
    await asyncio.sleep(injector.scenario.settings.min_rest_seconds / deployment.speed)
    await injector.send_command(other_nodes[0], "POST /v1/stops/release", id=stop_id)


Fault = Callable[[Injector, int], Awaitable[None]]

# Each of these hits every node in turn, and therefore the planner and etcd's leader at least once.
NODE_FAULTS: dict[str, Fault] = {
    "kill": kill_node,
    "pause": pause_node,
    "partition": partition_node,
    "partition-peers": partial(partition_node, from_clients=False),
    "partition-inbound": partial(partition_node, outbound=False),
    "partition-outbound": partial(partition_node, inbound=False, from_clients=False),
    "replace": replace_node,
    "rollback": roll_back_disk,
    "full-disk": fill_disks,
}
CLUSTER_FAULTS: dict[str, Fault] = {
    **NODE_FAULTS,
    "partition-successive": partition_successive_nodes,
    "replace-minority": replace_minority,
    "erase-evidence": erase_evidence,
    "kill-all": kill_cluster,
    "kill-all-rollback": partial(roll_back_disk, kills_all=True),
    "full-disk-all": partial(fill_disks, fills_all=True),
    "restore": restore_backup,
    "stop": stop_and_restart,
    "stop-without-quorum": partial(stop_and_restart, has_quorum=False),
}
NAMESPACE_FAULTS = frozenset(name for name in CLUSTER_FAULTS if name.startswith(("partition", "full-disk")))
