# With a slow read-back, the watchdog's restore ends after the hold cap

Status: open

**Found by** an independent test of ramps. It violates A12 and P7.

**Symptom.** The loop has `max_slew_rate`, and its agent is paused during a hold, so it keeps its lock. If `read_parameters` takes
0.3 trials, the watchdog ramps at half the rate: in virtual time, a ramp of 200 s ends 192 s after the cap. It ends in time with
reads of up to 0.2 trials (and an instant `apply`), or if the agent is dead.

**Cause** (from reading the code). While the agent has the lock, the watchdog reads twice between steps to detect other writers.
Once the two reads exceed `MAX_POSITION_AGE_STEPS` (0.4 trials), `Actuator._is_continuing` takes them for a pause, and
`RampSchedule.compute_step_seconds` credits only one read and one write. The watchdog's lead time assumes the full rate.

**Proposed fix** (untried). Count the measured duration of both reads as part of the step, in `_is_continuing` and in the bounds of
`compute_step_seconds`, so that only time outside the callbacks counts as a pause.

**Test.** `test_watchdog_restores_by_the_cap_with_a_slow_readback` in `tests/agent/test_open_bugs.py`.
