"""Checks the records of a backup that no node can do without, and that a restore cannot replace."""

from collections.abc import Iterable

from vantra.cluster.errors import ClusterError
from vantra.store.chunks import CHUNK_PREFIX
from vantra.store.codec import StoredFormatError
from vantra.store.fleet_queue import QueueRepository
from vantra.store.fleets import FleetRepository
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore

_PREFIXES = ("fleet", "round", "sweep/control", "sweep/fallback/")


def is_essential_key(key: str) -> bool:
    return key.removeprefix(CHUNK_PREFIX).startswith(_PREFIXES)


async def verify_essential_records(puts: Iterable[Put]) -> None:
    """Raise `ClusterError` if one is corrupt. `puts` has every key for which `is_essential_key` is true."""
    # These import SciPy and Numba, which would delay each start of a node by a second.
    from vantra.store.rounds import RoundRepository
    from vantra.store.sweeps import SweepRepository

    store = MemoryStore()
    for put in puts:
        await store.commit([], [put])
    fleets = FleetRepository(store)
    try:
        await SweepRepository(store).load_control()
        head, _ = await fleets.load_head()
        versions = {head.version, head.reconciled_version, head.reconciling_version}
        versions |= await RoundRepository(store).verify_rounds()
        for version in versions - {0}:
            await fleets.load_version(version)
        await QueueRepository(store).load_queue()
    except StoredFormatError as error:
        raise ClusterError(
            f"a fleet, round or sweep control record is corrupt, "
            f"so only an earlier backup can be restored: {error}"
        ) from error
