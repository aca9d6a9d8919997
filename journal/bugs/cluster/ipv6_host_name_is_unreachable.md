# Host names with only IPv6 addresses formed no cluster

**Found** by an independent test of the cluster on real processes. Every connection was refused.

**Cause.** `listen_host` was `0.0.0.0` for every name, which only etcd takes for both families.

**Fix.** If a node's host is a name, `0.0.0.0` binds both families, also in existing configurations.

**Rejected.** Resolving the name at `init` or at the start: a machine can resolve its own name differently from its
peers.

**Test.** `tests/cluster/test_host_names.py`.
