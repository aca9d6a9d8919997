"""The key that records the stored format's version, and whether a restore or a migration is incomplete."""

from vantra.cluster.errors import ClusterError
from vantra.store.format import EARLIER_FORMAT_VALUES, FORMAT_KEY, FORMAT_VALUE, MIGRATING, RESTORING
from vantra.store.interface import Compare, Put, Store

READABLE_FORMATS = (*EARLIER_FORMAT_VALUES, FORMAT_VALUE)


def needs_migration(stored_format: bytes) -> bool:
    return stored_format in EARLIER_FORMAT_VALUES or stored_format.startswith(MIGRATING)


async def read_format(store: Store, revision: int = 0) -> bytes | None:
    """Return `FORMAT_VALUE`, a value that `needs_migration`, `RESTORING`, or None for a new store."""
    entry = await store.get(FORMAT_KEY, revision=revision)
    if entry and entry.value not in (FORMAT_VALUE, RESTORING) and not needs_migration(entry.value):
        raise ClusterError(f"the store has format {entry.value!r}; this version reads {READABLE_FORMATS!r}")
    return entry.value if entry else None


async def initialize_format(store: Store) -> None:
    await store.commit([Compare(FORMAT_KEY, 0)], [Put(FORMAT_KEY, FORMAT_VALUE)])
