# Equal loss on all links caused repeated elections

**Found by** an independent test of the [fix for a lossy leader](lossy_leader_stalls_cluster.md), which caused it. With 10% loss on
every link, 2 minutes had 9 pauses of the leader, and 5 gaps of up to 2.9 s in which no node answered.

**Cause.** The leader resigned without knowing whether a successor is better. Each screening that passed also reset its backoff.

**Fix.** The leader first asks its peers to measure their own loss to a quorum. It stays if those that answer all have over a third of
its own. The backoff is reset only 60 s after it has ended.

**Cost.** A lossy leader is replaced up to 2.5 s later. Supervisors serve one more path; a peer of 0.3.0 counts as one that does not answer.

**Tests.** `test_lossy_leader_is_paused_only_for_a_better_successor` and the next one in `tests/cluster/test_slow_leader.py`.
