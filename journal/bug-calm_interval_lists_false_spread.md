# After an interval of low noise, a verdict lists a spread that no push causes

Status: open

**Found by** an independent test of the detector. A helpful coupling lowered the mean by 6 noise units, and the noise was 0.02 instead of 1 for
20 readings. Of 10 pairs, 3 listed a variance effect of +0.56 to +0.86 (5 to 13 stated errors) and were `harmful`, and 6 stayed open.
7e6012e listed none in 5 pairs, so this is a regression.

**Cause.** `_bound_calm_scale` in `detection/inference/raw_scale.py` takes the calmest 8 changes of the whole sweep. They bound `quiet_scale`, so
ordinary noise counts as a spread. The same bound [collapses `min_effect`](bug-calm_interval_collapses_min_effect.md); that entry lists the attempts.

**Test.** `test_temporary_low_noise_adds_no_spread_to_a_mean_effect` in `tests/detection/test_open_responses.py`. It shows the spread in 3 of 7 fleets.
