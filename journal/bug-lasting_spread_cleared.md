# A spread that follows the sender's largest recent setpoint is cleared

Status: open

**Found by** an independent test of the detector. The sender added noise of 15 noise units times its largest positive setpoint of the last 8 trials.
Of 8 pairs, 4 were uncoupled with bounds of 8 to 18, where `min_effect` should be 2. With an immediate release, 1 of 4 was cleared too, with a bound of 3.
7e6012e cleared 8 of 8 simulated pairs.

**Cause** (from reading the code). The sender's own trials keep the noise up outside its pulses, so it enters `quiet_scale` and the noise unit.
This is the cause of [the late spread](bug-late_spread_cleared.md), with two loops and a shorter release. That entry lists the attempts.

**Test.** `test_spread_that_follows_the_largest_recent_setpoint_is_not_cleared` in `tests/detection/test_open_responses.py`. It clears 7 of 10 pairs.
