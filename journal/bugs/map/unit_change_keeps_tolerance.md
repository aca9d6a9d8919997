# A tolerance in W was reused in kW

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** After the change and a retest, `--incremental` tolerated 4,000 kW and recommended the full range.
- **Cause:** Tolerances were copied from the previous result without their unit.
- **Fix:** A result records when each tolerance was given. It applies only to channels whose unit is still the one of that time;
  the others use `min_effect`.
- **Cost:** An appended field, `tolerance_times`.
- **Rejected:** A `unit` in `Tolerance`: nodes of 7e6012e refuse unknown fields there.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_tolerance_applies_only_in_the_unit_in_which_it_was_given`.
