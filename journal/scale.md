# A sweep of 40,000 loops

## Problem

One planner and one etcd cluster have to map 2.4 million pairs on 5 nodes of 8 cores. [docs/scale.md](../docs/scale.md)
has the hardware and the results. Each figure below is from one run, not from alternating repeats: a run takes 11
machines, and their processors differ by up to a factor of 2.

## Rooflines

A full round has 40,000 holds and about 8,500 experiments. At speed 40 its holds and rest take 66 s.

| stage | work per round | roofline | measured |
| --- | --- | --- | --- |
| Messages | 250,000 request/reply pairs, and 16,000 pings a second | 0.8 cores at 25,000 pairs/s a core | 6.4 cores in the workers, with TLS, readers and store requests |
| etcd transactions | 4.7 per lease, 1 per 16 saves, heartbeats: 46,000 | 8 s at 5,500/s | 55,000; 7.7 cores in 5 members, of which about 5 remain without a round |
| etcd bytes | 8 KB per observation: 320 MB | 3 s at an assumed 100 MB/s | 590 MB of log per member; a database of 1.4 GB |
| Detection | 5.6 ms per observation: 225 core-seconds | 6 s on 40 cores | 27 to 35 s in 20 processes |
| Planning | 11 s on one core | serial | about 15 s, then 6 s for delivery |

A round takes 93 s, because detection, planning and delivery exceed the 22 s of rest. In real time they use 50 s of a
900 s rest. One planner and one etcd cluster suffice, so the design stayed.

## Bottlenecks, in the order found

| symptom | cause | change | result |
| --- | --- | --- | --- |
| No pair was open 70 s after the start | The leader wrote all 40,000 receiver states | All workers share the opening | 20 s |
| A round's observations took 85 s | 4 or 5 etcd requests each; detector in a thread; the leader reread all reports every 5 s | Batches of 16, a child process, one watch, a faster detector | 42 s, later 30 s |
| Planning took 45 s | Unbounded search effort | Bounded effort | 15 s |
| 2.5% voids by round 18, after 0.3% by round 5 | In confirmation rounds, holds end throughout the round. Their analyses saturated the nodes while 300 leases a second were due, and etcd stalled for up to 5 s | One batch per 1.5 s and worker until the round ends, then spread over a quarter of the rest | 0.07% after 27 rounds, on other machines and with 4 workers instead of 5. Such a round takes about 10 s longer |
| etcd stalled 0.4 s at the start of rounds | Deleting 90,000 keys of the previous round | Deleted during planning | Not measured alone |
| Agents were served 29 s after a node failed | Abandoned handshakes ([agent-runtime.md](agent-runtime.md)) | Hedged handshakes | 6.0 s, with 8,200 agents instead of 12,500 |

We expected lease traffic to be the limit, and planned for speed 60. Leases peaked at 380 a second. Speed 60 failed in the
simulated tuners instead ([live-plant.md](live-plant.md)).

## What was not solved

**The latency targets.** A linearizable read takes three round trips of about 4 ms, and waits for etcd's Raft loop, which
also runs 2 to 3.5 ms fsyncs. With 850 reads a second, a bare etcd `get` had a median of 14 to 28 ms and a p99 of 41 to 64
ms. That leaves nothing of a 50 ms budget. Reads under time-based leases would avoid the round trips, but P4 would then
depend on clocks. Not tried: a separate etcd cluster for leases, and etcd on its own machines.

**Handshake cost.** These machines' OpenSSL configuration prefers P-384: 3.9 ms per handshake at the server, against
0.7 ms with P-256 or X25519. That is about half the cost of a reconnection. The product keeps following the system's policy.
With 4 workers a node and no round in progress, agents were without a session for up to 5.8 s after one kill and 8.8 s after a
second. Hedging after 6 to 12 s instead of 3 to 6 s gave 7.3 and 10.6 s on other machines, so the delay stayed.

**The tail.** After round 30, 99% of the pairs were decided, and the open count then fell by only a fifth per round.
The slowest of 6,000 resources sets the sweep's duration.
