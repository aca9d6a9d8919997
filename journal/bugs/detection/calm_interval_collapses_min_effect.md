# An interval of low noise collapsed `min_effect`, and uncoupled pairs stayed open

**Found by** an independent test of the detector. The noise was 0.02 instead of 1 for 20 readings. Of 4 uncoupled pairs, 3 were open after
1,000 held readings; 7e6012e needed 79 to 123.

**Cause.** The calmest 8 changes of the whole sweep bounded the noise unit (`model/raw_scale.py`), so that a spread with a late release
would not pass for noise. `min_effect` fell from 2 to between 0.06 and 0.6.

**Fix.** The bound is gone, and [washouts](../../washouts.md) find those spreads. Calm readings set the unit only if the same probe has ended them repeatedly.
With the interval at 38 different times, `min_effect` stayed above 1.1, and a pair took 130 to 290 readings.

**What failed.**

- An expiry of the calmest run after 75 or 120 changes cleared the uncoupled pairs (4 of 4, at 75). It also turned 3 of 8 spreads that are released
  30 or 60 trials late from open into uncoupled.
- The same expiry, unless the noise may have returned at the start of a pulse or a hold, cleared only 1 of 4 pairs with the reported interval,
  because a sweep's first holds are short.

**Tests.** `test_temporary_low_noise_keeps_no_uncoupled_pair_open` in `tests/detection/test_irregular_responses.py`, and
`test_low_noise_at_any_time_of_a_washout_leaves_min_effect_and_the_clearance` in `tests/detection/test_washouts.py`.
