# Limits said "No limit is known" above that coupling's limit

**Found by** an independent test of the web map in Chromium.

**Cause.** The banner counted incompletely diagnosed couplings with the undiagnosed ones.

**Fix.** They have their own notice, which says that the limits may be too wide.

**Test.** `test_incomplete_limit_is_not_called_unknown` in `tests/diagnosis/test_web_statements.py`.
