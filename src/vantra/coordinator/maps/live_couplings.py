"""A worker's mirror of the couplings in one data group."""

import asyncio

from vantra.coordinator.maps.index import CouplingIndex
from vantra.coordinator.tasks import RunBlocking
from vantra.protocol.verdicts import Verdict
from vantra.store.interface import Store, StoreError, StoreUnavailableError
from vantra.store.mirror import RETRY_SECONDS, iterate_pages
from vantra.store.receivers import COUPLING_HEAD_KEY, COUPLING_PREFIX, ReceiverRepository

SYNCHRONIZATION_TIMEOUT_SECONDS = 3.0


class LiveCouplings:
    def __init__(self, store: Store, receivers: ReceiverRepository, run_blocking: RunBlocking) -> None:
        self.index = CouplingIndex([], 0)
        self._store = store
        self._receivers = receivers
        self._run_blocking = run_blocking
        self._next_update = asyncio.Event()

    async def run(self) -> None:
        while True:
            try:
                async for changes in self._store.watch(COUPLING_PREFIX, await self._load_index()):
                    for change in changes:
                        if change.key != COUPLING_HEAD_KEY:
                            receiver = change.key.removeprefix(COUPLING_PREFIX)
                            couplings = (
                                await self._receivers.resolve_couplings(receiver, change.value)
                                if change.value
                                else []
                            )
                            self.index.replace_row(receiver, couplings, change.revision)
                    # The head also changes if a repair deletes a row that does not exist.
                    self.index.revision = max([self.index.revision, *(x.revision for x in changes)])
                    self._notify_readers()
            except StoreError:
                await asyncio.sleep(RETRY_SECONDS)

    async def _load_index(self) -> int:
        """Return the revision after which to watch."""
        couplings: list[Verdict] = []
        revision = head_revision = 0
        async for page in iterate_pages(self._store, COUPLING_PREFIX):
            revision = page.revision
            for entry in page.entries:
                if entry.key == COUPLING_HEAD_KEY:
                    head_revision = entry.revision
                else:
                    receiver = entry.key.removeprefix(COUPLING_PREFIX)
                    couplings += await self._receivers.resolve_couplings(receiver, entry.value)
        self.index = await self._run_blocking(CouplingIndex, couplings, head_revision)
        self._notify_readers()
        return revision

    def _notify_readers(self) -> None:
        self._next_update.set()
        self._next_update = asyncio.Event()

    async def wait_for_revision(self, revision: int) -> None:
        try:
            async with asyncio.timeout(SYNCHRONIZATION_TIMEOUT_SECONDS):
                while self.index.revision < revision:
                    await self._next_update.wait()
        except TimeoutError:
            raise StoreUnavailableError(
                f"this node's map is at revision {self.index.revision}, behind revision {revision}"
            ) from None
