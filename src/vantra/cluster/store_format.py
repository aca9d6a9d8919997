"""The key that records the stored format's version, and whether a restore is incomplete."""

import asyncio
from contextlib import suppress

from vantra.cluster.errors import ClusterError
from vantra.store.format import (
    EXTENDED_FORMAT_KEY,
    FIRST_FORMAT_VALUE,
    FORMAT_KEY,
    FORMAT_VALUE,
    RESTORING,
    UPGRADE_RENEWAL_SECONDS,
    UPGRADED_NODE_PREFIX,
)
from vantra.store.interface import Compare, Put, Store, StoreError

READABLE_FORMATS = (FIRST_FORMAT_VALUE, FORMAT_VALUE)


async def read_format(store: Store, revision: int = 0) -> bytes | None:
    """Return one of `READABLE_FORMATS`, `RESTORING`, or None for a new store."""
    entry = await store.get(FORMAT_KEY, revision=revision)
    if entry and entry.value not in (*READABLE_FORMATS, RESTORING):
        raise ClusterError(f"the store has format {entry.value!r}; this version reads {READABLE_FORMATS!r}")
    return entry.value if entry else None


async def announce_upgrade(store: Store, node_name: str) -> None:
    """Renew the node's marker whenever the leader waits for it, so that a rollback leaves it stale."""
    while True:
        with suppress(StoreError):
            entry, extension = await store.get_many([FORMAT_KEY, EXTENDED_FORMAT_KEY])
            stored_format = entry.value if entry else FIRST_FORMAT_VALUE
            if stored_format == FIRST_FORMAT_VALUE or (stored_format == FORMAT_VALUE and not extension):
                guard = Compare(FORMAT_KEY, entry.revision if entry else 0)
                await store.commit([guard], [Put(UPGRADED_NODE_PREFIX + node_name, b"")])
        await asyncio.sleep(UPGRADE_RENEWAL_SECONDS)


async def initialize_format(store: Store) -> None:
    await store.commit(
        [Compare(FORMAT_KEY, 0)], [Put(FORMAT_KEY, FORMAT_VALUE), Put(EXTENDED_FORMAT_KEY, b"")]
    )
