"""A change of a fleet, in terms of whole loops and resources."""

from collections.abc import Iterable, Mapping
from typing import TypeVar

import msgspec

from vantra.fleet.model import Loop, Resource, Settings

_Entry = TypeVar("_Entry")


class FleetPatch(msgspec.Struct, frozen=True, omit_defaults=True):
    """The new entries by id, in which None removes one. Applying a patch twice changes nothing more."""

    loops: dict[str, Loop | None] = {}
    resources: dict[str, Resource | None] = {}
    settings: Settings | None = None

    @property
    def is_empty(self) -> bool:
        return not (self.loops or self.resources or self.settings)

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
    settings = None
    for patch in patches:
        loops |= patch.loops
        resources |= patch.resources
        settings = patch.settings or settings
    return FleetPatch(loops, resources, settings)


def update_entries(entries: Mapping[str, _Entry], updates: Mapping[str, _Entry | None]) -> dict[str, _Entry]:
    """Return a copy of `entries` with `updates`. New keys come last."""
    result = dict(entries)
    for key, entry in updates.items():
        if entry is None:
            result.pop(key, None)
        else:
            result[key] = entry
    return result
