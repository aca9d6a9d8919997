# With `steps`, the watchdog exceeded the slew limit tenfold

**Found by** an independent test of the agent on real processes. It moved 4 units in 0.7 s instead of 8 s, and never left neutral for the restore.

**Cause.** Each step [restarted from the reading](watchdog_ramp_stalls_on_rounding.md), and was rounded toward neutral: a whole unit in one direction, and none in the other.

**Fix.** The ramp keeps its unrounded position. The first version lost it whenever a pending write was resolved, which gave two units in 4 s; a reading that matches an own step restores it.

**Cost.** None.

**Tests.** `tests/agent/test_ramps.py::test_watchdog_keeps_the_slew_limit_with_steps`.
