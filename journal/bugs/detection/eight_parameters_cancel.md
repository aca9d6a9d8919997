# With 8 or more parameters, four effects cancelled under every default probe

**Found by** an independent test of verdicts on a real cluster. Gains of +20, -20, -20 and +20 were cleared in 2 of 2 pairs.

**Cause.** One subset per binary digit separates two parameters, but not four.

**Fix.** Further probes are appended: each of 8 to 10 parameters alone, or 8 subsets from a hash of the names. Each subset shows
half of a parameter's effect with a probability of at least 1/2. Pushing all of 64 parameters alone was rejected, because the
normal equations grow with the square of the probe count, to 11 MB per sender and hold.

**Cost.** Such a loop has 24 to 30 probes instead of 8 to 14. Its stored probe indexes keep their meaning.

**Test.** `test_four_effects_that_cancel_under_every_binary_subset_are_found` in `tests/detection/test_irregular_responses.py`.
