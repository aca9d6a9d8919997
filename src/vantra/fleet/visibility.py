"""The part of a fleet that a credential may read."""

from collections.abc import Collection, Iterable
from typing import Protocol, TypeVar

import msgspec

from vantra.documents.errors import format_value
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology


class AccessDeniedError(Exception):
    """The request names a loop or a resource that its credential does not cover."""


class _Pair(Protocol):
    @property
    def sender(self) -> str: ...
    @property
    def receiver(self) -> str: ...


_AnyPair = TypeVar("_AnyPair", bound=_Pair)


class Visibility(msgspec.Struct, frozen=True):
    """Covers the loops that match every field that is set, and the pairs that have one of them."""

    owner: str = ""
    loop: str = ""

    @property
    def is_restricted(self) -> bool:
        return bool(self.owner or self.loop)

    def covers_loop(self, topology: Topology, loop_id: str | None) -> bool:
        if not self.is_restricted:
            return True
        loop = topology.loops.get(loop_id or "")
        return loop is not None and self._matches_loop(loop)

    def covers_pair(self, topology: Topology, sender: str, receiver: str) -> bool:
        return self.covers_loop(topology, sender) or self.covers_loop(topology, receiver)

    def select_pairs(self, topology: Topology, pairs: Iterable[_AnyPair]) -> Iterable[_AnyPair]:
        if not self.is_restricted:
            return pairs
        return [x for x in pairs if self.covers_pair(topology, x.sender, x.receiver)]

    def list_loops(self, topology: Topology) -> list[Loop]:
        return [loop for loop in topology.loops.values() if self._matches_loop(loop)]

    def list_resources(self, topology: Topology) -> Collection[str]:
        if not self.is_restricted:
            return topology.resource_kinds
        return {resource for loop in self.list_loops(topology) for resource in loop.resources}

    def list_receivers(self, topology: Topology) -> list[str]:
        """Return the sorted receivers of the covered pairs."""
        if not self.is_restricted:
            return topology.loop_ids
        loops = self.list_loops(topology)
        resources = {resource for loop in loops if loop.parameters for resource in loop.resources}
        return sorted({x.id for x in loops}.union(*(topology.receivers_by_resource[x] for x in resources)))

    def require_loop(self, topology: Topology, loop_id: str) -> None:
        if not self.covers_loop(topology, loop_id):
            raise self._build_error(f"loop {format_value(loop_id)}")

    def require_pair(self, topology: Topology, sender: str, receiver: str) -> None:
        if not self.covers_pair(topology, sender, receiver):
            raise self._build_error(f"the pair from {format_value(sender)} to {format_value(receiver)}")

    def require_resource(self, topology: Topology, resource_id: str) -> None:
        if resource_id not in self.list_resources(topology):
            raise self._build_error(f"resource {format_value(resource_id)}")

    def _matches_loop(self, loop: Loop) -> bool:
        return self.owner in ("", loop.owner) and self.loop in ("", loop.id)

    def _build_error(self, subject: str) -> AccessDeniedError:
        fields = (("loop", self.loop), ("owner", self.owner))
        scope = " of ".join(f"{name} {format_value(value)}" for name, value in fields if value)
        return AccessDeniedError(f"{subject} is outside of this credential, which is restricted to {scope}")


UNRESTRICTED = Visibility()
