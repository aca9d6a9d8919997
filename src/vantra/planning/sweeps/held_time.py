"""Divide measured held time among the causes that its round's plan names."""

from vantra.protocol.rounds import NO_RULE, HeldTime, HoldRole


def add_held_hours(hours: HeldTime, planned_seconds: HeldTime, measured_seconds: float) -> HeldTime:
    """Return `hours` plus a round's `measured_seconds`.

    If the holds ended early, all planned causes shrink in proportion. Time beyond the plan is the handover.
    """
    planned_total = sum(seconds for roles in planned_seconds.values() for seconds in roles.values())
    scale = min(measured_seconds / planned_total, 1.0) if planned_total else 0.0
    parts = [(rule, role, scale * x) for rule, roles in planned_seconds.items() for role, x in roles.items()]
    remainder_role = HoldRole.HANDOVER if planned_total else HoldRole.UNKNOWN
    parts.append((NO_RULE, remainder_role, measured_seconds - planned_total))
    result = {rule: dict(roles) for rule, roles in hours.items()}
    for rule, role, seconds in parts:
        if seconds > 0:
            roles = result.setdefault(rule, {})
            roles[role] = roles.get(role, 0.0) + seconds / 3600
    return result
