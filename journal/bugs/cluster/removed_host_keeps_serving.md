# A removed host's workers ran under the name of its successor

**Found by** a reading of the node's start, and reproduced on real processes. The host joined no quorum, but its workers used the other
members, with the same heartbeat and presence keys as the node of that name.

**Fix.** A node ends its workers once it finds that it was removed or has a duplicate, and starts them again if it becomes a voter.

**Limit.** Workers start without a quorum, so they can run for the seconds that this check takes. A node with an external etcd has no check.

**Test.** `test_replaced_host_runs_no_worker` in `tests/cluster/test_removed_hosts.py`.
