# One node with an outdated directory ended the workers of a current node

**Found by** an independent test of the fix of [removed_majority_keeps_serving](removed_majority_keeps_serving.md), which caused it. A machine was reinstalled with an empty disk and its directory from before a change of hosts.
At the next loss of the quorum, the newest host ended its workers, refused emergency stops, and stayed so after the quorum had returned.

**Cause.** A peer without an epoch counted as a pending restore, and the result for an unreachable peer was never evaluated again. A local epoch of 0, as during a rejoin, also lost against any outdated one.

**Fix.** Only positive evidence ends the workers: a later epoch than a known local one, or a staged restore, which each node relays from the nodes with its own list.
The supervisor keeps the evidence instead of the result, and evaluates it twice a second.

**Cost.** Two optional fields in the nodes' reports. A removed host keeps its workers until the restoring node has started, and up to half a second longer; the new cluster has no etcd before that node starts.
A removed host with an empty disk knows no epoch, so after the restore it ends its workers only once it sees the new cluster's quorum.

**Tests.** `test_outdated_directory_of_a_peer_ends_no_worker` and `test_last_report_of_an_unreachable_peer_is_evaluated_again` in `tests/cluster/test_removed_hosts.py`.
