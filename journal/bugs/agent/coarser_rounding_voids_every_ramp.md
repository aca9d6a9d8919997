# Rounding coarser than the declared step voided every ramp

**Found by** an independent test of the agent: with `steps` of 0.05 and an actuator that rounds to 0.25, every push ended as another writer's.

**Cause.** A regression from [the reads between steps](ramp_misses_write_before_readback.md), which ruled out rounding once a step was declared.

**Fix.** Only the values that the actuator has been seen to take bound its rounding, with or without `steps`.

**Cost.** With `steps` too, another writer's value near a ramp's path passes for rounding.

**Test.** `test_rounding_coarser_than_the_declared_step_is_no_other_writer` in `tests/agent/test_ramp_readback_race.py`.
