"""Spreads a bulk change of receivers' states over all nodes. One core changes 50 to 100 a second."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence

from vantra.coordinator.replication.peers import Peers
from vantra.store.interface import StoreError

BATCH_SIZE = 16
# The caller changes fewer receivers itself, within a few seconds.
MIN_SHARED_COUNT = 256
# A request mostly waits for its saves, so this many use about a third of each of four workers.
REQUESTS_PER_NODE = 8


def is_worth_sharing(receiver_count: int) -> bool:
    return receiver_count >= MIN_SHARED_COUNT


async def share_batches(
    peers: Peers,
    receiver_ids: Sequence[str],
    send_batch: Callable[[str, list[str]], Awaitable[Iterable[str] | None]],
) -> list[str]:
    """Return the receivers that the caller still has to change.

    `send_batch` takes a node's name and receivers, and returns those that the node has changed. After None
    or a `StoreError`, that node gets one concurrent request fewer.
    """
    if not is_worth_sharing(len(receiver_ids)):
        return list(receiver_ids)
    starts, changed_ids = iter(range(0, len(receiver_ids), BATCH_SIZE)), set[str]()

    async def send_batches(node_name: str) -> None:
        for start in starts:
            try:
                result = await send_batch(node_name, list(receiver_ids[start : start + BATCH_SIZE]))
            except StoreError:
                return
            if result is None:
                return
            changed_ids.update(result)

    async with asyncio.TaskGroup() as group:
        for node_name in [*filter(peers.is_available, peers.node_names)] * REQUESTS_PER_NODE:
            group.create_task(send_batches(node_name))
    return [x for x in receiver_ids if x not in changed_ids]
