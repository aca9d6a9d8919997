"""Why an active sweep has no running round."""

from vantra.planning.sweep_calendar import SweepCalendar
from vantra.protocol.sweeps import IdleReason, Sweep, SweepPolicy, SweepState


def explain_idling(
    sweep: Sweep, policy: SweepPolicy, unix_offset: float, now: float, planned_start: float | None
) -> tuple[IdleReason | None, float | None]:
    """Return the reason, and the start of the next round if it is known. `planned_start` is a saved one."""
    progress = sweep.progress
    if sweep.state is not SweepState.RUNNING:
        return IdleReason.PAUSED if sweep.state is SweepState.PAUSED else None, None
    start, _ = SweepCalendar(policy, unix_offset, sweep.measurement_hours).find_window(now) or (now, now)
    if start > now:
        is_blackout = SweepCalendar(policy, unix_offset).has_blackout(now, now)
        return IdleReason.BLACKOUT if is_blackout else IdleReason.MEASUREMENT_HOURS, planned_start or start
    if planned_start:
        return IdleReason.REST, planned_start
    if progress.awaited_time and progress.awaited_time > now:
        return IdleReason.TIME_OF_DAY, progress.awaited_time
    if progress.waiting_for:
        return IdleReason.EMERGENCY_STOP if progress.is_stopped else IdleReason.BLOCKED, None
    return IdleReason.PLANNING, None
