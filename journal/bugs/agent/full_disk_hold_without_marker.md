# With a full state directory, a hold started without a marker

**Found by** an independent test of the agent on real processes. After a kill, the watchdog knew nothing of the hold, and the loop stayed at neutral.

**Cause.** Only writes under a token waited for the marker.

**Fix.** A hold's first write waits for it, and the hold is refused if the save raises.

**Cost.** One urgent save before each hold.

**Tests.** `tests/agent/test_restores.py::test_no_hold_without_a_durable_marker`.
