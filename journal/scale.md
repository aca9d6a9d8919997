# A sweep of 40,000 loops

## Problem

One planner and one etcd cluster have to map 2.4 million pairs on 5 nodes of 8 cores. [docs/scale.md](../docs/scale.md)
has the hardware and the results. Each figure below is from one run, not from alternating repeats: a run takes 11
machines, and their processors differ by up to a factor of 2.

## Rooflines

A full round has 40,000 holds and about 8,500 experiments. At speed 40 its holds and rest take 66 s. The last column
precedes the changes in [etcd-latency.md](etcd-latency.md).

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

## Two complete sweeps

Both ran at speed 40, on different machines and seeds. The planner and the detector also changed between them.

| | voids | p99 of grant / save / read, ms | export | memory | held hours per loop | plant hours |
| --- | --- | --- | --- | --- | --- | --- |
| `4735ac3`, before pacing | 1.95% | 1,000 / 500 / 261 | 36 s | 7.5 GB | 5.2 | 51.7 |
| `a41ed44`, after the [work on latency](etcd-latency.md) | 0.015% | 50 / 100 / 59 | 14 s | 7.6 GB | 4.5 | 45.7 |

## Reconnection

After a second node fails, 10,000 agents reconnect to three nodes, whose workers are then limited by CPU time.

| version | last agent served after the first kill | after the second |
| --- | --- | --- |
| 5 workers a node, during a round | 6.0 s | 10.03 s |
| 4 workers, no round | 5.8 s | 8.8 s |
| The same, hedging after 6 to 12 s instead of 3 to 6 s (rejected) | 7.3 s | 10.6 s |
| 4 workers and a planner process, no round | 5.7 s | 12.5 s |
| P-256 key exchange and delayed presence updates (chosen), during a round | 2.9 s | 5.8 s |

Only the last two rows ran on the same machines. We expected the planner process to help, and it did not. In a profile
of that run, TLS handshakes took 46% of a worker's time, and other workers' presence updates 12%.

These machines' OpenSSL configuration prefers P-384: 3.9 ms per handshake at the server, against 0.7 ms with P-256.
The certificates are P-256 already, so the API port now selects that curve. This overrides the system's preference,
and costs a client that prefers another group one round trip. From OpenSSL 3.5 on it would also disable post-quantum
key exchange, so there the system's choice stays.

## What was not solved

**Reads** miss their target by 9 ms at speed 40, and by 0.6 ms in the first rounds at speed 20.

**The tail.** After round 26, 99% of the pairs were decided, and 30 rounds followed. The last ones held about four loops
and confirmed three or four couplings each. The slowest of 6,000 resources sets the sweep's duration.
