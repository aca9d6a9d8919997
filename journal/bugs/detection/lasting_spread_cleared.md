# A spread that follows the sender's largest recent setpoint was cleared

**Found by** an independent test of the detector. The sender added noise of 15 noise units times its largest positive setpoint of the last 8 trials.
Of 8 pairs, 4 were uncoupled with bounds of 8 to 18, where `min_effect` should be 2. 7e6012e cleared 8 of 8 simulated pairs.

**Cause.** The sender's own trials keep the noise up outside its pulses, so it entered `quiet_scale` and the noise unit.
This is the cause of [the late spread](late_spread_cleared.md), with two loops and a shorter release.

**Fix.** [Washouts](../../washouts.md) supply readings without the spread, and those set the noise unit. That entry has the cost and the failed attempts.

**Test.** `test_response_that_outlasts_its_cause_is_confirmed_and_sized` in `tests/detection/test_washouts.py`.
