# A diagnosis that refuted the saved range was discarded

**Found by** an independent test of changing fleets, on real processes. It violated a guardrail inside that range, which stayed current and complete. The command exited with 0.

**Cause.** An incomplete result never replaced a current one.

**Fix.** It does if it has a lower amplitude, or a point that is clearly above 1.25 tolerances inside the saved range. It stays within that range. If the earlier result stays, `vantra diagnose SENDER --wait` exits with 1.

**Test.** `test_diagnosis_that_violates_a_guardrail_replaces_a_wider_range` and the test after it, in `tests/fleet/test_understated_curves.py`.
