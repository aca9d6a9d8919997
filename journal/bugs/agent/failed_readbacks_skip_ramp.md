# A hold that failed read-backs ended returned to the tuner's values in one step

**Found by** the [read-back schedules](../simulation/K16.md), seed 136. `read_parameters` raised for 268 s, and the agent moved a fan by 23 where its slew limit allowed 4.5.

**Cause.** The hold ends after four trials without a reading, and the agent then discarded its position, as it does when a reading shows another writer. A restore without a position is direct.

**Fix.** The position is kept unless a reading has contradicted it, so the ramp starts from the last write, as it does after a shorter failure.

**Cost.** Such a hold ends one ramp later.

**Test.** `test_hold_that_failed_reads_end_causes_no_jump`.
