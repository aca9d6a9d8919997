# "Retest N pairs" retested other pairs than it showed

**Found by** an independent test of the web map. The list changed while the dialog was open, and 34 of the 38 retested pairs
were others, which were held and lost their evidence.

**Cause.** The dialog loaded the first N undecided pairs twice, for its estimate and on submit, each time from the newest map.

**Fix.** The scope continues the snapshot that the page displays, and a dialog submits the scope that it priced. If that
snapshot has expired, the dialog shows the error and starts nothing.

**Test.** `test_retest_measures_the_pairs_that_the_page_shows` in `tests/web/test_stale_pages.py`.
