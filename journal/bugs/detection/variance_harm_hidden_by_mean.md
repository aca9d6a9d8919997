# A harm of the variance was dropped, and the pair read as helpful

**Found by** an independent test of verdicts on a real cluster. A push that lowered the mean by 60 and added noise of 15 listed
only the mean in 6 of 6 pairs, with an error that was too small.

**Cause.** A test had one effect and a flag for its moment, and the spread counted only beside a mean below 4 standard errors.

**Fix.** `Neighbor.spreads` and `Neighbor.means` store the other moment, and a verdict lists both. Beside a mean, a spread needs
events in both directions between pushed readings, because the misfit of a large response has large changes too. A push with a
spread gets at least 40 readings: from the first 8, 8 of 20 pairs had a size beyond two errors. `TEST_DTYPE` is unchanged, so open
tests survive an upgrade.

**Test.** `test_helpful_mean_does_not_hide_a_harmful_spread` and `test_plain_response_lists_no_spread` in
`tests/detection/test_irregular_responses.py`.
