# The sidecar sent a literal placeholder to the actuator

**Found by** an independent test of the sidecar. A parameter was removed from the fleet but not from the target, and each
hold posted `fan={fan}` (A17, X3).

**Cause.** The target is validated against `limits`, but the agent writes only the fleet's parameters.

**Fix.** Such a write is rejected before it is sent, with an error that names the placeholder, so the loop does not hold.
Filling in the tuner's last value was rejected: a replacement or a watchdog does not know it, and could then not end a push.

**Test.** `test_write_without_a_value_for_a_placeholder_is_rejected` in `tests/agent/test_sidecar_requests.py`.
