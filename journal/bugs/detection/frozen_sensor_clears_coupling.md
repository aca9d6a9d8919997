# A sensor that froze in one sweep cleared a coupling in the next

**Found by** an independent test of [the fix for dead bands](N7.md). With `min_effect_absolute` and `max_lag_seconds`, a coupling of 50 was saved as below 0.5.

**Cause.** A stuck sensor that has moved is treated as one with a dead band, whose quantum is its smallest change. The next sweep kept that quantum
but not the mark, so constant readings seemed to rule out any effect.

**Fix.** A sweep keeps nothing of such a sensor's resolution.

**Test.** `test_sensor_that_froze_in_an_earlier_sweep_clears_no_pair` in `tests/detection/test_dead_bands.py`.
