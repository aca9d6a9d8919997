# An update with a matching `expected_version` discarded a saved change

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A tighter guardrail was saved and pending. A label change, reviewed with a dry run, replaced it, and neither
  operator was told.
- **Cause:** `expected_version`, the difference and the command's check for risks all referred to the fleet in force.
- **Fix:** All three refer to the newest saved version. Undoing a pending guardrail is in the reviewed difference and needs a
  confirmation, and the version in force gives 409.
- **Rejected:** Merging the two updates: a fleet file is a whole state, so a merge could not express a rollback.
- **Test:** `tests/api/test_pending_fleet.py`, `test_pending_change_is_reviewed_before_it_is_undone`.
