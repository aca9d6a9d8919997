# The store switched to format 2 although an etcd-only node was rolled back

**Found** by an independent test of backup, restore and recovery on real processes. That node could not start again.

**Cause.** Its marker was written once and never expired.

**Fix.** The node renews the marker every second, and the leader switches only after it has seen each marker change.

**Cost.** An etcd-only node of 0.3.0 delays the switch until it is upgraded too.

**Test.** `test_format_stays_after_a_node_without_workers_was_rolled_back`.
