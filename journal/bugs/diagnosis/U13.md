# A check read "Passed" above the displayed tolerance

**Found by** an independent test of the web map in Chromium.

**Cause.** A correct limit puts the harm at the tolerance, so a check fails only beyond its error. The page did not say so.

**Fix.** The table states that rule and the tolerance.

**Test.** `test_checks_state_their_rule` in `tests/diagnosis/test_web_statements.py`.
