# A restore that an outage interrupted overwrote a newer write of the tuner

**Found by** an independent test of ramps. It violated A5, and came with the fix of `restore_dropped_after_short_outage`.

**Symptom.** With `max_slew_rate` and without `record_parameters`, reads and writes failed from the middle of the restore until trials
had resumed. The tuner wrote before the agent's next successful read, and the agent ramped back to the value from before the hold.

**Cause.** Other writers were detected against a reading from just after the last step. Without one, any value was taken for that step's rounding.

**Fix.** `RampPath` compares such a reading with the last write and those attempted since. If the actuator has been seen to round or lag,
the reading is another writer's only if a value that the actuator is known to take lies between the two, since rounding passes none.

**Limits.** A write within twice the read-back's tolerance of the last step looks like that step. If the outage outlasts the hold cap, a
write of exactly neutral looks like a watchdog's late write. `record_parameters` settles both.

**Cost.** None.

**Tests.** `test_interrupted_restore_does_not_replace_a_newer_write_of_the_tuner` in `tests/agent/test_restores.py`, and `check_outage_during_the_restore` in `test_option_combinations.py`.
