# With long trials, a sweep waited up to 83 hours for a vetoing loop

**Found by** an independent test of sweeps, with trials of 250 s. The documented wait is 24 hours (S11).

**Cause.** A wait does not count toward the timeout while a loop may still be in a hold. After each refused round that
was true for about one trial, but the wait that began then lasted 40 trials, and none of it counted.

**Fix.** That wait ends with the hold, and no wait outlasts the timeout. The retried rounds still do not count, so that
a sweep under constant faults keeps its attempts.

**Test.** `test_wait_for_a_vetoing_loop_does_not_grow_with_the_trial_length` in `tests/coordinator/test_sweep_vetoes.py`.
