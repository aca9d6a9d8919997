"""The fleet changes of a simulated run, in the commands' output."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from vantra.cli.errors import CommandError

if TYPE_CHECKING:
    from vantra.simulation.run_record import ChangeRow
    from vantra.simulation.scoring import Score


def describe_changes(score: "Score") -> dict[str, str]:
    if not (change_count := score.applied_fleet_changes + score.lost_fleet_changes):
        return {}
    return {
        "Fleet changes": f"{score.applied_fleet_changes:,} of {change_count:,} applied, in force after "
        f"{score.median_change_seconds:,.0f} s (median) and {score.longest_change_seconds:,.0f} s (longest)",
        "Released quarantines": f"{score.released_quarantines:,} of removed loops",
    }


def require_applied_changes(changes: "Sequence[ChangeRow]") -> None:
    if lost := [row for row in changes if row.delay_seconds is None]:
        raise CommandError(
            f"the service did not apply {len(lost):,} of {len(changes):,} fleet changes, "
            f"such as the {lost[0].kind} of loop {lost[0].loop!r} at {lost[0].time:.0f} s"
        )
