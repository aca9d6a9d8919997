# After 8 hung calls, the agent never called `apply` again

**Found by** an independent test of the agent on real processes. The extreme stayed in force after the actuator had recovered.

**Cause.** Each hung thread kept one of 8 slots for ever.

**Fix.** Any fixed limit has this defect, and no limit leaks a thread per trial. So beyond 64 running calls, a new one waits half a second per further thread, and only while the latest call hangs too. This covers every callback.

**Cost.** By that rule, a day of hung calls leaves at most about 650 threads per callback, and the next call can then take 5 minutes.

**Tests.** `tests/agent/test_callback_errors.py::test_blocking_callback_is_called_after_many_calls_have_hung`.
