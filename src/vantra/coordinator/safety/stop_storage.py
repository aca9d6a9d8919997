"""Node-local storage for the emergency stops and guardrail violations that have not reached the store."""

import asyncio
import logging
import os
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from vantra.files import write_atomically

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.1


class StopStorage(Protocol):
    """Durable named values that the worker processes of one node share."""

    def load_values(self) -> dict[str, bytes]: ...

    async def save_value(self, name: str, value: bytes) -> None: ...

    def delete_value(self, name: str) -> None: ...

    async def wait_for_change(self) -> None:
        """Return when the set of names differs from that of the last `load_values`."""


async def follow_values(
    storage: StopStorage, apply_values: Callable[[dict[str, bytes]], None], retry_seconds: float
) -> None:
    """Call `apply_values` now and after each change. A failing disk ends no worker."""
    has_failed = False
    while True:
        try:
            apply_values(storage.load_values())
            has_failed = False
            await storage.wait_for_change()
        except OSError as error:
            if not has_failed:
                logger.error("Cannot read this node's unsaved stops and violations: %s", error)
            has_failed = True
            await asyncio.sleep(retry_seconds)


class MemoryStopStorage:
    def __init__(self) -> None:
        self._values: dict[str, bytes] = {}
        self._changed = asyncio.Event()

    def load_values(self) -> dict[str, bytes]:
        return dict(self._values)

    async def save_value(self, name: str, value: bytes) -> None:
        self._values[name] = value
        self._notify_waiters()

    def delete_value(self, name: str) -> None:
        self._values.pop(name, None)
        self._notify_waiters()

    async def wait_for_change(self) -> None:
        await self._changed.wait()

    def _notify_waiters(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()


class DirectoryStopStorage:
    """One file per value. Files whose names start with a dot are incomplete."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._names: list[str] = []

    def load_values(self) -> dict[str, bytes]:
        values, self._names = {}, self._list_names()
        for name in self._names:
            try:
                values[name] = (self._directory / name).read_bytes()
            except FileNotFoundError:
                continue
            except OSError:  # It counts as corrupt, and does not hide the other files.
                values[name] = b""
        return values

    async def save_value(self, name: str, value: bytes) -> None:
        await asyncio.to_thread(write_atomically, self._directory / name, value)

    def delete_value(self, name: str) -> None:
        (self._directory / name).unlink(missing_ok=True)

    async def wait_for_change(self) -> None:
        names = self._names
        while self._list_names() == names:
            await asyncio.sleep(POLL_SECONDS)

    def _list_names(self) -> list[str]:
        return sorted(name for name in os.listdir(self._directory) if not name.startswith("."))
