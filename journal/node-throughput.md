# A node's throughput

## Problem

Five nodes of 8 cores saved [95 to 125 analyses a second](full-size-partitions.md), against a target of 400. The detector had a quarter of the cores,
while a fifth was idle. Workers and etcd together cost more than the detector.

## Where the time goes

We counted every request to etcd and to peers, and profiled a worker and a member. The runs had 1,000 loops (seed 4301) at speed 30, with the size threshold of a
large fleet lowered to 200. Three nodes of one worker shared three AMD EPYC cores with the load, on a busy machine with etcd 3.4.23. Each column is one run.

| for each analysis of the first round | a0281605 | fe657a03 |
| --- | --- | --- |
| Requests to etcd for the sole writer, the state, the fleet's head and the save | 0.74 + 0.49 + 0.33 + 0.29 = 1.85 | 0.11 + 0.10 + 0 + 0.20 = 0.41 |
| Requests to peers; their bytes | 1.0; 43 KB | 0.49; 21 KB |
| Written by the workers, mostly to the item stores | 182 KB | 88 KB |
| Values saved in etcd | 6 KB | 6 KB |
| CPU time of the detector, without its start | 75 ms | 74 ms |
| CPU time of the workers; of etcd, above their idle load | 4.5; 5.9 ms | Within the noise of the idle load |

So an analysis itself costs the workers and etcd about 10 ms. We had expected its bytes to matter, but **etcd's cost is per request**:

| request | CPU time of three members, ms | of the worker, ms |
| --- | --- | --- |
| A small write | 4.5 | |
| A read through the log | 2.1 | |
| A read by ReadIndex | 1.5 | |
| One reader's query, which caused 0.76 reads of etcd | 3.4 | 2.3 |

The first three rows are from 200 writes and 350 reads a second, in three alternating runs of 6 s. A fifth of a member's profile is system calls, and an eighth Go's scheduler.
The 100 readers of the load benchmark therefore cost about as much as 400 analyses a second do outside the detector.

## Decisions

**An analysis carries its own inputs.** Each analysis process had a copy of every round and its loops, so memory allowed one for each worker. Each round also cost
CPU time in every worker and child, which grows with the cluster. A job now has the receiver's neighbourhood: 61 loops are 29 KB, or 2.4 KB compressed, and take 0.6 ms to
select, encode and decode. A worker has two such processes, and the node that runs the detector needs no round and no fleet.

The worker that received the observation now reads and saves the state itself, because it has the round's guards and both fleet versions.
A neighbourhood had a scaled `max_held_fraction`, which could change the reason for an undecided pair. It now keeps the fraction, and counts the loops that it omits.

**A round waits for its queued observations.** Its owner finished an overdue round once no report had arrived for 5 to 10 s. In one of our runs the analysis processes
stalled for that long, and 956 of 1,000 observations were discarded. A queue of other partitions' analyses has the same effect, so an overload lost the holds
as well as time. Workers now write a key every 2 s for each round that they have queued. Serving rounds in turn would not have been enough, because a job also waits on the node that runs it.

**The detector has a niceness of 10, not `SCHED_IDLE`.** With two processes for each worker, every idle-class process starved in three of four runs on those saturated cores. Each was then replaced, for 3.5 s
of CPU time. Three busy loops beside three members on three cores gave these latencies of a write, in two runs:

| the busy loops | p50, ms | p90 | p99 |
| --- | --- | --- | --- |
| None | 4.7, 4.4 | 6.7, 6.0 | 35, 10 |
| `SCHED_IDLE` | 4.6, 3.4 | 6.7, 5.1 | 11, 8 |
| **Niceness 10** | 4.7, 4.4 | 8.9, 7.9 | 17, 12 |

That is Linux 7.3, and other schedulers were not measured. We first tried a longer starvation interval, and exempted a process that was starting. All were still replaced.

**Items are compressed.** A channel model of 24 to 38 KB shrinks to a fifth, and a hold's readings to 60%, for 0.24 ms. SQLite pages of 16 or 32 KB halved the system calls,
but took 45% to 80% more CPU time and wrote more, so they stay at 4 KB.

**Requests are merged where nobody waits.** In a large fleet, observations, trial logs and the starts of analyses wait for up to 0.25 s to share a request. Saves do so only behind a backlog, and readers'
requests are then 60 ms apart instead of 15. The fleet's head is read with the receiver's state.

**etcd's leadership follows the faster disk.** The leader's node compares the members' mean log flushes. The repair of damaged members relies on an intact leader, so the successor must have the same data hash.
With 20 ms added to each flush of the leader, it moved after 90 s, and a follower's median write fell from 33 to 5 ms. Two writes in flight failed after 0.3 s. A slow processor alone does not move it.

## On separate machines

One run of 4b0a7e58 had 40,000 loops (seed 80041) at speed 40 and 100 readers, on five virtual machines of 8 cores. It still used `SCHED_IDLE`, and readers' requests 15 ms apart.
One node had half of its cores for the last 80 s. The run saved **226 analyses a second, and 280 in its best minute**, with over 10,000 waiting. In that minute:

| | detector | workers | etcd | idle |
| --- | --- | --- | --- | --- |
| A node's cores | 2.3 to 4.2 | 1.3 to 1.7 | 0.6 to 1.1 | 0.4 to 1.0 |
| CPU time of all nodes for each analysis, ms | 62 | 26 | 15 | |

- The nodes ran the detector 29 to 79 times a second. The slowest lost 2.5 cores to other guests, and its work went to the others.
- With the same cores for the detector, 400 a second need it to take 43 ms there.
- etcd committed 860 entries a second, and about 800 before any lease or analysis, so most are the readers'. The disks wrote 0.44 MB for each analysis.
- Rounds voided 0% to 20% of their experiments, mostly for late grants. Those coincided with that slow node, and with compactions, which held a slow disk's member for up to three quarters
  of the time. Each step of 250 keys flushes the database. With steps of 1,000, a local compaction of 200,000 keys took 3.7 s instead of 13 and half the flush time,
  but the slowest write took 92 and 165 ms instead of 46 and 50. So the steps stay.

## Not built

- **ReadIndex on fixed versions of etcd.** It saves a quarter of a read's CPU time, or 0.06 cores of a member at 350 reads a second, and lowers the median from 8 to 4 ms.
  A node installs Debian's 3.4.23, and conda-forge has 3.4.16, so no default installation would gain. It would also be [safe only while no member returns with an older binary](etcd-stale-reads.md#readindex-on-fixed-versions-reconsidered).
- **Cheaper keepalives.** They are a fifth of a worker's profile at 333 agents, and two thirds of that is the write itself. Their interval is part of the agents' protocol.
- **Merged grants.** A token is the revision of its grant, so each grant remains one transaction.
