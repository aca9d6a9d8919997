# `can_participate` was not called while a push waited for its dwell time

**Found by** an independent test of the agent on real processes. The extreme stayed for 12.8 trials after the veto.

**Cause.** Only a sample of the held phase triggered the call.

**Fix.** A timer triggers it during the takeover, and for as long as a push is in force. A veto, `abort_experiment` or a stop also overrides the dwell time of a crashed predecessor's push.

**Cost.** None.

**Tests.** `tests/agent/test_ramps.py::test_veto_ends_a_push_that_waits_for_its_dwell_time`.
