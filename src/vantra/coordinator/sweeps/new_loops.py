"""When the loops that have joined or moved since the last full sweep are measured, without a command.

One loop's pairs need holds of all of its neighbors, and so do those of many loops. So they wait for a batch.
"""

import asyncio
import math

from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.operations import find_scheduled_start
from vantra.planning.sweeps.rules import GRACE_TRIALS
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import DAY_SECONDS
from vantra.store.sweeps import NewLoopCursor, require_commit

# With as long again for the batch itself, a loop is on the map within two days.
BATCH_INTERVAL_SECONDS = DAY_SECONDS


async def save_full_sweep(cluster: ClusterState, context: SweepContext, sweep: Sweep) -> None:
    """No batch follows a cancelled sweep, or one whose pushes a reviewed plan has bounded."""
    is_followed = not (sweep.state is SweepState.CANCELLING or sweep.has_plan)
    cursor = NewLoopCursor(sweep.started_at) if is_followed else None
    require_commit(await cluster.sweeps.repository.save_new_loop_cursor(cursor, context.compares))


async def wait_for_batch(
    cluster: ClusterState, context: SweepContext
) -> tuple[dict[str, float], NewLoopCursor]:
    """Between sweeps, return when each loop of the next batch joined or moved, and the next cursor."""
    cursor = await cluster.sweeps.repository.load_new_loop_cursor()
    while cursor is None or not context.control.policy.measure_new_loops:
        await asyncio.Event().wait()
    clock = cluster.service_clock
    while True:
        if not (times := _list_new_loops(context, cursor)):
            await context.wait_for_fleet(context.fleet.version + 1)
        elif (start := _find_batch_start(context, cursor, min(times.values()))) > clock.get_time():
            await (clock.sleep_until(start) if start < math.inf else asyncio.Event().wait())
        else:
            return times, NewLoopCursor(max(times.values()), clock.get_time())


def _list_new_loops(context: SweepContext, cursor: NewLoopCursor) -> dict[str, float]:
    return {
        x: time for x, time in context.fleet.record.placement_times.items() if time > cursor.covered_until
    }


def _find_batch_start(context: SweepContext, cursor: NewLoopCursor, first_time: float) -> float:
    """A batch waits for the loops that are deployed with the first. A scheduled sweep may replace it."""
    control, delay_seconds = context.control, GRACE_TRIALS * context.fleet.topology.settings.trial_seconds
    finished_at = (control.sweep and control.sweep.finished_at) or 0.0
    start = max(
        max(first_time, finished_at) + delay_seconds, cursor.batch_started_at + BATCH_INTERVAL_SECONDS
    )
    scheduled_start = find_scheduled_start(control, context.unix_offset, start)
    is_replaced = scheduled_start is not None and scheduled_start < first_time + BATCH_INTERVAL_SECONDS
    return math.inf if is_replaced else start
