"""The line on the screening, below a sweep and below the findings."""

from vantra.api.errors import ApiError
from vantra.cli.connection import Session


async def print_screening(session: Session, sweep_id: int | None = None) -> None:
    """With `sweep_id`, print only the screening that follows that sweep."""
    if session.is_json:
        return
    try:
        screening = await session.client.get("/v1/screening")
    except ApiError as error:
        if error.status not in (403, 404):  # A team's credential, or a node of an older release.
            raise
        return
    if screening["sweep_id"] and sweep_id in (None, screening["sweep_id"]):
        print(
            "\nScreening after sweep {sweep_id}: {held_loop_hours:.1f} further held loop-hours for "
            "{screened_count} receivers; {running_count} running, {queued_count} queued.".format(**screening)
        )
