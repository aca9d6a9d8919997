"""A change of a fleet, in terms of whole loops and resources."""

from collections.abc import Iterable, Mapping
from typing import TypeVar

import msgspec

from vantra.fleet.layered_dict import copy_mapping, sort_entries
from vantra.fleet.model import Loop, Resource, Settings

_Entry = TypeVar("_Entry")


class FleetPatch(msgspec.Struct, frozen=True, omit_defaults=True):
    """The new entries by id, in which None removes one. Applying a patch twice changes nothing more."""

    loops: dict[str, Loop | None] = {}
    resources: dict[str, Resource | None] = {}
    settings: Settings | None = None
    loop_versions: dict[str, int] = {}  # For `loops`: the version of the request that each is from.

    @property
    def is_empty(self) -> bool:
        return not (self.loops or self.resources or self.settings)

    def select_loops(self, loop_ids: Iterable[str]) -> "FleetPatch":
        """Return the patch with only these of its loops."""
        loops = {x: self.loops[x] for x in loop_ids}
        versions = {x: self.loop_versions[x] for x in loops if x in self.loop_versions}
        return FleetPatch(loops, self.resources, self.settings, versions)

    def overlaps_patch(self, other: "FleetPatch") -> bool:
        return bool(
            self.loops.keys() & other.loops.keys()
            or self.resources.keys() & other.resources.keys()
            or (self.settings and other.settings)
        )


def merge_patches(patches: Iterable[FleetPatch]) -> FleetPatch:
    """Return one patch with the effect of `patches` in their order."""
    loops: dict[str, Loop | None] = {}
    resources: dict[str, Resource | None] = {}
    settings, versions = None, dict[str, int]()
    for patch in patches:
        loops |= patch.loops
        resources |= patch.resources
        versions |= patch.loop_versions
        settings = patch.settings or settings
    return FleetPatch(loops, resources, settings, versions)


def update_entries(
    entries: Mapping[str, _Entry], updates: Mapping[str, _Entry | None], *, is_sorted: bool = False
) -> Mapping[str, _Entry]:
    """Return `entries` with `updates`. New keys come last, unless `entries` `is_sorted` by key."""
    if not updates:
        return entries
    result = copy_mapping(entries, is_sorted)
    for key, entry in updates.items():
        if entry is None:
            result.pop(key, None)
        else:
            result[key] = entry
    if is_sorted and isinstance(result, dict) and any(key not in entries for key in updates):
        return sort_entries(result)
    return result
