"""A store that is unavailable until its node has initialized or restored it."""

from functools import partial
from pathlib import Path
from typing import Any

from vantra.store.interface import Store, StoreUnavailableError

_GATED_METHODS = frozenset({"get", "get_many", "get_range", "commit", "watch", "compact"})


class GatedStore:
    """Implements `Store`. Every request fails until `marker_path` exists."""

    def __init__(self, store: Store, marker_path: Path) -> None:
        self._store = store
        self._marker_path = marker_path
        self._is_open = False

    def __getattr__(self, name: str) -> Any:
        is_gated = name in _GATED_METHODS and not self._is_open
        return partial(self._call_method, name) if is_gated else getattr(self._store, name)

    def _call_method(self, name: str, *arguments: object, **options: object) -> Any:
        self._is_open = self._is_open or self._marker_path.exists()
        if not self._is_open:
            raise StoreUnavailableError("this node has not initialized its store yet")
        return getattr(self._store, name)(*arguments, **options)
