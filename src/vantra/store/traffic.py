"""Classes of store requests. Each has its own connections and slots, so none waits behind another's burst."""

from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from enum import Enum, auto
from functools import partial
from typing import Any

from vantra.store.interface import Store

REQUEST_METHODS = frozenset({"get", "get_many", "get_range", "commit"})


class TrafficClass(Enum):
    CONTROL = auto()  # Stops, heartbeats and alarms. A worker has few of them in flight, whatever its load.
    GUARDRAIL = auto()  # Reductions of amplitudes.
    LEASE = auto()
    DEFAULT = auto()  # Saves and reads.


CURRENT_TRAFFIC_CLASS = ContextVar("traffic_class", default=TrafficClass.DEFAULT)


class ClassifiedStore:
    """Implements `Store`. Its requests have `traffic_class`, through any wrappers around the back end."""

    def __init__(self, store: Store, traffic_class: TrafficClass) -> None:
        self._store = store
        self._traffic_class = traffic_class

    def __getattr__(self, name: str) -> Any:
        attribute = getattr(self._store, name)
        return partial(self._send_request, attribute) if name in REQUEST_METHODS else attribute

    async def _send_request(
        self, method: Callable[..., Awaitable[Any]], *arguments: Any, **options: Any
    ) -> Any:
        token = CURRENT_TRAFFIC_CLASS.set(self._traffic_class)
        try:
            return await method(*arguments, **options)
        finally:
            CURRENT_TRAFFIC_CLASS.reset(token)
