# A ramp back overwrites another writer's value if that came just before the step's read-back

Status: open

**Found by** a [stricter check](bug-T1.md) of interrupted ramps, in 3 of 20 schedules with a duplicate process. After a step to 21.4, another process writes 18, and the
agent's next step is 20.8. That moves the plant away from neutral once more, faster than `max_slew_rate`. The values stay between the push and neutral.

**Cause.** `_adopt_baseline` takes the first reading after an own step for the actuator's rounding of that step. A write in between becomes the baseline, and is never seen as a change.

**Considered.** Continuing from such a reading if it is at or past neutral. But when a rise is reversed, a lagging read-back also shows neutral, and the agent would then write neutral
in one step. That would break the slew limit without any other writer, so it was not built. A fix needs the readings of earlier steps to tell a lag from a write.

**Test.** `tests/agent/test_ramp_readback_race.py`, expected to fail.
