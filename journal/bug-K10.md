# A second failure while a restarted node is a learner loses the quorum

Status: open

**Found** in the [failover runs](failover.md#separate-machines).

**Why it stays.** After a crash a disk cannot prove that it is current. If the restarted node voted at once and its disk
had been rolled back, it and a lagging node could elect a leader without an acknowledged write ([member
recovery](member-recovery.md)). So with three nodes, the quorum waits for the second failed node, or for
[`--assume-lost`](bug-ops_assume_lost_learner.md).

The learners that took 7.3 to 7.8 s are untraced. That time matches one timeout of etcd's first proposal (5 s and two
election timeouts, 6.4 s), before which it serves no client; no run has tested this.

**Test.** `test_quorum_survives_a_failure_during_another_rejoin`, expected to fail.
