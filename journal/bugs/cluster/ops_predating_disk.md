# One disk from before a restore overwrote two intact disks

**Found** by an independent test of backup, restore and recovery on real processes. After a restore and a power loss,
one node returned with its earlier data directory. All nodes became ready with the earlier map.

**Cause.** A restore bootstrapped etcd with the same token, so the cluster id and the member ids repeated while terms
restarted. The start rule ranked logs of both histories by term and index.

**Fix.** A disk has a `History`: etcd's cluster id from the WAL, and the token epoch from the database file. Both are in
the disks of every release. If histories conflict, the one on a majority counts, unless another is later; then the nodes
refuse to start. A copy of another history is renamed to `retained-*`, never deleted. Each bootstrap also gets a random
token, so etcd itself refuses such a member.

**Cost.** A clean restart, and a start without a quorum, read the database file once more. A rejoin reads the replaced
copy after the promotion. `NodeReport` has new optional fields. A node of 0.3.0 reports no history, so its disk is
ranked as before until it is upgraded.

**Rejected.** A label file that the supervisor writes. An unlabelled disk could be of either history, and ignoring it
loses writes during a rolling upgrade. Comparing log entries fails once the logs no longer overlap.

**Test.** `tests/cluster/test_histories.py`, also with repeated ids, and the model in
`tests/cluster/test_recovery_model.py`.
