# With a scraped read-back, a rejected step of a ramp back is followed by a direct write

Status: open

**Found by** an independent test of the agent on real processes: one write moved the setpoint by 18 steps.

**Cause.** Any failed write makes the position unknown. If the last sample predates the last successful step, the return does not wait for another. Release 7e6012e kept the limit, but advanced one step a scrape.

**Not attempted.** Without a fence, the ramp could continue from its last successful step. But a watchdog may have taken over during the retry's delay, and a ramp from there would move toward the push again.

**Test.** `test_ramp_back_keeps_the_slew_limit_after_a_rejected_step` in `tests/agent/test_unrecorded_writes.py`, expected to fail.
