# A replacement's ramp disarmed the fence

**Found by** an independent test of the agent on real processes. After a second kill, 95% of the extreme stayed in force.

**Cause.** A replacement's steps have no token, and any such write cleared the fence's deadline.

**Fix.** Those steps carry `deadline_seconds` without a token, and the fence stays armed for them. The fence alone cannot tell them from a tuner's write.

**Cost.** The fence's server needs this version of `ActuatorFence`. An older one ignores the field.

**Tests.** `tests/agent/test_ramps.py::test_fence_ends_a_return_that_a_second_crash_interrupts`.
