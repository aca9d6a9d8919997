# A range stayed complete although a clearance was outdated

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** An uncoupled neighbour got a new channel, which the sender harmed within its range. The range stayed complete and
  current.
- **Cause:** Completeness was read from the pairs' status codes, which have no time.
- **Fix:** `load_incomplete_receivers` reads the verdict of each pair that may have changed since the last full sweep began. One
  that is outdated, provisional, or of a lower amplitude than the diagnosis is `undecided`.
- **Cost:** A list of limits reads those receivers' verdicts.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_limit_is_incomplete_while_a_clearance_is_outdated`.
