"""The records of diagnoses that run beside a sweep. They share the sweeps' ids, and archive no map."""

from collections.abc import Sequence

from msgspec.structs import replace

from vantra.protocol.rounds import DIAGNOSIS_PRIORITY_OFFSET
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.store.codec import Codec
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.mirror import decode_optional, load_readable
from vantra.store.priority_claims import PriorityClaim, build_claim_put, get_claim_key

RETAINED_COUNT = 20

_PREFIX = "sweep/side-diagnosis/"
_CODEC = Codec(Sweep)


def get_side_key(sweep_id: int) -> str:
    return f"{_PREFIX}{sweep_id:012d}"


def _decode_sweep(data: bytes) -> Sweep:
    return replace(_CODEC.decode(data), is_side_diagnosis=True)


async def list_side_diagnoses(store: Store) -> list[Sweep]:
    return list((await load_readable(store, _PREFIX, _decode_sweep)).values())


async def load_side_diagnosis(store: Store, sweep_id: int) -> tuple[Sweep | None, Compare]:
    """Return None if the record is unknown or corrupt."""
    entry = await store.get(key := get_side_key(sweep_id))
    return decode_optional(entry, _decode_sweep), Compare(key, entry.revision if entry else 0)


def build_side_put(sweep: Sweep) -> Put:
    return Put(get_side_key(sweep.id), _CODEC.encode(sweep))


def list_state_writes(sweep: Sweep) -> Sequence[Put | Delete]:
    """A diagnosis has a claim only while it runs. The leader adds the resources."""
    work_id, is_running = DIAGNOSIS_PRIORITY_OFFSET + sweep.id, sweep.state is SweepState.RUNNING
    claim_put = build_claim_put(work_id, PriorityClaim(frozenset()))
    return build_side_put(sweep), claim_put if is_running else Delete(get_claim_key(work_id))


async def list_expired_deletes(store: Store) -> list[Delete]:
    return [Delete(x.key) for x in (await store.get_range(_PREFIX)).entries[:-RETAINED_COUNT]]
