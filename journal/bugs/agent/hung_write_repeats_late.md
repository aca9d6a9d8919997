# A hung write was repeated with exponential backoff

**Found by** an independent test of the agent on real processes. With the extreme in force, the intervals grew to 5.5 trials.

**Cause.** The timeout doubled with each failure, so that a very slow actuator could complete a write at all.

**Fix.** A write times out after one trial, and is repeated at once. One that succeeds later still confirms its move if no other values were written since. This exposed that each failed repetition postponed the end of the hold, up to the cap; that timeout has a fixed origin while the target is unwritten.

**Cost.** More concurrent calls to a hung actuator.

**Tests.** `tests/agent/test_callback_errors.py::test_hung_write_is_repeated_once_a_trial` and `test_write_that_always_outlasts_its_timeout_still_proves_neutral`.
