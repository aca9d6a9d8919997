# The evidence of a slow channel seemed to contradict its size

**Found by** an independent test of the web map in Chromium.

**Cause.** The edges and the size are separate estimates, which the page did not say. The plot joined readings across a gap.

**Fix.** The caption explains both, and the line ends at a gap of over 2.5 usual intervals.

**Test.** `test_evidence_has_no_line_across_a_gap_and_explains_its_edges` in `tests/web/test_statements.py`.
