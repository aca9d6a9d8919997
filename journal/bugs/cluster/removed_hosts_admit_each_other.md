# Two removed hosts confirmed each other's outdated list of hosts

**Found by** an independent test of the [fix for a removed host](removed_host_breaks_quorum.md). One joined and added the other as a
voter. After a crash within the next 10 s, the quorum did not return.

**Cause.** Any voter with the same list allowed a rejoin, and a removed host with a shutdown record votes for some seconds without a quorum.

**Fix.** The list of the node whose member has the quorum decides. Without its report, any voter with another list prevents the rejoin.

**Limit.** A removed host that runs 0.3.0 has no such check, so [the nodes tell it to wait](old_removed_host_adds_voters.md).

**Test.** `test_removed_voter_does_not_confirm_the_hosts_of_another` in `tests/cluster/test_removed_hosts.py`.
