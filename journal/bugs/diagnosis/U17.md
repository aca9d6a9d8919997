# Limits and Harms showed an old range, a wrong status and an unexplained order

**Found by** an independent test of the web map in Chromium.

**Cause.** "Configured" was the range stored with the diagnosis, "undecided" stood for any pair without a verdict, and the caption
omitted that unmeasured trials count in the ranking.

**Fix.** An outdated limit shows the present range beside the old one, and both texts say what holds.

**Test.** `test_limits_show_the_present_range_and_harms_their_ranking` in `tests/diagnosis/test_web_statements.py`.
