"""A pin that a backup renews, so that it may read for longer than the retention."""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from vantra.store.interface import Delete, Put, Store, StoreError
from vantra.store.snapshot_reads import PIN_PREFIX

BACKUP_PIN_PREFIX = f"{PIN_PREFIX}backup-"
RENEWAL_SECONDS = 20


@asynccontextmanager
async def pin_for_backup(store: Store, revision: int) -> AsyncIterator[None]:
    """Spare `revision` and all later ones during the block. A full store gets no pin, and is still read."""
    key = BACKUP_PIN_PREFIX + secrets.token_hex(8)

    async def write_pin() -> None:
        with suppress(StoreError):
            await store.commit([], [Put(key, b"%d" % revision)])

    async def renew_pin() -> None:
        while True:
            await asyncio.sleep(RENEWAL_SECONDS)
            await write_pin()

    renewal = asyncio.create_task(renew_pin())
    try:
        await write_pin()
        yield
    finally:
        renewal.cancel()
        with suppress(StoreError):
            await store.commit([], [Delete(key)])
