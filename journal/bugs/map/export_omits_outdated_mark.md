# Exports and lists of pairs did not mark outdated verdicts

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** After a sender's range was widened, only `/v1/pair` and the couplings had `is_outdated`.
- **Cause:** Rows were built from the verdict alone.
- **Fix:** `FleetRecord.is_verdict_outdated` is the one rule, also for `/v1/verdicts`, the export's child processes and the lists
  of pairs. It is the last CSV column.
- **Also fixed:** a CSV stream that was cut after a row with a `revised_at` was valid, because its last cell had no quotes.
- **Cost:** A page of pairs reads the verdicts of those whose loops have ever changed.
- **Test:** `tests/fleet/test_changed_map.py`, `test_every_list_of_verdicts_marks_the_outdated_ones`.
