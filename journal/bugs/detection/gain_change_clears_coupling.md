# Couplings were cleared after a sensor's gain fell 1,000 times in mid-sweep

**Found by** an independent test of verdicts on a real cluster. Effects of 6 noise units were cleared with bounds of up to 700.

**Cause.** The noise unit pooled all holds, so the old readings set `min_effect` and the new ones cleared the tests.

**Fix.** `has_gain_changed` looks for a change of 20 times in both the raw changes and the level. The channel then forgets its
readings and its model, at most twice in a sweep, and measures its tests again. A rise counts only after a whole hold, because a
push can cause one too. Without the level, a spread that outlasts its push passed for a change, and the restart discarded the calm
readings that reveal it. The calmest readings also bound the noise unit, which covers a channel around 0. A smaller change of the
gain is not detected.

**Test.** `test_change_of_the_gain_in_a_sweep_clears_no_coupling` in `tests/detection/test_plant_changes.py`.
