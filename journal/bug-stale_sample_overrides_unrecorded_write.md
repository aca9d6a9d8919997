# After an outage of the actuator, a ramp can move a tuner that records no parameters back toward the push

Status: open

**Found** as the remainder of [a fix](bug-stale_sample_returns_tuner_to_extreme.md). It needs a slew limit and a scraped read-back.

**Cause.** Until the next sample, the agent has the same inputs whether or not a trial has written.

**Options.** None was built, as each breaks another promise in the case that looks the same. Writing the target directly exceeds the slew limit if the trial has not
written. Waiting for a sample leaves the push in force for a scrape interval, and the next trial may again have written after that sample.

**Test.** `test_ramp_does_not_continue_from_a_position_that_the_tuner_has_replaced` in `tests/agent/test_scraped_readback.py` is expected to fail without records.
