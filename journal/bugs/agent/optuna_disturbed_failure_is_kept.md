# A disturbed attempt that raised failed its Optuna trial

**Found by** an independent test of the connectors on real processes. A benchmark that timed out during a neighbour's push was stored as `FAIL`, or ended the study.

**Cause.** `wrap_objective` repeated an attempt only after a value or `TrialPruned`.

**Fix.** Any exception of a disturbed attempt is logged, and the attempt is repeated after half a second.

**Cost.** An objective's own error is raised only once an attempt is undisturbed.

**Tests.** `tests/agent/test_optuna.py::test_only_an_undisturbed_attempt_fails_its_trial`.
