"""Changes of single loops, or of one owner's loops, which leave the rest of the fleet as it is."""

import hashlib
from collections import Counter
from collections.abc import Iterator
from typing import Annotated

import msgspec

from vantra.documents.errors import format_value, raise_problems
from vantra.fleet.difference import list_loop_changes
from vantra.fleet.model import Fleet, Loop, Resource, Settings
from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology

DIGEST_BYTES = 8


class FleetEdit(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    loops: tuple[Loop, ...] = ()  # Each is added, or replaces the whole loop with its id.
    removed_loops: tuple[str, ...] = ()
    resources: tuple[Resource, ...] = ()  # Likewise.
    removed_resources: tuple[str, ...] = ()
    # By loop id: its version, or any later version of the fleet. A loop without an entry must be new.
    expected_versions: dict[str, Annotated[int, msgspec.Meta(ge=0)]] = {}

    def build_patch(self) -> FleetPatch:
        """Raises `DocumentError` if an id is repeated, or has only an expected version."""
        raise_problems(self._find_problems())
        return FleetPatch(
            dict.fromkeys(self.removed_loops) | {x.id: x for x in self.loops},
            dict.fromkeys(self.removed_resources) | {x.id: x for x in self.resources},
        )

    def _find_problems(self) -> Iterator[str]:
        loop_ids = Counter([*(x.id for x in self.loops), *self.removed_loops])
        resource_ids = Counter([*(x.id for x in self.resources), *self.removed_resources])
        for kind, counts in (("loop", loop_ids), ("resource", resource_ids)):
            for identifier in (x for x, count in counts.items() if count > 1):
                yield f"{kind} {format_value(identifier)}: id must occur once in {kind}s and removed_{kind}s"
        for loop_id in (x for x in self.expected_versions if x not in loop_ids):
            yield f"expected_versions has {format_value(loop_id)}: must be an id in loops or removed_loops"


def build_owner_edit(topology: Topology, fleet: Fleet, owner: str, expected_version: int) -> FleetEdit:
    """Return the edit after which the loops of `owner` are those of `fleet`.

    It adds the resources that `topology` lacks, and changes nothing that other owners share.
    """
    raise_problems(_find_owner_problems(topology, fleet, owner))
    loop_ids = {loop.id for loop in fleet.loops}
    owned_ids = [x.id for x in topology.loops.values() if x.owner == owner]
    return FleetEdit(
        fleet.loops,
        tuple(x for x in owned_ids if x not in loop_ids),
        tuple(x for x in fleet.resources if x.id not in topology.resource_kinds),
        expected_versions=dict.fromkeys(owned_ids, expected_version),
    )


def _find_owner_problems(topology: Topology, fleet: Fleet, owner: str) -> Iterator[str]:
    name = format_value(owner)
    if fleet.settings not in (Settings(), topology.settings):
        yield f"settings differ from those of the fleet: omit them in a change for owner {name}"
    for loop in fleet.loops:
        prefix = f"loop {format_value(loop.id)}: "
        if loop.owner != owner:
            yield f"{prefix}owner is {format_value(loop.owner)}: must be {name}"
        elif (old := topology.loops.get(loop.id)) and old.owner != owner:
            yield f"{prefix}id is that of a loop whose owner is {format_value(old.owner)}, not {name}"


def select_owner_fleet(fleet: Fleet, owner: str) -> Fleet:
    """Return the loops of `owner` and their resources, as `build_owner_edit` takes them."""
    loops = tuple(loop for loop in fleet.loops if loop.owner == owner)
    resource_ids = {resource for loop in loops for resource in loop.resources}
    return Fleet(tuple(x for x in fleet.resources if x.id in resource_ids), loops)


def list_replaced_digests(old: Loop | None, new: Loop | None) -> dict[str, bytes]:
    """Return, by field, a hash of each value that a change replaces. A removal has one, of the whole loop.

    With the arguments swapped, a later change that restores a value has the same hash.
    """
    if old is None:
        return {}
    if new is None:
        return {"": _compute_digest(_normalize_loop(old))}
    changes = list_loop_changes(_normalize_loop(old), _normalize_loop(new))
    return {x.field: _compute_digest((x.field, x.old)) for x in changes}


def _normalize_loop(loop: Loop) -> Loop:
    """Convert each integer in a float field, as storing does."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(loop), type=Loop)


def _compute_digest(value: object) -> bytes:
    data = msgspec.msgpack.encode(value, order="deterministic")
    return hashlib.blake2b(data, digest_size=DIGEST_BYTES).digest()
