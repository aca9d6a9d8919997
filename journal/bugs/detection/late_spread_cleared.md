# A spread that is released late, and that the tuner's own trials keep on, was cleared

**Found by** `benchmarks/random_responses.py`, in 1 of 30 spreads. With a spread of 12 that is released 15 trials late, 8 of 10 pairs were cleared.

**Cause.** The tuner's trials raise the spread nearly as far as a push, and it outlasts the sender's lead. Nearly every reading is then noisy, so the
spread passed for the channel's noise.

**Fix.** [Washouts](../../washouts.md) supply readings without the spread, and those set the noise unit. The channel's other pairs wait for that, and their looks
follow washouts too. The first readings of a hold get the spread's variance, so they are no reference for its size. That entry has the cost.

**What failed.** The calmest 8 readings as a bound on the noise unit fixed only large spreads, and [collapsed `min_effect`](calm_interval_collapses_min_effect.md).

**Test.** `test_response_that_outlasts_its_cause_is_confirmed_and_sized` in `tests/detection/test_washouts.py`.
