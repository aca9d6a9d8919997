# The diagnosis that a schedule starts ignored the measurement hours

**Found by** an independent test of schedules. With `--measurement-hours` and `diagnosis policy --after-sweeps`, the
diagnosis held loops and pushed to the extremes after the hours had ended (S5).

**Cause.** Each caller of `build_started_control` had to pass the policy's hours, and `start_diagnosis` did not.

**Fix.** `build_started_control` takes them for every sweep that no operator starts. Such a diagnosis takes longer by the
hours that it waits.

**Test.** `test_scheduled_diagnosis_keeps_to_the_measurement_hours` in `tests/coordinator/test_sweep_calendar_changes.py`.
