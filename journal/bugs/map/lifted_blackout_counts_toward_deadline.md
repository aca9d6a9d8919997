# Lifting a blackout charged its elapsed time to the deadline

**Found by** an independent test of schedules. A sweep waited in a blackout, the operator lifted it, and the sweep ended at
once as `unfinished`, with no round (S2).

**Cause.** Active time is counted from the saved `counted_at` under the present calendar, and nothing saves the progress
during a blackout. A new daily blackout likewise refunded time that had been used.

**Fix.** `set_policy` counts the time so far under the calendar that it replaces, and saves the progress in the same
transaction. Saving it in the leader would lose it to a failover. No format changes.

**Test.** `test_time_in_a_lifted_blackout_does_not_count` in `tests/coordinator/test_sweep_calendar_changes.py`.
