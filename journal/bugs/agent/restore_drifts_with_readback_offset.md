# A read-back's offset was added to the setpoint at every hold

**Found by** an independent test of the agent on real processes. A setpoint of 0.9 reached 1.05 after five holds, with `high` at 1.

**Cause.** Each hold replaced the recorded values with the reading, and wrote that back.

**Fix.** A record stays unless the reading is beyond its tolerance. Without records, the last restored value stays while the reading equals the one that confirmed it, and a reading near a step or just beyond an extreme stands for that. The [property test](slow_apply_voids_every_ramp.md) found the same mistake in the applied amplitude, where an offset gave `uncoupled_at_reduced_amplitude`; the offset at neutral is subtracted there.

**Cost.** Without records, a restore still has the offset once.

**Tests.** `tests/agent/test_restores.py::test_offset_of_the_readback_does_not_accumulate`.
