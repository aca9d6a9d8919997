# A fenced ramp back was rejected after the fence had ended the push

**Found by** an independent test of the agent on real processes. The quarantine lasted 10 to 12 trials longer.

**Cause.** Each step carried the token that the fence had revoked.

**Fix.** After a rejection, the steps carry [a deadline and no token](fence_disarmed_by_replacement_ramp.md).

**Cost.** None.

**Tests.** `tests/agent/test_ramps.py::test_ramp_back_continues_after_the_fence_has_revoked_its_token`.
