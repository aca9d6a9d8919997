# Leases under overload and node failures

## Problem

At 40,000 loops and speed 40, e847266 voided 36% to 65% of its experiments from the third or fourth round on, with about six
denied leases for each that expired. A trial then lasts 375 ms. Nine in ten experiments start one trial after their
predecessor on some resource, so its release and their grant have 0.56 s together. A round has 350 to 400 grants a second.

All figures are from AMD EPYC virtual machines with etcd 3.4.23. Their speed varied by a factor of 2, some lost up to 39% of their
time to other guests, and their network used about one of their own cores.

## Finding the cause

| experiment with e847266 | void |
| --- | --- |
| One machine, 4,000 loops on 2 workers (the same load per worker), three rounds | none |
| Five nodes, 40,000 loops, no fault, round 1 | 27.7%: 3,209 denied, 471 expired, 398 late grants |
| The same run, round 2 | 0.08% |
| Three nodes, 12,000 loops, the etcd leader's node paused | 38% to 70% |

So the load per worker is not the cause. In the bad round, one node had a slow disk and took 150 ms per grant, against 30 ms on the
others. One of its workers had granted 494 leases and closed 323. By round 2 that node had shed most of its agents.

**A worker sent its releases and renewals in merged batches of 16, one batch at a time.** At 150 ms that still suffices. But once one
lease has expired, the leader has changed its record, the merged transaction fails, and it was bisected, one request after
another: up to 31 round trips. The queue then grows, more leases expire in it, and every batch fails. Releases took 10 to 24 s,
although their senders were at neutral, and each kept two or three resources locked against the next several experiments. Any stall
of a second or two starts this, and it lasts until the round ends. We did not reproduce the compactions that started it in the report.

We had suspected the bursts of grants at first. No cell had more than 350.

## Changes

They were measured together, except where a row says otherwise.

| change | reason and evidence |
| --- | --- |
| Eight batches in flight; a failed one is sent as single transactions, at once | The cause above. In virtual time, 64 releases behind a member of 150 ms take two round trips. |
| The node repeats a release whose write failed, and abandons a write 0.25 s after a new Raft term | A write that the old leader lost waited 2.5 s, and the agent's retry another 1.5 s. |
| A repeated denial costs one proposal instead of two | Denials raised the proposals from 1,660 to 2,250 a second. |
| Requests go to another member while the local one is slow | With the rows above, one round still voided 3.9%, nearly all late grants: for 10 s one member spent half of its time in backend commits. |
| A database above 256 MiB is compacted when a round's last lease has closed | A compaction blocks the backend for 30% to 55% of its 20 s. It now delays saves instead of grants. |
| Sessions move only after their rounds, newest first, and return to the agent's first node | An agent used to try the node that had failed last, so a recovered node needed four moves per agent and kept 15 sessions. |
| 250 handshakes a second per worker | Each takes about 2 ms of the event loop. The rest wait in the kernel. Our first version accepted one per turn of the event loop, so a busy worker took far fewer, and agents waited up to 24 s. With 25 in a turn they waited 6.7 s, but 21% of the round was void (one run). It now takes 4. |
| An agent with nothing due tolerates 4.4 s of silence instead of 2.4 | Senders reconnect first, and half of the pongs go. We first chose 6.4 s, which broke the checked failover limit of 5 s. |
| Closed sockets are freed by reference counting; full collections run hourly, between rounds | Deferring them was not enough: one still took 0.6 s. A closed connection left 53 to 72 objects in cycles, and now none. |
| A large round's analyses wait while grants are slow | From round 9 on, holds end throughout the round, and their analyses ran at half of the full rate beside the leases. We took that for the cause of an earlier run's rounds above 2%. Its own gain was not measured. |

## A node fails

[failure-latency.md](failure-latency.md) compares both versions alternately, and [simulation-speed.md](simulation-speed.md) their analyses per core.
The nodes' own histograms of grants do not show the collapse, because they omit denials and releases.

## Readers

A fixed limit does not fit: the prototype's single slot served 85 reads a second instead of 600, and `/v1/loop` costs ten times as much as
`/v1/loop/couplings`. So each worker adapts its limit: one more every 50 ms while it binds, and 30% fewer after an event-loop lag of 10 ms or a grant of 50 ms.

One machine of 8 cores ran a node with 2 workers, 2,000 loops at speed 40, and 1,000 readers of `/v1/loop` (Zipf, 0.1 s pauses) for one round. The runs alternated.

| | void | reads a second |
| --- | --- | --- |
| e847266, five runs | 91% to 99% | 447 to 538 |
| Adaptive limit, three runs | none | 265 to 333 |
| The same, and waiting reads of one URL share an execution, three runs | none | 531, 645, 615 |

The old version had its whole CPU for reads because it had stopped serving leases. Readers that never repeat a URL get the second row.

- Our first version refused every read that had waited 0.4 s. During an etcd election that refused ordinary readers, and two or three `Retry-After`
  delays made their slowest read 5 s. Only a long queue refuses now.
