# A failed write of neutral disarmed the fence, and the push stayed in force

**Found by** an independent test with the manual's server code. The hardware failed for the write that ends a push, and the tuner died before its next attempt.

**Cause.** `admit_write` and `expire_push` end the push before the server has written, and cannot learn that it failed.

**Fix.** `ActuatorFence.track_write` encloses the write. The push and its deadline last until the block succeeds, also in the state that a crash leaves. The timer uses the same block, and repeats it after a failure.

**Cost.** A server must change its two handlers, and saves its state twice for a write.

**Test.** `test_fence_ends_a_push_only_with_a_write_that_succeeds` in `tests/agent/test_recovery.py`.
