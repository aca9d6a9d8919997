# A reconnection erased a standing violation

**Found by** an independent test of guardrails under network faults, in a rolling restart. A sender pushed into the violation and
was halved for it.

**Cause.** Alarms were deleted with their session's presence.

**Fix.** No lease is granted until the new session has reported. Its violation continues the previous session's alarm, which every
worker remembers, so it is not a new one.

**Test.** `tests/coordinator/test_guardrail_sessions.py`.
