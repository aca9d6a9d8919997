# The tail of a push's own violation counted as an outside cause

**Found by** an independent test of changing fleets, on real processes. The push reached the guarded channel after 6 trials, which declared `max_lag_seconds` and no `lag_seconds`. The next sweep repeated the violation at full amplitude.

**Cause.** The time in which a push can still act followed only `lag_seconds`.

**Fix.** The check for an outside cause uses the larger of the two. The attribution of a violation and the planner's margins do not, because a generous bound would halve innocent senders and lengthen holds.

**Cost.** Under a long bound, an innocent sender's reduction ends through its verdict instead.

**Test.** `test_violation_within_the_declared_lag_bound_has_no_outside_cause` in `tests/coordinator/test_amplitudes.py`.
