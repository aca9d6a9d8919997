# A neighbour with a slow and a fast response raised `min_effect` 12 to 36 times

**Found by** an independent test of verdicts on a real cluster. Another sender's effect of 5 was cleared with bounds of 25 to 73,
and the neighbour's 3,000 was sized at 600 to 4,200.

**Cause.** [One lag per sender](second_lag_harm_dropped.md) left a misfit of tens of noise units, which entered the noise
unit.

**Fix.** Each probe can have its own shape. While a sender has one, or an effect of 100 noise units, abrupt changes stay out of
the unit. They are judged against a scale from which decays are removed. Real bursts then stay out too, which lowers `min_effect`
on such a channel and costs hold time.

**Test.** `test_neighbor_with_two_lags_hides_no_other_sender` in `tests/detection/test_irregular_responses.py`.
