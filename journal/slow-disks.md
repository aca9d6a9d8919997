# Slow disks on all etcd members

## Problem

With flushes of 500 ms on all members, release 0.4.0 failed 111 of 121 reads, and 160 agents reconnected 3,341 times in 30 s. We delayed `fsync` and `fdatasync` of three
members of etcd 3.4.23 with strace, since a Go program ignores a preloaded library, and measured etcd alone:

| seconds, least to most | leader | followers |
| --- | --- | --- |
| A write | 1.0 to 2.7 | 1.6 to 3.7 |
| A ReadIndex read, as a probe uses | 0.6 to 3.3 | 1.1 to 5.6 |
| The longest gap between the answers to overlapping writes | 1.1 | 1.1 |

There was no election. So the store worked, but every timeout above it was shorter: 1.1 and 0.5 s for a heartbeat, 1.5 s for a probe and 2.5 s for a request. Without a quorum
a heartbeat had no timeout, so each node regained it with one answer, accepted agents, and lost it again.

## Options

| option | result |
| --- | --- |
| Longer timeouts | Every failover would be slower. |
| Timeouts that follow the measured latency | A node that is slow alone would keep its agents and delay their alarms. The first slow request still fails. |
| Overlapping heartbeats alone | The gaps are short, but the first slow answer comes up to 3 s after the last fast one, and the quorum timeout is 2.7 s. |
| A flag in the heartbeats | It travels through the slow store, and arrives after the decision. |
| **Compare with the alternatives** | A timeout expires as before if another member or node is faster, and is extended otherwise. |

- **The etcd client** extends a request while some member has answered within 4 s, and no later request was fast.
- **A worker** no longer cancels its heartbeats, and asks its peers directly for their latencies. It keeps its sessions if a majority answers and none is much faster.
  Overlapping attempts count as one heartbeat, or a burst of the leader's would remove the other nodes.
- **Guarded pushes** still need an answer within 1.1 s during the last 2.7 s. We considered allowing a latency of a quarter of a trial, but an alarm may wait for several writes of
  presence. So a fleet with guardrails plans no round until the store is responsive.
- **The supervisor** resets a member's streams only if a peer answers within 0.5 s. It had taken one lucky answer for proof that its own member lags.

## Wrong guesses

- We first ended a request once a later one had been four times as fast. The leader sometimes answers in 0.6 s, so a run of 7 minutes had 9 losses of the quorum and 335
  reconnections, although a run of one minute had none. A later answer must now take under 0.375 s, or a tenth of the time.
- The leader's node became responsive with each lucky answer, and would have granted guarded pushes while the others' alarms were late. A slow period now ends after five timely answers.
- The timely answer to an earlier heartbeat hid that the present one was late, so the peers were asked too late. Another random stream in the tests showed that.

## Result

`python -m benchmarks.overload slow-disk --fault-seconds 30` ran 160 agents and three nodes on 4 Xeon cores. The disks stay slow until a stop at the end is confirmed. The runs alternated.

| | 0.4.0 | 67360c30 |
| --- | --- | --- |
| Failed reads | 119 of 124, 150 of 153, 144 of 147 | 0 of 17, 0 of 20, 0 of 17 |
| Median read of the status, s | | 6.4, 6.2, 7.0 |
| Reconnections | 3,906, 3,966, 4,044 | 0, 0, 0 |
| Losses of the quorum | 20, 21, 20 | 0, 0, 0 |
| Response to the stop, s | 6.0, 8.0, 6.4 | 4.1, 8.5, 5.1 |
| Until every loop has confirmed it, s | 10.0, 13.5, 13.1 | 8.4, 13.7, 10.7 |

In one run of 7 minutes, all 177 reads succeeded, no agent reconnected, and 100 pulses started. The changes were not measured separately.

## Costs and limits

- A node that is cut off alone still ends its sessions after 2.7 s. If the store is silent for all nodes and no request fails, they end them after up to 8.1 s. No node could serve those agents.
- If the fastest member takes over 0.375 s, a client's watches leave a silent member after ten times that latency instead of 1.5 s. Its requests move as early as before.
- With flushes of 1 s, etcd ends the followers' writes itself after 6.4 s. An earlier commit then had 9 losses of the quorum and 256 reconnections in two minutes, and 553 of 574 reads failed.
  With the final client, about half of the followers' requests still failed. Sending all requests to etcd's leader, whose writes succeeded, is the next thing to try.
- `/readyz` and `vantra_quorum` keep their limit of 2 s, so they report the slow store.
