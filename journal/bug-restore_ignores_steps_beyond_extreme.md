# A restore ignores `steps` if the tuner's value is beyond `low` or `high`

Status: open

**Found by** an independent test of ramps. It violates A4 and A5, and is a regression.

**Symptom.** The parameter has a step of 1, its read-back is off by 0.05, and the tuner does not call `record_parameters`. If the
tuner's value is 24, beyond a `high` of 22 but within `limits`, the restore writes 24.05. An actuator that accepts only integers
rejects every attempt, so the loop stays at neutral. With `record_parameters`, the restore writes 24.

**Cause** (from reading the code). `Resolution.correct_reading` clamps the reading to `low` and `high` before it looks for a step.
The extreme is outside the tolerance, so it returns the raw reading, and `round_ramp_step` writes the target unrounded.

**Proposed fix** (untried). Add the steps next to the unclamped reading to the candidates of `correct_reading`.

**Test.** `test_restore_rounds_an_offset_reading_to_the_declared_step` in `tests/agent/test_open_bugs.py`.
