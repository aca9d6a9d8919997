# A reversed goal left limits current and the alert silent

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** About 80% of the trials harmed the receiver, but its limit was current, the harm was 0%, `--incremental` found
  nothing to do, and no alert fired.
- **Cause:** A goal invalidates no verdict, and a diagnosis was compared only with the change times of verdicts.
- **Fix:** A fleet version records the last change of each loop's goals, and a diagnosis the version that it followed.
  `coordinator/diagnosis/validity.py` has the rules for limits, removed harms and drift. The harm of ordinary trials follows the
  current goal.
- **Cost:** Two appended fields. The alert tracker mirrors the summaries. A goal that was changed under 7e6012e is not recorded.
- **Rejected:** Comparing the goals themselves: the summaries of 7e6012e have no channels, so each list of limits would read every
  whole result.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_reversed_goal_outdates_the_limit_and_restores_the_alert`.
