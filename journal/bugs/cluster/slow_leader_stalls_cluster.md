# One node with a slow link stopped the whole cluster

**Found** by an independent test of the cluster on real processes. With 0.45 s of delay each way on the Raft leader's
link, both healthy nodes answered 503 for the whole fault.

**Cause.** Heartbeats still arrived, so there was no election, and a follower's probe took longer than its timeout.

**Fix.** The leader's supervisor measures TCP handshakes to its peers. If a commit's round trip exceeds 0.35 s and the
others can form a quorum, it pauses etcd for 2 s, so that they elect another leader.

**Cost.** If every link is that slow, elections repeat with a doubling backoff. A link that loses packets without
delaying them was [detected only later](lossy_leader_stalls_cluster.md).

**Rejected.** Timing a request would mistake an overloaded machine for a slow link. etcd's own transfer of the
leadership expires after one election timeout, and was not tried.

**Test.** `tests/cluster/test_slow_leader.py`.
