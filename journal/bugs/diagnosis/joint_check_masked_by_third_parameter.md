# A helpful third parameter masked the joint check of two others

- **Found by:** an independent test of verdicts and limits on a real cluster.
- **Symptom:** Two parameters harmed only together, by 15 tolerances, and kept their full ranges as complete.
- **Cause:** Every corner put all other parameters at a limit, also on a side that helps, and the check compared the sum with the
  tolerance. The sustained corner did the same for a parameter that helps on both sides, and for declared probes.
- **Fix:** A corner covers two sides only if none of its other sides helps any target by over half a tolerance. Such sides stay at
  neutral, also in a sustained corner.
- **Cost:** About two more corners for each helpful side, and one for each two of them. Nothing changes for a sender with two
  parameters.
- **Rejected:** Subtracting the helpful curve from the check: its error grows with its size, and it may saturate.
- **Test:** `tests/diagnosis/test_sustained.py`, `test_helpful_parameter_masks_no_interaction_of_two_others` and
  `test_parameter_that_helps_on_both_sides_masks_no_slow_part`.
