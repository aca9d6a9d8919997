# The retest dialog, the reason filter and the map selector left things unsaid

**Found by** an independent test of the web map in Chromium.

**Cause.** The dialog did not mention the discarded evidence, the filter did not reach the suspects, and the selector read `state`
but not `outcome`.

**Fix.** Each does now. With a reason, the page loads all suspects of its selection and filters them itself.

**Test.** `test_reason_filter_applies_to_suspects_and_unfinished_sweeps_are_marked` in `tests/web/test_statements.py`.
