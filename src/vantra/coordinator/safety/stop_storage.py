"""Node-local storage for emergency stops that have not reached the store."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from vantra.files import write_atomically

POLL_SECONDS = 0.1


class StopStorage(Protocol):
    """Durable named values that the worker processes of one node share."""

    def load_values(self) -> dict[str, bytes]: ...

    async def save_value(self, name: str, value: bytes) -> None: ...

    def delete_value(self, name: str) -> None: ...

    async def wait_for_change(self) -> None:
        """Return when the set of names differs from that at the previous return."""


class MemoryStopStorage:
    def __init__(self) -> None:
        self._values: dict[str, bytes] = {}
        self._changed = asyncio.Event()

    def load_values(self) -> dict[str, bytes]:
        return dict(self._values)

    async def save_value(self, name: str, value: bytes) -> None:
        self._values[name] = value
        self._changed.set()

    def delete_value(self, name: str) -> None:
        self._values.pop(name, None)
        self._changed.set()

    async def wait_for_change(self) -> None:
        await self._changed.wait()
        self._changed.clear()


class DirectoryStopStorage:
    """One file per value. Files whose names start with a dot are incomplete."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._names: list[str] = []

    def load_values(self) -> dict[str, bytes]:
        values = {}
        for name in self._list_names():
            with suppress(FileNotFoundError):
                values[name] = (self._directory / name).read_bytes()
        return values

    async def save_value(self, name: str, value: bytes) -> None:
        await asyncio.to_thread(write_atomically, self._directory / name, value)

    def delete_value(self, name: str) -> None:
        (self._directory / name).unlink(missing_ok=True)

    async def wait_for_change(self) -> None:
        while (names := self._list_names()) == self._names:
            await asyncio.sleep(POLL_SECONDS)
        self._names = names

    def _list_names(self) -> list[str]:
        return sorted(name for name in os.listdir(self._directory) if not name.startswith("."))
