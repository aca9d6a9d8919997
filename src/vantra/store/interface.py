"""The key-value contract that etcd and the in-memory store both satisfy."""

from collections.abc import AsyncIterator, Sequence
from typing import Protocol

import msgspec

MAX_TRANSACTION_OPERATIONS = 128
MAX_REQUEST_BYTES = 1_500_000


class StoreError(Exception):
    """Base class of store failures."""


class StoreUnavailableError(StoreError):
    """No quorum answered in time. The outcome of a write is unknown, and it may still commit."""


class StoreAccessError(StoreUnavailableError):
    """Authentication or authorization failed, which says nothing about the quorum."""


class StoreFullError(StoreError):
    """The quota or the disk is exhausted. The write may have been applied, but will not be later."""


class CompactedError(StoreError):
    """The requested revision is no longer retained."""


class FutureRevisionError(CompactedError):
    """The requested revision is above the store's. As after a compaction, the caller starts again."""


class Entry(msgspec.Struct, frozen=True, gc=False):
    key: str
    value: bytes
    revision: int  # Of the last modification.


class Put(msgspec.Struct, frozen=True):
    key: str
    value: bytes


class Delete(msgspec.Struct, frozen=True):
    key: str
    is_prefix: bool = False


class Compare(msgspec.Struct, frozen=True):
    """True if `key` was last modified at `revision`; 0 requires that it is absent."""

    key: str
    revision: int


class Page(msgspec.Struct, frozen=True):
    entries: list[Entry]
    revision: int  # The snapshot's revision.
    has_more: bool


class Change(msgspec.Struct, frozen=True, gc=False):
    key: str
    value: bytes | None  # None for a deletion.
    revision: int


class Store(Protocol):
    """Reads are linearizable, or of the snapshot at `revision` if that is not 0."""

    async def get(self, key: str, *, revision: int = 0) -> Entry | None: ...

    async def get_many(self, keys: Sequence[str], *, revision: int = 0) -> list[Entry | None]:
        """Read any number of keys at one revision."""

    async def get_range(
        self, prefix: str, *, start_after: str = "", limit: int = 0, revision: int = 0
    ) -> Page:
        """Read keys with `prefix` that sort after `start_after`, in order; `limit` 0 reads all."""

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        """Apply `operations` atomically and return the revision, or None if a compare is false.

        A write that may have been delivered is never repeated. Raises `ValueError` above a limit, and if a
        key is put twice, or both put and deleted. The revision does not advance if nothing changes.
        """

    def watch(self, prefix: str, after_revision: int) -> AsyncIterator[list[Change]]:
        """Yield every later change once, in order, across reconnections, in whole transactions.

        Raises `CompactedError` if changes were discarded; the caller then reloads.
        """

    def open_members(self) -> Sequence["Store"]:
        """Return a client that reads only its own copy for each member, if copies can differ. Close each."""

    async def compact(self, revision: int) -> None: ...

    async def close(self) -> None: ...
