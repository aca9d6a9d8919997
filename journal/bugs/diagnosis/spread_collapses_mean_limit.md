# The spread of far pushes narrowed the limit of the mean to nothing

**Found by** the script of [an earlier bug](../detection/mean_harm_hidden_by_variance.md), whose diagnosis did not end in time. A mean of 10 from
position 0.2 and a spread of 60 from 0.85 gave limits of 0 to 0.07 in three simulations, after 740 to 1,880 trials.

**Cause.** The fit of the mean had one noise level for all readings. The pushes with a spread raised it for those without one.

**Fix.** A diagnosis fits a channel's spread first, and weights each reading of its mean by the spread of that reading's push. The three
simulations give 0.19 to 0.2, after 620 trials. Channels without a spread are fitted as before.

**Test.** `test_spread_of_far_pushes_does_not_narrow_the_limit_of_the_mean` in `tests/diagnosis/test_limits.py`.
