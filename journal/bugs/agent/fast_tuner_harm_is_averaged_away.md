# A fast tuner's harm in ordinary operation was averaged away

**Found by** an independent test of diagnoses on real processes. With trials of 0.57 s and a dead zone, 21% of the trials exceeded the
tolerance. `vantra harms` showed under 1%, and the alert ended.

**Cause.** The agent averages the setpoints within a quarter of a trial to bound its log, and those means were looked up in a nonlinear curve.

**Fix.** For these reports the agent keeps one setpoint of each such group, drawn at random by its duration. Taking the first would follow a
periodic tuner's phase. The covariates of a sweep keep the mean.

**Cost.** The history has twice the columns. Only upgraded agents have the fix.

**Test.** `test_log_for_the_harm_in_operation_keeps_the_distribution_of_a_fast_tuner` in `tests/agent/test_trial_reports.py`.
