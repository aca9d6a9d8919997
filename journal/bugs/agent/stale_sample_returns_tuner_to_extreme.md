# After an outage of the actuator, a ramp moved the running tuner back toward the push

**Found by** an independent test of the agent, with a slew limit and a scraped read-back. One write went from the tuner's 0.125 to -0.8.

**Cause.** The ramp that ends a push took its position from a sample, or from its own last step, although the tuner had written since.

**Fix.** A recorded write of the tuner discards the position, and earlier samples are stale. The agent then repeats the tuner's values, which also proves neutral.

**Limit.** [A write that the tuner does not record](stale_sample_overrides_unrecorded_write.md) has a fix of its own.

**Test.** `test_ramp_does_not_continue_from_a_position_that_the_tuner_has_replaced` in `tests/agent/test_scraped_readback.py`.
