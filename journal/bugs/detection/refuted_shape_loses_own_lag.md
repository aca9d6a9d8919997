# A refuted step response took the measured own lag with it

**Found by** `test_strong_neighbors_distort_neither_the_noise_unit_nor_the_lag[weak_own_response]`, once
[a change of the planner](../sweeps/short_cap_receiver_starves_sweep.md) had moved its rounds. Five pairs were cleared for lags of up to 15 s on a channel of 40 s (D1).

**Cause.** Four holds had given 42 s within 4%. One hold among strong neighbours suggested a moving average, which replaced that
lag, and the next refuted it. That marked the lag as outdated, so one poor fit of 12 s was then accepted.

**Fix.** A shape keeps the estimate that it replaces, in a new field with a default, and its refutation restores that. Demanding
more evidence for a shape was rejected, because a missed shape clears couplings. Until its refutation, a wrong shape still applies.

**Tests.** That test, and `test_refuted_shape_restores_the_lag_that_it_replaced` in `tests/detection/test_own_shape.py`.
