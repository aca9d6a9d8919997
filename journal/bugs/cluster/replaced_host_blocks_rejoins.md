# A replaced host that booted once left a learner, and no node could rejoin

**Found by** an independent test of the manual's replacement of a host. etcd allows one learner, so a node that crashed later stayed out.

**Cause and fix.** Those of [the removed host](removed_host_breaks_quorum.md).

**Test.** `test_replaced_host_changes_no_member` in `tests/cluster/test_removed_hosts.py`.
