# A restore ignored `steps` if the tuner's value was beyond `low` or `high`

**Found by** an independent test of ramps. It violated A4 and A5, and was a regression.

**Symptom.** With a step of 1, a read-back that is off by 0.05 and a tuner at 24, beyond a `high` of 22, the restore wrote 24.05. An actuator that accepts only integers stayed at neutral.

**Cause.** `Resolution.correct_reading` clamped the reading to the extremes before it looked for a step.

**Fix.** The candidates are the steps next to the reading itself, and the extreme that it exceeds.

**Cost.** None.

**Tests.** `test_restore_rounds_an_offset_reading_to_the_declared_step` in `tests/agent/test_restores.py`, and `check_value_beyond_an_extreme` in `test_option_combinations.py`.
