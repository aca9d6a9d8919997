# With a full state directory, the watchdog overwrote a running tuner

**Found by** an independent test of the agent on real processes. At the old hold's cap it wrote the old parameters, and the trial was not disturbed.

**Cause.** The agent could not remove the hold from its marker, and expected a watchdog's write only at the marker's first deadline.

**Fix.** The agent flags the marker as obsolete with an `flock`, which needs no disk space, and the watchdog then ignores it. The agent also expects a write at each deadline. Marking trials alone would have left the old values in force.

**Cost.** A few trials after each such deadline are disturbed. The flag ends with the process, so the watchdog then restores the old values.

**Tests.** `tests/agent/test_restores.py::test_watchdog_does_not_act_on_a_marker_that_a_running_agent_cannot_replace`.
