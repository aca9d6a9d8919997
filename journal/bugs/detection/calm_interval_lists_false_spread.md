# After an interval of low noise, a verdict listed a spread that no push causes

**Found by** an independent test of the detector. A helpful coupling lowered the mean by 6 noise units, and the noise was 0.02 instead of 1 for
20 readings. Of 10 pairs, 3 listed a variance effect of +0.56 to +0.86 (5 to 13 stated errors) and were `harmful`, and 6 stayed open.
7e6012e listed none in 5 pairs, so this was a regression.

**Cause.** The calmest 8 changes of the whole sweep bounded `quiet_scale`, so ordinary noise counted as a spread. The same bound
[collapsed `min_effect`](calm_interval_collapses_min_effect.md); that entry lists the attempts.

**Fix.** The bound is gone. Only [washouts](../../washouts.md) whose calm one probe keeps ending count. That entry has the cost.

**Test.** `test_temporary_low_noise_adds_no_spread_to_a_mean_effect` in `tests/detection/test_washouts.py`.
