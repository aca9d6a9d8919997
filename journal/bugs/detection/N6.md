# Pairs end as `held_fraction` or `unknown_lag`

Status: open

**Found by** a review of two tests that accept these reasons.

**Cause.** A coupled neighbour could relay a push, so each must hold during a train. With four loops, three of them coupled to the fourth and `max_held_fraction` 0.5, no train is valid,
and all three couplings end as `held_fraction` after 4 hours. Without an own response or `max_lag_seconds`, a clearance must exclude the default lag bound, at which a random walk
of 3 noise units hides `min_effect`. Both pairs of two such loops end as `unknown_lag` after 6 hours.

**Considered.** Letting the other suspects optimize during a train would confirm relayed effects as couplings. Clearing at a shorter lag would miss slow couplings. Both replace a missing verdict with a wrong one,
so neither was built. `vantra suspects` lists such pairs, and each reason names the setting that decides it.

**Tests.** Two in `tests/detection/test_undecided_pairs.py`, expected to fail.
