# A hold's first move ignored the dwell time after a controller's write

**Found by** an independent test of the agent on real processes. The agent wrote 0.3 s after the controller, with a dwell time of 8 s.

**Cause.** Without any trial, the time of the last write was minus infinity.

**Fix.** With a controller, or without a record in the last trial, the dwell time counts from the takeover.

**Cost.** None: the plan allows for it.

**Tests.** `tests/agent/test_ramps.py::test_hold_waits_for_the_dwell_time_after_a_controller`.
