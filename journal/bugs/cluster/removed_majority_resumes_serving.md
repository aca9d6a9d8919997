# Two removed hosts served again while the remaining host rejoined

**Found by** an independent test of the fix of [removed_majority_keeps_serving](removed_majority_keeps_serving.md). The remaining host crashed during a rejoin, and the removed hosts granted leases from their old data.

**Cause.** A rejoining node reports no epoch, and that report replaced the one that had decided.

**Fix.** A supervisor keeps the highest epoch that a peer has reported with its current list of hosts. A node without an epoch relays that of the nodes with its own list, for removed hosts that start during its rejoin.

**Tests.** `test_report_without_an_epoch_keeps_a_removed_host_outdated` and `test_node_without_an_epoch_relays_the_state_of_its_own_cluster` in `tests/cluster/test_removed_hosts.py`.
