# Partitioned loops did not count toward `max_held_fraction`

**Found by** an independent test of the cluster under partitions. The held loops were cut off, the operator paused and
resumed the sweep, and 8 of 8 loops held at once under a fraction of 0.5 (S6).

**Cause.** A loop that misses a cancellation holds until its planned end. The ledger knew that, but the planner only left
the loop out, and gave the whole limit to the others.

**Fix.** Under a fraction below 1, the next round starts after the last hold that may still run. That can delay a round by
one hold after a cancellation with a disconnected loop. A lower limit for part of a round was not built.

**Test.** `test_partitioned_loops_count_toward_the_held_fraction` in `tests/coordinator/test_sweep_hold_limits.py`.
