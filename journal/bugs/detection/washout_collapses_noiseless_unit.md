# After washouts, a sweep of a plant without noise never ended

**Found by** the full test suite. With a lag of 30 s and no noise, 79 of 90 pairs were open after 15 rounds.

**Cause.** At the end of a [washout](../../washouts.md), such a channel is constant to nine digits. Its noise unit fell from 4e-4 to about 1e-9, and
every misfit of a response then passed for another response. The floor in `calibration.py` did not prevent that.

**Fix.** On a channel without noise, no scale is below 2e-6 of the readings' range, or of ten times their level if that is less. That sweep takes 15 rounds, against 14 without washouts.
Taking the median hold's range for the floor in `calibration.py` did not help. Without the level's bound, one reading of 9e17 raised the unit to 1.8e12.

**Test.** `test_noiseless_plant_is_mapped[30]` in `tests/detection/test_error_rates.py`.
