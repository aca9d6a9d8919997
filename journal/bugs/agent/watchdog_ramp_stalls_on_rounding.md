# The watchdog never left the extreme on an actuator that rounds

**Found by** an independent test of the agent on real processes. It made 306 writes that all rounded to the extreme.

**Cause.** Each step started from a new, rounded reading. A live agent did the same once trials had resumed.

**Fix.** A ramp keeps its own unrounded position. Where another writer is possible, it reads after each write and before the next, and only a change between those two replaces the position. Comparing the reading with the written value would fail, since the resolution is unknown.

**Cost.** Two reads per step while another writer is possible.

**Tests.** `tests/agent/test_ramps.py::test_watchdog_ramps_an_actuator_that_rounds`.
