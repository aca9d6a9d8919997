# A stop of a renamed resource had two scopes

**Found by** an independent test of the web map in Chromium.

**Cause.** Such a stop binds the whole fleet. The card knew that, but the banner and the release dialog used the stop's own list.

**Fix.** All three use `describeStopScope` with the unknown resources.

**Test.** `test_stop_of_a_renamed_resource_has_one_scope` in `tests/web/test_statements.py`.
