# An interval of low noise collapses `min_effect`, and uncoupled pairs stay open

Status: open

**Found by** an independent test of the detector. The noise was 0.02 instead of 1 for 20 readings. Of 4 uncoupled pairs, 3 were open after
1,000 held readings; 7e6012e needed 79 to 123.

**Cause.** The calmest 8 changes of the whole sweep bounded the noise unit (`inference/raw_scale.py`), so that a spread with a late release
would not pass for noise. `min_effect` fell from 2 to between 0.06 and 0.6.

**Tried.** Neither attempt is in the product.

- An expiry of the calmest run after 75 or 120 changes cleared the uncoupled pairs (4 of 4, at 75). It also turned 3 of 8 spreads that are released
  30 or 60 trials late from open into uncoupled.
- The same expiry, unless the noise may have returned at the start of a pulse or a hold, left the verdicts of 20 late spreads unchanged. It cleared 15 of
  20 uncoupled pairs within 10 rounds, but only 1 of 4 with the reported interval, because a sweep's first holds are short.

An expiry where the same probe was also pushed during the interval might settle the rest. It was not built.

**Test.** `test_temporary_low_noise_keeps_no_uncoupled_pair_open` in `tests/detection/test_irregular_responses.py`.
