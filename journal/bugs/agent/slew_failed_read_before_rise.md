# One failed read before a push made the agent jump to the extreme

**Found by** an independent test of the agent on real processes. A single write moved ten times the permitted step.

**Cause.** A failed read erased the position, and an unknown position disabled the slew limit for every move.

**Fix.** A failed read keeps a position that nobody else can have changed. Without a position, a push is void, the ramp into a hold reads again, and a restore tries three times. Only the end of a push is direct at once.

**Cost.** None.

**Tests.** `tests/agent/test_ramps.py::test_failed_read_before_a_ramp_causes_no_jump`.
