# A disturbed attempt that was pruned at once was repeated in a tight loop

**Found by** an independent test of the Optuna integration: thousands of attempts, each with a write, within a settling time of 3 s.

**Cause.** The pause after a failed attempt was skipped for `TrialPruned`.

**Fix.** Only the warning is skipped.

**Test.** `test_disturbed_attempt_that_is_pruned_is_repeated_after_a_pause` in `tests/agent/test_optuna_enumeration.py`.
