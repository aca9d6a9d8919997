# With a scraped read-back, a rejected step of a ramp back is followed by a direct write

Status: fixed.

**Found by** an independent test of the agent on real processes: one write moved the setpoint by 18 steps.

**Cause.** Any failed write makes the position unknown. If the last sample predates the last successful step, the return does not wait for another. Release 7e6012e kept the limit, but advanced one step a scrape.

**Tried.** Continuing from the last successful step, unless a watchdog may have written since. After an outage that is usually possible, so the test still failed.
Without that condition, a ramp would undo a watchdog's write toward the push. Waiting for a sample of the step passes the test, but each rejection then costs a scrape,
and `test_rejected_steps_do_not_make_the_ramp_wait_for_further_samples` fails because the loop stays away from its target. The direct write goes toward the safe value, so it stays.

**Fix.** A rejected write had no effect, so the ramp keeps its last step for as long as a sample of it may take. The write journal tells whether a watchdog has really written since, instead of whether it could have.
Behind a fence, and after a failure of unknown effect, the position is still unknown, and the write is direct.

**Test.** `test_ramp_back_keeps_the_slew_limit_after_a_rejected_step` in `tests/agent/test_unrecorded_writes.py`.
