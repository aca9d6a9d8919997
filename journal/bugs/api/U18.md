# A pair's page overstated its longest push and denied its measurement

**Found by** an independent test of the web map in Chromium.

**Cause.** 150 s was rounded to "3 min", and the reason `sweep_cancelled` said that the pair was not measured, also above an earlier
verdict.

**Fix.** Pushes under 10 minutes are shown in seconds and longer ones rounded down. The reason speaks of a new verdict.

**Test.** `test_pair_page_does_not_overstate_a_push_or_deny_its_verdict` in `tests/web/test_statements.py`.
