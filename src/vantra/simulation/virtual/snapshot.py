"""The store's content after a simulated sweep, from which a later sweep continues."""

import zlib
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from typing import Literal

import msgspec

from vantra.store.interface import Entry, Put
from vantra.store.items import BundleWrite
from vantra.store.memory import MemoryStore
from vantra.store.migrations import migrate_keys

SNAPSHOT_FILE = "store.snapshot"


class StoreSnapshot(msgspec.Struct, frozen=True):
    entries: list[Entry]
    revision: int
    unix_time: float  # When the simulation ended.
    format_version: Literal[1] = 1
    node_bundles: list[list[BundleWrite]] = []  # The content of each node's item store.


def save_snapshot(snapshot: StoreSnapshot, run_directory: Path) -> None:
    (run_directory / SNAPSHOT_FILE).write_bytes(zlib.compress(msgspec.msgpack.encode(snapshot), 1))


def load_snapshot(run_directory: Path) -> StoreSnapshot:
    path = run_directory / SNAPSHOT_FILE
    try:
        return msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=StoreSnapshot)
    except (OSError, zlib.error, msgspec.DecodeError) as error:
        raise ValueError(
            f"{run_directory} is not an output directory of `vantra simulate`: {error}"
        ) from None


async def restore_snapshot(snapshot: StoreSnapshot, store: MemoryStore) -> None:
    """Load `snapshot` into the empty `store` with its original revisions, as after a power loss."""
    get_revision = attrgetter("revision")
    for revision, entries in groupby(sorted(snapshot.entries, key=get_revision), get_revision):
        store.revision = revision - 1
        await store.commit([], [Put(entry.key, entry.value) for entry in entries])
    store.revision = snapshot.revision
    await migrate_keys(store)  # An earlier release may have saved the snapshot.
