"""The assignment of a large fleet's resources to partitions."""

from collections.abc import Sequence

import msgspec

from vantra.store.chunks import load_chunked, save_chunked
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.interface import Compare, Store

PARTITIONS_KEY = "sweep/partitions"


class CutOptions(msgspec.Struct, frozen=True):
    """All that determines a cut, apart from the loops."""

    loop_count: int
    max_cut_fraction: float
    max_held_fraction: float
    max_concurrent_pushes: int | None
    exclusion_groups: tuple[tuple[str, ...], ...]


class PartitionRecord(msgspec.Struct, frozen=True):
    options: CutOptions
    sweep_id: int  # The sweep at whose start the cut was last checked.
    assignment: dict[str, int]  # The partition number of each resource. Empty if the fleet is not cut.


_CODEC = Codec(PartitionRecord)


async def load_partitions(store: Store) -> PartitionRecord | None:
    """A corrupt record counts as absent, because any assignment is safe."""
    with SkipCorruptRecord(PARTITIONS_KEY):
        if entry := await load_chunked(store, PARTITIONS_KEY):
            return _CODEC.decode(entry.value)
    return None


async def save_partitions(store: Store, record: PartitionRecord, compares: Sequence[Compare]) -> int | None:
    return await save_chunked(store, PARTITIONS_KEY, _CODEC.encode(record), compares)
