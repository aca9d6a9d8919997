# "Diagnose pair" silently replaced a tolerance

**Found by** an independent test of the web map in Chromium.

**Cause.** Only an incremental diagnosis keeps earlier tolerances, and the dialog did not say so.

**Fix.** The dialog names the tolerances that it resets. Sending them again was rejected, because a channel's unit may have
changed since.

**Test.** `test_dialog_says_that_it_resets_the_tolerances` in `tests/diagnosis/test_web_statements.py`.
