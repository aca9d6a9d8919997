# One nearly full disk kept every other crashed node from returning

**Found by** an independent test with five nodes. A learner could not save the leader's snapshot, etcd kept running, and the others waited for that rejoin.

**Cause.** `min_free_bytes` ignores the size of the database, and a transfer has no deadline.

**Fix.** A node announces a rejoin only with space for etcd's log and the database. It first frees interrupted copies and its restart reserve, and otherwise logs the cause.
It ends a transfer that stops fitting.

**Tests.** `tests/cluster/test_copy_space.py`.
