# A removed host that booted once left voters that ended the quorum

**Found by** an independent test of the manual's change from five hosts to three. etcd then had five voters, and after one crash the quorum
did not return, although all three nodes ran.

**Cause.** A removed host's certificate stays valid. It rejoined, and added every node of its outdated list as a voter.

**Fix.** Supervisors report their configured hosts. A node does not rejoin voters that all have other hosts. A host of 0.3.0 lacks that
check, so every 10 s a node also removes the members that a majority of the nodes does not have. etcd's own list could not decide it,
because a node is rightly absent from it during a rejoin.

**Test.** `test_member_that_a_removed_host_has_added_is_removed` in `tests/cluster/test_removed_hosts.py`.
