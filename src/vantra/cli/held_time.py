"""The table of a sweep's held time by rule and role."""

from collections import defaultdict
from collections.abc import Mapping

from vantra.cli.output import print_table


def print_held_hours(hours_by_rule: Mapping[str, Mapping[str, float]]) -> None:
    """Print the costliest rule first, and the costliest role leftmost. Without held time, print nothing."""
    role_hours: dict[str, float] = defaultdict(float)
    for hours_by_role in hours_by_rule.values():
        for role, hours in hours_by_role.items():
            role_hours[role] += hours
    if not (total_hours := sum(role_hours.values())):
        return
    roles = sorted(role_hours, key=lambda role: -role_hours[role])
    entries = sorted(hours_by_rule.items(), key=lambda entry: -sum(entry[1].values()))
    decimal_count = 1 if total_hours >= 1 else 3
    rows = (
        [
            rule,
            f"{sum(hours.values()):.{decimal_count}f}",
            f"{sum(hours.values()) / total_hours:.0%}",
            *(f"{hours[role]:.{decimal_count}f}" if role in hours else None for role in roles),
        ]
        for rule, hours in [*entries, ("total", role_hours)]
    )
    print()
    print_table(("rule", "loop-hours", "share", *roles), rows)
