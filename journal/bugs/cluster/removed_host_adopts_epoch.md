# A removed host could take the restored cluster's epoch for its own

**Found by** a review of the [fix for a removed majority](removed_majority_keeps_serving.md), and shown with two real etcd members.

**Cause.** The supervisor read etcd's cluster id from one member, but the epoch from whichever configured member answered first. For a removed host that can be
a remaining host. With the later epoch as its own, it would not count as outdated.

**Fix.** Both come from the same member. That costs one connection for each read of the history.

**Test.** `test_history_of_a_member_has_no_epoch_of_another_cluster` in `tests/cluster/test_removed_hosts.py`.
