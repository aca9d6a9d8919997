# A zeroed `bootstrap-token` file ended its node at each start

**Found by** an independent test of recovery on real processes.

**Cause.** The file's text became an argument of etcd, and an argument cannot contain a NUL.

**Fix.** An unprintable or unreadable token counts as missing. A member with data does not need it.

**Test.** `test_node_with_zeroed_bootstrap_token_recovers` in `tests/cluster/test_unreadable_files.py`.
