# The clearance of an unrelated channel withdrew the range of a removed one

- **Found by:** an independent test of the fixes for fleet changes, on a real cluster.
- **Symptom:** A diagnosed receiver gained an unrelated channel, and later lost the harmed one. After a sweep, the agent's range went from
  [-1, 0.28] to [-1, 1], while the coupling was `unconfirmed`.
- **Cause:** Every channel that the diagnosed verdict did not mention counted as a possible new name of the removed one.
- **Fix:** The fleet record keeps, for a removed channel, the channels that the same change added. Only these, and their own successors,
  stand for it. If there are several, a clearance must bound each one that it measures.
- **Cost:** A rename in two fleet changes, or one that 7e6012e activated, counts as a removal, so the range stays until the old id is
  restored for a retest. An unrelated channel that is added in the change that removes the harmed one cannot be told from a rename.
- **Test:** `test_only_a_replacement_of_the_harmed_channel_ends_its_range` in `tests/fleet/test_unmeasurable_harms.py`.
