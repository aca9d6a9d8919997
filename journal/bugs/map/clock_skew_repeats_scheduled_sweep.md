# A leader whose wall clock was 1 s behind repeated the weekly sweep

**Found by** an independent test of the schedule. After a failover, a second scheduled sweep started within the same day.

**Cause.** A start was marked as done up to the present service time, milliseconds after the weekly time. Each leader converts the weekly time with its own
wall clock, so a later clock found it again.

**Fix.** A start is marked as done up to a day after it. The next weekly time is at least five days later still, and a changed schedule resets the mark.

**Test.** `test_leader_with_a_late_wall_clock_does_not_repeat_a_scheduled_sweep` in `tests/coordinator/test_sweep_calendar_changes.py`.
