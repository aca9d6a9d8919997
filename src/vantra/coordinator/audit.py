"""The durable log of operators' actions."""

import random
from collections.abc import Sequence
from typing import Any

import msgspec

from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.interface import Compare, Delete, Entry, Put, Store, StoreFullError

AUDIT_PREFIX = "audit/"
MAX_TEXT_LENGTH = 2000
_MAX_MICROSECONDS = 10**18


class AuditRecord(msgspec.Struct, frozen=True):
    id: str  # Newer records sort first.
    time: float
    actor: str
    action: str
    target: str
    detail: str


_CODEC = Codec(AuditRecord)


def _decode_entry(entry: Entry) -> AuditRecord:
    """A corrupt record keeps its position in the log, and the time that its key has."""
    with SkipCorruptRecord(entry.key):
        return _CODEC.decode(entry.value)
    record_id = entry.key.removeprefix(AUDIT_PREFIX)
    time = (_MAX_MICROSECONDS - int(record_id.partition("-")[0])) / 1e6
    return AuditRecord(record_id, time, "", "unreadable", "", "the stored record is corrupt")


def validate_text(**texts: str) -> None:
    for name, text in texts.items():
        if len(text) > MAX_TEXT_LENGTH:
            raise ValueError(f"{name} must have at most {MAX_TEXT_LENGTH} characters, got {len(text)}")


class AuditedStore:
    """Implements `Store`. For an operator's change, `StoreFullError` means that nothing was applied.

    etcd applies the transaction that exceeds its quota, and still reports the error. The key of an audit
    record is unique, so it tells the outcome. If that read fails, its error says that the outcome is unknown.
    """

    def __init__(self, store: Store) -> None:
        self._store = store

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        try:
            return await self._store.commit(compares, operations)
        except StoreFullError:
            keys = [x.key for x in operations if isinstance(x, Put) and x.key.startswith(AUDIT_PREFIX)]
            if keys and (entry := await self._store.get(keys[0])):
                return entry.revision
            raise


class AuditLog:
    def __init__(self, store: Store, clock: ServiceClock, rng: random.Random) -> None:
        self._store = store
        self._clock = clock
        self._rng = rng
        self._last_microseconds = 0

    def build_put(self, actor: str, action: str, target: str = "", detail: str = "") -> Put:
        """Return a record for the transaction that performs the action."""
        validate_text(actor=actor, action=action, target=target, detail=detail)
        time = self._clock.get_time()
        self._last_microseconds = max(self._last_microseconds + 1, int(time * 1e6))
        record_id = f"{_MAX_MICROSECONDS - self._last_microseconds:018d}-{self._rng.getrandbits(32):08x}"
        record = AuditRecord(record_id, time, actor, action, target, detail)
        return Put(AUDIT_PREFIX + record_id, _CODEC.encode(record))

    async def append_record(self, actor: str, action: str, target: str = "", detail: str = "") -> None:
        await self._store.commit([], [self.build_put(actor, action, target, detail)])

    async def list_records(self, limit: int = 100, start_after: str = "") -> list[AuditRecord]:
        """Return records, newest first. `start_after` is the last id of the previous page."""
        page = await self._store.get_range(AUDIT_PREFIX, start_after=AUDIT_PREFIX + start_after, limit=limit)
        return [_decode_entry(entry) for entry in page.entries]
