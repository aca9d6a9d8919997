# An agent's range was withdrawn although the coupling was not resolved

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A new guardrail made the retest end as `uncoupled_at_reduced_amplitude`. The agent's range went back to the full
  one.
- **Cause:** Any pair that was not `coupled` counted as resolved, for the range, the drift and the removed harms.
- **Fix:** `list_protected_verdicts` requires a current clearance that `is_resolved` accepts.
- **Cost:** Each repetition of a range reads the clearances of the diagnosed pairs that are not coupled.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_clearance_at_a_reduced_amplitude_keeps_the_range`.
