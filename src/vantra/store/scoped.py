"""The base of store wrappers that run each request inside a context manager."""

from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager
from functools import partial
from typing import Any

from vantra.store.interface import Store

REQUEST_METHODS = frozenset({"get", "get_many", "get_range", "commit"})


class ScopedStore(ABC):
    """Implements `Store`."""

    def __init__(self, store: Store) -> None:
        self._store = store

    def __getattr__(self, name: str) -> Any:
        attribute = getattr(self._store, name)
        return partial(self._send_request, attribute) if name in REQUEST_METHODS else attribute

    @abstractmethod
    def _enter_request(self) -> AbstractContextManager[None]: ...

    async def _send_request(
        self, method: Callable[..., Awaitable[Any]], *arguments: Any, **options: Any
    ) -> Any:
        with self._enter_request():
            return await method(*arguments, **options)
