# Two retests in a row dropped the week's scheduled sweep

**Found by** an independent test of the operator's tools. A retest ran from before the weekly time until over 6 hours after
it, and an automatic retest followed (S8).

**Cause.** Only the duration of the last sweep excused a late start.

**Fix.** `SweepControl.busy_since`, a new field with a default, carries the start of the first of consecutive sweeps.

**Test.** `test_scheduled_sweep_starts_after_consecutive_retests` in `tests/coordinator/test_sweep_calendar_changes.py`.
