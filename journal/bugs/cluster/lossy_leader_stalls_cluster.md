# An etcd leader with a lossy link was not replaced

**Found by** the independent test that found [the slow leader](slow_leader_stalls_cluster.md). With 30% loss on the leader's link, the two healthy
nodes answered no read for 6 to 13 s at a time.

**Cause.** Enough heartbeats arrived to prevent an election, and the kernel's round trip excludes retransmissions.

**Fix.** Each check starts 2 TCP handshakes to each peer, and after a loss 40. It reads their states from the kernel after 0.35 s, so a busy process
changes nothing. If over 15% fail on the links that a commit needs, and the others can form a quorum, the leader is paused as for a slow link.
The same test then had one gap, of 2.6 s.

**Cost.** The leader opens 2 connections to each peer every 0.85 s, and a slow link is detected about 1 s later. If every link is lossy, [the leader stays](uniform_loss_repeats_elections.md).

**Test.** `test_only_a_lossy_leader_that_can_be_replaced_is_paused` in `tests/cluster/test_slow_leader.py`.
