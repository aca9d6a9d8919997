# Under a loop filter, "Diagnose harmful couplings" diagnosed the whole fleet

**Found by** an independent test of the web map in Chromium.

**Cause.** The request ignored the filter.

**Fix.** It names the harmful pairs from and to that loop. A sender among them is still diagnosed for all of its harmful couplings,
which its limit needs.

**Test.** `test_filtered_page_diagnoses_only_the_couplings_of_its_loop` in `tests/diagnosis/test_web_statements.py`.
