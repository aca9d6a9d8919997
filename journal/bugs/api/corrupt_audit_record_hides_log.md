# One corrupt audit record hid the whole log

**Found by** an independent test of damaged records on real processes. Each page of `/v1/audit` with that record gave 500.

**Cause.** The list had no fallback. The lookup of old credential ids in the log failed likewise.

**Fix.** The record is listed with the action `unreadable` and the time from its key. Skipping it would hide that an action is missing.

**Test.** `tests/api/test_corrupt_archives.py`.
