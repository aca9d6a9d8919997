# A very strong neighbour raised `min_effect`

**Found by** an independent test of verdicts on a real cluster. Beside an effect of 500,000 noise units, one of 8 was cleared in 4
of 4 pairs, with bounds of 42 to 59.

**Cause.** The noise unit had a floor of 1e-4 of the largest response, meant for channels without noise, and one of 1e-12 of the
level.

**Fix.** The first floor applies only if the readings do not reverse their direction between edges. The second is 1e-14. No cost
was measured.

**Test.** `test_large_readings_do_not_raise_the_noise_unit` in `tests/detection/test_irregular_responses.py`.