- It also locked `vantra load sweep` out for 30 s. An operator's read now goes first.
- With a single worker, on a machine that was itself overloaded, the first version still voided 8.8% (e847266: 87%).

## The 950 proposals a second

They are the readers. Each read of the map is a Raft proposal, because etcd 3.4.23's ReadIndex can be [stale](etcd-stale-reads.md). An idle cluster has 82
a second, and 100 readers add 790. A worker now sends at most 67 head reads a second, which bounds any number of readers but leaves
100 of them at 700. They cost each node about one core in etcd. One shared request per node would halve that (calculated), at about 5 ms a read; it was not built.

## The gaps between rounds

Of a full round's 190 to 330 s, 45 are holds and 30 to 40 are planning and delivery. The rest is the detector: 42 ms per observation in round 1, and about 65 ms from round 4 on, with
a flat profile. Its 20 processes run at idle priority and get about 0.6 cores each. They are always runnable, and wait while their core serves etcd, a worker or the network.

| analysis processes | analyses a second | read p50 / p99, ms | save p99, ms |
| --- | --- | --- | --- |
| `SCHED_IDLE` (kept) | 440 | 38 / 80 to 160 | 125 to 500 |
| `SCHED_BATCH`, nice 19, switched during the same phase | 600 | 59 to 95 / 200 to 490 | 500 to 2,000 |

Two processes per worker would use the remaining idle quarter, for 1 GB a node. In real time the same analyses take a fifth of the rest, so neither was kept.

One gap lasted 7.5 minutes. After round 9 the lag policies changed, and the leader alone rewrote most receivers, at about 12 ms each. All nodes now share that work
(`sweeps/policy_updates.py`), which should take about a minute at the rate of the sweep's opening. That is not measured.

## Memory

| saving | prototype | built, one process |
| --- | --- | --- |
| The fleet | 108 to 16 MB, mapped and decoded lazily | 107 to 39 MB, by sharing equal values. Lookups stay as fast, and a load takes 0.2 s longer. |
| The coupling index | 104 to 205 MB, to 34 to 63 | 129 to 45 MB for 77,000 couplings, as encoded rows |
| Imports and compiled code | 131 to 53 MB, by preloading and forking | Not built: a node would have to fork its workers, for 0.6 GB. |

## The long run

[docs/scale.md](../docs/scale.md) has the run of cb7086f. An earlier one, of 0b25831, voided 9.8%, 4.8% and 9.4% in its rounds with a fault; its later records were lost.

Half of the 23,252 voids were late pushes. From round 17 on we recorded the time that each machine lost to other guests:

| mean loss of the worst load machine during the leases | rounds | with over 2% void |
| --- | --- | --- |
| Up to 24% | 14 | 0; 13 had no void |
| 29% to 62% | 28 | 26 |

That is a correlation, and rounds 6 to 15, of which seven exceeded 2% without a fault, have no such record. Round 14 had mostly late grants.
Three small late rounds voided half of their experiments. The run should be repeated on dedicated load machines.

Its agents kept their markers in memory, so the [slow marker saves](stop-latency.md#that-queue-made-pushes-late-on-a-slow-disk) are not the cause. We considered
accepting a late rise, which only shortens a pulse, and did not build it. A stall is as likely to hit a fall, which prolongs the push, and one late edge voids the experiment.
In real time, the tolerance of half a trial is 7.5 s instead of 0.19.

etcd's pages in use peaked at 47 KB a loop, and were at most 32 just after compactions. `benchmarks/store_size.py` counts only current keys and values, so it
shows neither history nor partly filled pages. [evidence-store.md](evidence-store.md#pages-in-use) has the breakdown.
Workers grew from 1.7 GB a node to between 3.5 and 5.6, for [reasons found later](node-memory.md#growth-over-a-sweep).

## Capacity in real time

| limit | basis at 40,000 loops | loops |
| --- | --- | --- |
| A fifth of the agents reconnect within 5 s | 16 workers at 250 handshakes a second | 100,000 |
| 32 GiB of memory | 10.2 GB | 130,000 |
| etcd's quota of 8 GiB | 47 KB a loop | 180,000 |
| A round's analyses fit a rest of 15 minutes | 440 a second | 400,000 |
| Leases | Served at speed 40 | 1,600,000 |

## A sweep on one machine

40,000 loops and five nodes at speed 40 overloaded 32 cores and one disk: the first two rounds voided 89% and 92%.

The [run of 20,000 loops](one-planner-figures.md#a-sweep-of-20000-loops) had the same load per worker. Simulations ran beside it, so its scheduling groups got nice values of -13 (nodes) and
-20 (load). From round 7 the load was pinned to the 12 cores that no node used. In rounds 4 to 6 the analysis processes could use those cores too, which gained nothing.

The whole machine stalled for 28 s during round 11, which voided 5.5%, and later for 26 and 90 s, when one read took 48 s. etcd's peak of 30 KB a loop followed the first stall; its other peaks were at most 24.
The 21% of round 9 were not traced. Reads of over 2 s followed the pause and the partition. The client's wait after HTTP 429 is the suspected cause.
