# A restore that an outage interrupts overwrites a newer write of the tuner

Status: open

**Found by** an independent test of ramps. It violates A5, and came with the fix of `restore_dropped_after_short_outage`.

**Symptom.** The loop has `max_slew_rate`, and `read_parameters` without `record_parameters`. Reads and writes fail from the
middle of the restore's ramp until trials have resumed. If the tuner writes before the agent's next successful read, the agent
ramps back to the value from before the hold. With `record_parameters`, or if only writes fail, the tuner's value stays.

**Cause** (from reading the code). Each successful step resets `WriterDetector.baseline`, and the read that would replace it
fails. Without a baseline, `Actuator._adopt_position` adopts the new reading but does not set `has_other_writer`, so
`Recovery._is_superseded` stays false.

**Proposed fix** (untried). Without a baseline, compare the reading with the last written and the last attempted values, allowing
for rounding and offset, and set `has_other_writer` if it matches neither.

**Test.** `test_interrupted_restore_does_not_replace_a_newer_write_of_the_tuner` in `tests/agent/test_open_bugs.py`.
