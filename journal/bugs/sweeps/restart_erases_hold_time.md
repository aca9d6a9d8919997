# A tuner's restart erased its hold from the budget

**Found by** an independent test of the cluster: 41.7 s of holds under a weekly budget of 30 s (S6).

**Cause.** The replacement process refuses the running round with an empty observation, and the ledger charged that report.

**Fix.** If the loop has had another process since the hold's planned start, the hold is charged from that start until the
report's end. The node decides this, so it also holds for earlier agents. An empty observation costs one more read.

**Test.** `test_hold_that_a_restart_interrupts_is_charged` in `tests/coordinator/test_sweep_hold_limits.py`.
