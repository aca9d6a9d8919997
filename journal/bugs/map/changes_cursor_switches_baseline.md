# A cursor of `/v1/changes` switched its baseline

**Found** by an independent test of the cluster on real processes. A sweep started between two pages, and two of three
changes were omitted.

**Cause.** Each page selected the default `since` again.

**Fix.** The cursor has `since`. A request with another one gets 400.

**Test.** `test_cursor_of_changes_keeps_its_baseline`.
