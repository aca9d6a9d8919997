"""What a change of the fleet means for the rounds that were planned before it."""

from msgspec.structs import replace

from vantra.fleet.model import Fleet, Loop, Resource, Settings
from vantra.fleet.risks import list_risky_changes


def is_harmless_edit(old: Loop, new: Loop) -> bool:
    """Return whether a hold, a lease and the evidence under `old` are also valid under `new`.

    The agent and the coordinators check a guardrail while a push runs, so no plan depends on its limits.
    """
    if old is new:
        return True
    has_weaker_proof = new.max_apply_seconds is not None and (
        old.max_apply_seconds is None or new.max_apply_seconds < old.max_apply_seconds
    )
    return not has_weaker_proof and _reset_harmless_fields(old) == _reset_harmless_fields(new)


def _reset_harmless_fields(loop: Loop) -> Loop:
    channels = tuple(
        replace(x, resources=x.resources and tuple(sorted(x.resources)), goal=None, min=None, max=None)
        for x in loop.channels
    )
    loop, resources = loop.remove_inventory_fields(), tuple(sorted(loop.resources))
    return replace(loop, resources=resources, channels=channels, kind="", owner="", max_apply_seconds=None)


def is_loop_restricted(old: Loop, new: Loop | None, settings: Settings) -> bool:
    """Return whether `old` permits something that `new` does not. A removal is a restriction."""
    return new is None or bool(list_risky_changes(Fleet((), (new,), settings), Fleet((), (old,), settings)))


def requires_new_rounds(old: Settings, new: Settings) -> bool:
    """Return whether `new` forbids, or gives another meaning to, the rounds that were planned under `old`."""
    if old == new:
        return False
    resources = tuple(Resource(x) for group in new.exclusion_groups for x in group)
    return bool(list_risky_changes(Fleet(resources, (), new), Fleet(resources, (), old))) or any(
        getattr(old, name) != getattr(new, name) for name in ("trial_seconds", "lease_seconds", "min_effect")
    )
