"""Finds the fleet's loops, resources and owners from text that an operator typed."""

from collections.abc import Collection
from typing import TypeVar

from msgspec.structs import replace

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.documents.errors import format_value
from vantra.fleet.model import Resource
from vantra.fleet.topology import Topology
from vantra.fleet.visibility import Visibility
from vantra.protocol.views import CouplingFilter, LoopSummary, PairFilter, ResourceSummary, SearchResults

Filter = TypeVar("Filter", CouplingFilter, PairFilter)


def resolve_name(kind: str, text: str, names: Collection[str]) -> str:
    """Return the one of `names` that equals `text`, or else differs only in case and surrounding spaces."""
    if text in names:
        return text
    folded_text = text.strip().casefold()
    matches = sorted(name for name in names if name.casefold() == folded_text)
    if not matches:
        raise LookupError(f"{kind} {format_value(text)} is not in the fleet")
    if len(matches) > 1:
        raise ValueError(f"{kind} {format_value(text)} is ambiguous: it matches {', '.join(matches)}")
    return matches[0]


def resolve_filter(fleet: FleetVersion, selection: Filter) -> Filter:
    names_by_field: dict[str, tuple[str, Collection[str]]] = {
        **dict.fromkeys(("loop", "sender", "receiver"), ("loop", fleet.topology.loops)),
        "resource": ("resource", fleet.topology.senders_by_resource),
        "owner": ("owner", fleet.owners),
    }
    resolved_names = {
        field: resolve_name(kind, text, names)
        for field, (kind, names) in names_by_field.items()
        if (text := getattr(selection, field, None)) is not None
    }
    return replace(selection, **resolved_names)


def summarize_resource(topology: Topology, resource: Resource) -> ResourceSummary:
    members = {*topology.senders_by_resource[resource.id], *topology.receivers_by_resource[resource.id]}
    return ResourceSummary(resource.id, resource.kind, len(members))


class FleetDirectory:
    """The loops and resources of one fleet version, by id."""

    def __init__(self, topology: Topology) -> None:
        self.topology = topology
        self.loops = [LoopSummary(x.id, x.kind, x.owner, x.resources) for x in topology.loops.values()]
        resources = sorted(topology.fleet.resources, key=lambda resource: resource.id)
        self.resources = [summarize_resource(topology, resource) for resource in resources]
        self._loop_texts = [
            "\n".join([loop.id, loop.owner, *map("=".join, loop.labels.items())]).casefold()
            for loop in topology.loops.values()
        ]

    def list_loops(self, visibility: Visibility) -> list[LoopSummary]:
        if not visibility.is_restricted:
            return self.loops
        return [loop for loop in self.loops if visibility.covers_loop(self.topology, loop.id)]

    def list_resources(self, visibility: Visibility) -> list[ResourceSummary]:
        if not visibility.is_restricted:
            return self.resources
        resource_ids = visibility.list_resources(self.topology)
        return [resource for resource in self.resources if resource.id in resource_ids]

    def search_entries(self, query: str, limit: int, visibility: Visibility) -> SearchResults:
        """Match `query` as a substring of ids, owners and `key=value` labels, ignoring case.

        Shorter ids come first.
        """
        text = query.strip().casefold()
        loops = [x for x, loop_text in zip(self.loops, self._loop_texts, strict=True) if text in loop_text]
        loops = [loop for loop in loops if visibility.covers_loop(self.topology, loop.id)]
        resources = [
            resource for resource in self.list_resources(visibility) if text in resource.id.casefold()
        ]
        loops.sort(key=lambda loop: len(loop.id))
        resources.sort(key=lambda resource: len(resource.id))
        return SearchResults(loops[:limit], resources[:limit], len(loops), len(resources))
