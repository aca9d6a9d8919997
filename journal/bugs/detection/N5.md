# Slow, noisy channels and crowded fleets leave pairs open after a week

Status: open

**Found by** the [error-rate benchmarks](../../../docs/error-rates.md#limits): 21% to 74% of the pairs with a time constant of 90 s and correlated noise, and 65% with a moving average over 20 trials.

**Cause.** These fleets need more than a week of evidence. [A perfect scheduler](../../sweep-completion.md#slow-channels-with-correlated-noise) takes 212 to 250 hours for the first three,
because one sender at a time may push on a resource. The noise of a moving average is small, so `min_effect` is a tenth of the raw noise, and the time grows with its inverse square.
Even with two loops, one of the two pairs ended as `too_slow_for_cap` after 106 hours.

**Tried.** Six changes to the planner, none of which was separated from chance (same entry). Deciding sooner would exceed the stated miss rate. The next sweep continues such pairs with their evidence.

**Test.** `test_moving_average_over_20_trials_is_mapped_within_a_week`, expected to fail.
