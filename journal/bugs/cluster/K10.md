# A second failure while a restarted node is a learner loses the quorum

Status: open. The learners that took 7 s are fixed, which shortens the exposure to about a second plus the copy.

**Found** in the [failover runs](../../failover.md#separate-machines).

**The slow learners.** etcd serves clients once it has applied its own first proposal. If the leader commits that entry before it takes the learner's
snapshot, the learner never applies it, and waits 6.4 s for the proposal's timeout. Its log shows the snapshot applied after 0.2 s, and "failed to publish
local member" 6.3 s later. That needs a compacted Raft log, so 10,000 entries, which the tests' young clusters never had.

**Fix.** The supervisor restarts a learner once if it has applied a snapshot and answers nothing for 0.5 s. With etcd 3.4.23 and 10,800 entries, 9 of 18 rejoins
without that took 6.5 s, and each of 23 with it took at most 1.2 s. A large database may be loaded twice.

**Why the rest stays.** After a crash a disk cannot prove that it is current. Let A and B acknowledge a write, A restart on a rolled-back disk, and B fail.
A and the lagging C then see what they would see if A's disk were current and the write had never happened. Any rule that gives them a quorum in the second case loses the
write in the first ([member recovery](../../member-recovery.md)). So with three nodes, the quorum waits for B, or for [`--assume-lost`](ops_assume_lost_learner.md).

**Tests.** `tests/cluster/test_stalled_learner.py`. `test_quorum_survives_a_failure_during_another_rejoin` is expected to fail.
