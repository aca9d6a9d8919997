# A ramp back overwrote another writer's value

**Found by** a [stricter check](../detection/T1.md) of interrupted ramps, in 3 of 20 schedules with a duplicate process. After a step to 21.4, another process wrote 18, and the agent's next step was 20.8.

**Cause.** Within a hold, the agent did not read between steps. Outside one, it took the first reading after a step for that step's rounding.

**Fix.** A read runs just before each step, and no step waits for it. `RampPath` keeps the path written since the last reading, and the values that the actuator has been seen to take.
A lagging reading lies on the path, and rounding passes none of those values. Any other reading is another writer's: the ramp continues from it, and the push is void.

**Tried.** Continuing from any reading at the target. An actuator that rounds down shows neutral almost a step early, and the restore that followed exceeded the slew limit by that step.

**Limits.** A write after the last read before a step is [K5](K5.md). A value within about 6% of the range from the path, plus the actuator's own step, passes for rounding.

**Cost.** Up to five reads a trial during a ramp.

**Tests.** `tests/agent/test_ramp_readback_race.py`, and `check_other_writer_during_a_fall` in `test_option_combinations.py`.
