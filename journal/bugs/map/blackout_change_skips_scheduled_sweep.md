# Removing a blackout skipped the week's scheduled sweep

**Found by** an independent test of the operator's tools. A blackout had moved the start to later in the day, and the
operator removed it before then (S8).

**Cause.** The varied start was computed again from the new blackouts, fell over 6 hours into the past, and was skipped.

**Fix.** That of [its twin](manual_sweep_drops_scheduled_start.md): a pending start is varied only to hours after the change.

**Test.** `test_lifted_blackout_does_not_move_the_start_into_the_past` in `tests/coordinator/test_sweep_calendar_changes.py`.
