"""The id of the token epoch, which identifies a store's data: each restore starts a higher one."""

import asyncio
from contextlib import suppress

from vantra.coordinator.membership.election import EPOCH_CODEC, EPOCH_KEY
from vantra.store.codec import StoredFormatError
from vantra.store.format import FORMAT_KEY, RESTORING
from vantra.store.interface import Store, StoreError

EPOCH_ID_KEYS = (FORMAT_KEY, EPOCH_KEY)
EPOCH_CHECK_SECONDS = 1.0


def decode_epoch_id(format_value: bytes | None, epoch_value: bytes | None) -> int:
    """Return 0 without a readable epoch, and during a restore, when the epoch may be the backup's."""
    try:
        return EPOCH_CODEC.decode(epoch_value).id if epoch_value and format_value != RESTORING else 0
    except StoredFormatError:
        return 0


async def load_epoch_id(store: Store) -> int:
    return decode_epoch_id(*(entry.value if entry else None for entry in await store.get_many(EPOCH_ID_KEYS)))


async def wait_for_next_epoch(store: Store, interval_seconds: float = EPOCH_CHECK_SECONDS) -> None:
    """Return once a restore has replaced the epoch. A watch could not follow that: revisions may restart."""
    first_id = 0
    while True:
        with suppress(StoreError):
            epoch_id = await load_epoch_id(store)
            if (first_id := first_id or epoch_id) and epoch_id not in (0, first_id):
                return
        await asyncio.sleep(interval_seconds)


async def wait_for_complete_store(store: Store) -> None:
    """Return once `store` is initialized, or its restore is complete."""
    while True:
        with suppress(StoreError):
            if (entry := await store.get(FORMAT_KEY)) and entry.value != RESTORING:
                return
        await asyncio.sleep(EPOCH_CHECK_SECONDS)


class EpochCache:
    """No worker outlives a restore, so the id is constant once the store has one."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._epoch_id = 0

    async def load_id(self) -> int:
        self._epoch_id = self._epoch_id or await load_epoch_id(self._store)
        return self._epoch_id
