# A harm that was weaker during the diagnosis gave a complete limit

**Found by** an independent test of limits. Every sweep measured +60 and the diagnosis +36, as it would off-peak. The range allowed
6.6 tolerances, and stayed current and complete.

**Cause.** A diagnosis accepted curves that reached half of its verdict's harm. Later verdicts were compared only with that verdict.

**Fix.** `curve_bounds.py` compares a verdict's harms with the curves at the same push. If they exceed them by a quarter, by `min_effect`
and beyond their errors, a new result is `inconclusive` for that receiver, so an earlier limit stays. A later verdict outdates the result,
and its removed harm returns. The readings cannot say which of the two states the plant will be in.

**Cost.** A diagnosis's summary in the store has its fitted curves.

**Test.** `test_harm_that_is_weaker_during_the_diagnosis_gives_no_complete_limit` in `tests/fleet/test_understated_curves.py`.
