# Effects on a channel with a rejected step can be 30% too large

Status: open

**Found by** `test_effect_is_the_steady_state_change[rejected]`, which began to fail with [washouts](washouts.md). Two effects on one receiver were 27% and 31% too large, 2.4 stated errors.

**Cause.** Both are sized with the receiver's own step response, which its first short pulses gave with a stated error of 7%, and a lagged fraction of -1.4 where later pulses give -2.1.
Nothing requests longer own pulses. Before, a retest for another receiver happened to supply them; the pulses after a washout are too short. The fault is older: 6c6cb23 fails the
same assertion on seed 11.

**Tried.** Undoing the change to the noise unit that came with washouts made no difference. A request for longer own pulses was not built.

**Test.** That case of `tests/detection/test_own_shape.py`. `test_steady_state_change_is_sized_without_bias` bounds the bias and the spread over four seeds.
