# A removed probe dropped the limit of a harm that only the diagnosis had found

- **Found by:** an independent test of the fixes for fleet changes, on a real cluster.
- **Symptom:** A band of harm that ends before `low` set the low limit at -0.24. After the low probe was removed, a sweep and a diagnosis
  gave -1, current and complete, with a harm of 7 tolerances inside the range.
- **Cause:** The sides to retain came from the verdict's effects alone. A verdict has no band, no slow part and no harm below `min_effect`.
- **Fix:** A new diagnosis first adds to the previous verdicts an effect for each side on which a channel set the limit, or its curve exceeded
  the tolerance, if the fleet cannot measure that again. The rule for a verdict's own harms then retains them.
- **Cost:** Such a limit widens only after its push and its channel are restored.
- **Test:** `test_limit_of_a_harm_that_the_verdict_lacks_stays_until_its_side_is_pushed_again` in `tests/fleet/test_unmeasurable_harms.py`.
