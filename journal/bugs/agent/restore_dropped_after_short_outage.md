# An actuator outage at a hold's end dropped the restore for good

**Found by** an independent test of the agent on real processes. A converged tuner stayed at neutral.

**Cause.** The start of a trial was taken for a write of the tuner.

**Fix.** The restore is repeated until it is written, the tuner records a write, or a reading shows another writer. It is in the marker, so a replacement or the watchdog completes it.

**Cost.** The loop joins no hold until then.

**Tests.** `tests/agent/test_restores.py::test_restore_outlasts_an_outage_of_the_actuator`.
