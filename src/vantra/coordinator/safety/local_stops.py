"""The copies of stops that a node holds until the store has them. Its workers share them through its disk.

A failing disk never prevents a stop: a copy stays in memory, and its save is repeated.
"""

import asyncio
import logging
from collections.abc import Iterable

from vantra.coordinator.safety.stop_records import (
    STOP_CODEC,
    StopCopy,
    build_fallback_stop,
    covers_scope,
)
from vantra.coordinator.safety.stop_storage import StopStorage, follow_values
from vantra.coordinator.tasks import Observable
from vantra.store.codec import Codec, StoredFormatError

logger = logging.getLogger(__name__)

COPY_SUFFIX = ".copy"
_STOP_SUFFIX = ".stop"  # A file of an earlier release, which has only a `Stop`.
_CODEC = Codec(StopCopy)


def _decode_copy(name: str, value: bytes) -> StopCopy:
    try:
        return (
            _CODEC.decode(value)
            if name.endswith(COPY_SUFFIX)
            else StopCopy(name, STOP_CODEC.decode(value), True)
        )
    except StoredFormatError:
        return StopCopy(name, build_fallback_stop(name.partition(".")[0]), is_acknowledged=True)


def _can_replace(copy: StopCopy, other: StopCopy) -> bool:
    return (
        copy.is_acknowledged
        and copy.stop.id == other.stop.id
        and covers_scope(copy.stop.resources, other.stop.resources)
    )


class LocalStops(Observable[[]]):
    """Listeners are called when `copies` changes."""

    def __init__(self, storage: StopStorage, retry_seconds: float) -> None:
        super().__init__()
        self.copies: dict[str, StopCopy] = {}  # By name.
        self.has_copies = asyncio.Event()
        self._storage = storage
        self._retry_seconds = retry_seconds
        self._saved_names: set[str] = set()
        self._failed_names: set[str] = set()  # Of the copies whose last save failed.
        self._undeleted_names: set[str] = set()
        self._has_failure = asyncio.Event()
        self.reload_copies()

    def reload_copies(self) -> None:
        self._apply_values(self.load_values())

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repeat_saves())
            await follow_values(self._storage, self._apply_values, self._retry_seconds)

    def load_values(self) -> dict[str, bytes]:
        """Return the files of the node, or none if its disk fails."""
        try:
            return self._storage.load_values()
        except OSError:
            return {}

    def list_copies(self, stop_id: str) -> list[StopCopy]:
        return [copy for copy in self.copies.values() if copy.stop.id == stop_id]

    def is_saved(self, stop_id: str) -> bool:
        """Return whether the disk has each acknowledged copy of the stop."""
        return not any(x.is_acknowledged and x.name in self._failed_names for x in self.list_copies(stop_id))

    def add_copy(self, copy: StopCopy) -> None:
        if copy.name not in self.copies:
            self.copies[copy.name] = copy
            self.has_copies.set()
            self._notify_listeners()

    async def save_copy(self, copy: StopCopy) -> None:
        """Add `copy`, and write it to the disk. It replaces the earlier copies that it makes redundant."""
        replaced = [x for x in self.copies.values() if _can_replace(copy, x)]
        self.add_copy(copy)
        is_saved = await self._write_copy(copy)
        self.remove_copies(x for x in replaced if is_saved or x.name not in self._saved_names)

    def remove_copies(self, copies: Iterable[StopCopy]) -> None:
        for copy in list(copies):
            if self.copies.pop(copy.name, None):
                self._saved_names.discard(copy.name)
                self._failed_names.discard(copy.name)
                self.delete_file(copy.name)
        if not self.copies:
            self.has_copies.clear()
        self._notify_listeners()

    def delete_file(self, name: str) -> None:
        try:
            self._storage.delete_value(name)
        except OSError as error:
            logger.warning("Cannot delete the local file name=%r of an emergency stop: %s", name, error)
            self._undeleted_names.add(name)

    async def _write_copy(self, copy: StopCopy) -> bool:
        try:
            await self._storage.save_value(copy.name, _CODEC.encode(copy))
        except OSError as error:
            if copy.name in self.copies and copy.name not in self._failed_names:
                logger.error("Cannot save emergency stop %s on this node's disk: %s", copy.stop.id, error)
                self._failed_names.add(copy.name)
                self._has_failure.set()
            return False
        self._failed_names.discard(copy.name)
        if copy.name in self.copies:
            self._saved_names.add(copy.name)
        return True

    async def _repeat_saves(self) -> None:
        while True:
            await self._has_failure.wait()
            await asyncio.sleep(self._retry_seconds)
            for copy in [x for x in self.copies.values() if x.name in self._failed_names]:
                await self._write_copy(copy)
            if not self._failed_names:
                self._has_failure.clear()

    def _apply_values(self, values: dict[str, bytes]) -> None:
        names = [
            x for x in values if x.endswith((COPY_SUFFIX, _STOP_SUFFIX)) and x not in self._undeleted_names
        ]
        for name in names:
            self._saved_names.add(name)
            if name not in self.copies:
                self.add_copy(_decode_copy(name, values[name]))
        # Another worker has replaced these. Any other copy stays until this worker has seen it in the store.
        if replaced := [
            copy
            for copy in self.copies.values()
            if copy.name in self._saved_names
            and copy.name not in values
            and any(_can_replace(self.copies[name], copy) for name in names)
        ]:
            self.remove_copies(replaced)
