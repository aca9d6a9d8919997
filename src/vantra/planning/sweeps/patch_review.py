"""Which parts of a fleet change restrict the planned rounds, and which can take effect without the others."""

from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from vantra.fleet.compatibility import is_harmless_edit, is_loop_restricted, requires_new_rounds
from vantra.fleet.model import Loop, Resource
from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology
from vantra.protocol.records import Lease
from vantra.protocol.rounds import Experiment


class PatchReview(NamedTuple):
    patch: FleetPatch  # Without the entries that are already in force.
    # The loops that must have no open lease when they change, with their new configuration.
    reconfigured_loops: dict[str, Loop | None]
    restrictions: FleetPatch  # The parts of `patch` that forbid planned experiments.
    # By removed resource: those that its loops join. One of them may be its new name.
    successors: dict[str, set[str]]

    def list_new_locks(self, topology: Topology, lease: Lease) -> list[str]:
        """Return what the open `lease` does not lock, although its push may act on it after the change."""
        loop = self.reconfigured_loops.get(lease.sender)
        resources = set(loop.resources if loop else ()).union(
            *(self.successors.get(lock, ()) for lock in lease.locks)
        )
        return sorted(set(topology.list_resource_locks(resources)).difference(lease.locks))


def review_patch(topology: Topology, patch: FleetPatch) -> PatchReview:
    kinds, settings = topology.resource_kinds, topology.settings
    old_resources = {x: Resource(x, kinds[x]) for x in patch.resources if x in kinds}
    patch = replace(
        patch.select_loops(x for x, loop in patch.loops.items() if loop != topology.loops.get(x)),
        resources={x: new for x, new in patch.resources.items() if new != old_resources.get(x)},
        settings=patch.settings if patch.settings != settings else None,
    )
    reconfigured, restricted, successors = {}, {}, defaultdict[str, set[str]](set)
    for loop_id, loop in patch.loops.items():
        if (old := topology.loops.get(loop_id)) is None or (loop and is_harmless_edit(old, loop)):
            continue
        reconfigured[loop_id] = loop
        if is_loop_restricted(old, loop, settings):
            restricted[loop_id] = loop
        for resource in old.resources:
            if loop and resource in patch.resources and patch.resources[resource] is None:
                successors[resource].update(set(loop.resources).difference(old.resources))
    is_restricted = patch.settings and requires_new_rounds(settings, patch.settings)
    restrictions = FleetPatch(restricted, {}, patch.settings if is_restricted else None)
    return PatchReview(patch, reconfigured, restrictions, dict(successors))


def split_patch(
    topology: Topology, patch: FleetPatch, waiting_ids: Container[str | None]
) -> tuple[FleetPatch, FleetPatch]:
    """Return the part that can take effect and the rest. None in `waiting_ids` stands for the settings.

    A resource is removed with the last of its loops.
    """
    if None in waiting_ids:
        return FleetPatch(), patch
    pending = patch.select_loops(x for x in patch.loops if x in waiting_ids)
    ready = patch.select_loops(x for x in patch.loops if x not in waiting_ids)
    used_ids = {resource for x in pending.loops for resource in topology.loops[x].resources}
    waiting_resources = {x: new for x, new in patch.resources.items() if new is None and x in used_ids}
    ready_resources = {x: new for x, new in patch.resources.items() if x not in waiting_resources}
    return replace(ready, resources=ready_resources), replace(
        pending, resources=waiting_resources, settings=None
    )


def list_forbidden_experiments(
    planned: Topology, experiments: Sequence[Experiment], loops: Mapping[str, Loop | None]
) -> list[str]:
    """Return the experiments whose sender `loops` removes, or changes beyond a harmless edit."""
    senders = {
        sender
        for sender in {experiment.sender for experiment in experiments}
        if not ((loop := loops[sender]) and is_harmless_edit(planned.loops[sender], loop))
    }
    return [experiment.id for experiment in experiments if experiment.sender in senders]
