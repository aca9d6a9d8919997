# An automatic retest cleared values that were never pushed

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A sender's range was tripled during the retest that a returning guardrail loop had started. Its pairs ended as
  current and `uncoupled`, from tests of the old range.
- **Cause:** Only changed pairs within the retest's scope were restarted, but a returning loop also opens pairs outside it.
- **Fix:** `restart_pairs` discards the evidence, estimates and reached bounds of every changed pair. It opens those in the scope
  and those that the sweep is measuring or has decided. That also covers a pair that is resumed later, and replaces the separate
  expiry of unfinished pairs.
- **Test:** `tests/fleet/test_changed_evidence.py`, `test_automatic_retest_measures_a_widened_range_afresh`.
