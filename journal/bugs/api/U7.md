# Harms and Limits did not mention pairs without a verdict

**Found by** an independent test of the web map in Chromium.

**Cause.** Only Couplings and the pages of loops and resources loaded the coverage.

**Fix.** Both pages show the same notice.

**Test.** `test_page_warns_of_pairs_without_a_verdict` in `tests/web/test_statements.py`.
