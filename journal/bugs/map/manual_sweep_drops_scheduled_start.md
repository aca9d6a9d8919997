# A manual sweep that ended before a delayed scheduled start cancelled that start

**Found by** an independent test of schedules. A sweep was started and cancelled between the weekly time and its varied
start, and the week had no scheduled sweep (S8).

**Cause.** The end of a full sweep skipped every weekly time that had passed, although its start can be 23 hours later.
A twin: the varied start is computed from the present blackouts, so a new one could move a pending start into the past,
where it was skipped as late.

**Fix.** `skip_scheduled_starts` keeps a start that is still ahead. A change of the policy records its time in
`SweepControl.earliest_scheduled_start`, a new field with a default, and a pending start is varied only to later hours.

**Test.** `test_delayed_scheduled_start_survives` in `tests/coordinator/test_sweep_calendar_changes.py`.
