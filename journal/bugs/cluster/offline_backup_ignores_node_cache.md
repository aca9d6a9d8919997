# `vantra backup --offline` did not find the node's etcd

**Found** by an independent test of the operator's tools on real processes. The user's cache was read-only, so etcd was
in the data directory.

**Cause.** Only `vantra node` looked there.

**Fix.** `locate_etcd` considers both caches, and prefers an existing executable.

**Test.** `tests/cluster/test_interrupted_commands.py`.
