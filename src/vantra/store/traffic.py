"""Classes of store requests. Each has its own connections and slots, so none waits behind another's burst."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from enum import Enum, auto

from vantra.store.interface import Store
from vantra.store.scoped import ScopedStore


class TrafficClass(Enum):
    CONTROL = auto()  # Stops, heartbeats and alarms. A worker has few of them in flight, whatever its load.
    GUARDRAIL = auto()  # Reductions of amplitudes.
    LEASE = auto()
    DEFAULT = auto()  # Saves and reads.


CURRENT_TRAFFIC_CLASS = ContextVar("traffic_class", default=TrafficClass.DEFAULT)


class ClassifiedStore(ScopedStore):
    """Implements `Store`. Its requests have `traffic_class`, through any wrappers around the back end."""

    def __init__(self, store: Store, traffic_class: TrafficClass) -> None:
        super().__init__(store)
        self._traffic_class = traffic_class

    @contextmanager
    def _enter_request(self) -> Iterator[None]:
        token = CURRENT_TRAFFIC_CLASS.set(self._traffic_class)
        try:
            yield
        finally:
            CURRENT_TRAFFIC_CLASS.reset(token)
