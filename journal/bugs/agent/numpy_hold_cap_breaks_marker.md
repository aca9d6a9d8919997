# A numpy scalar as `max_hold_seconds` made every marker unsaveable

**Found by** an independent test of the agent on real processes. The loop was held, and each push was void as `late_push`.

**Cause.** The value reached the marker's deadline unconverted. `max_apply_seconds`, `limits` and `reports_trials` had the same defect, and `steps` refused numpy integers.

**Fix.** The constructor converts them all.

**Cost.** None.

**Tests.** `tests/agent/test_callback_errors.py::test_numpy_arguments_are_converted`.
