# A write that a newly promoted member acknowledged was lost

**Found** by an independent test of the cluster on real processes. Links failed just after a promotion, all nodes lost
power, and the leader's disk was replaced. Acknowledged revocations were gone.

**Cause.** The promoted member had the write, but not the commit index of its promotion. It restarted as a learner,
which cannot be elected. The rules skipped it and started an empty voter, which elected the follower without the write.

**Fix.** The newest log is never skipped. If its member is a learner, the supervisor stops it, and appends its promotion
and a commit index to the WAL (`log_repair.py`). The same analysis showed that a running non-voter still answers
candidates with an older membership, so it stops, and no more than a quorum of processes ever runs.

**Cost.** Such a recovery takes one more election timeout of 5 s. The supervisor writes etcd's WAL format.

**Rejected.** `--force-new-cluster` drops the entries above the saved commit index, and leaves one voter. A new term for
the appended entries would let that log outrank a later one if its node were assumed lost.

**Test.** `test_write_of_member_that_has_not_applied_its_promotion_survives`, and
`tests/cluster/test_recovery_model.py`.
