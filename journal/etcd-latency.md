# Tail latency at 40,000 loops

## Problem

The p99 of a grant, a save and a read was 100, 200 and 182 ms at speed 40, against targets of 50, 100 and 50. A bare
etcd read had a p99 of 41 to 64 ms, which we took for the limit of those machines. That was wrong: most of it was
load and garbage that Vantra caused.

## Roofline

The round trip between nodes had a median of 2.6 ms and a p99 of 9 ms. A write on a follower takes two round trips and
a log fsync of about 1 ms: 6 ms. A linearizable read takes two, but a member has one such request in flight, so a
busy one takes three on average. With the reader's own round trip, that is 10 ms. Between rounds we measure a median of
12 to 15 ms. So the medians were near the roofline, and only stalls were worth looking for.

## The main cause

Stalls of 100 to 250 ms began with the second round and never ended. The workers' event loops, the network and fsync
did not show them. A serializable read, which needs no other member, did. `GODEBUG=gctrace=1` showed that etcd allocated
400 MB/s and collected three to four times a second, for 50 to 150 ms each.

The leader had deleted the first round's 47,000 keys in one transaction. That enlarges etcd's read buffer for good, and
`bucketBuffer.Copy` copies its whole capacity for the first read after every write. Rounds are now deleted 128 keys at a time.

## Changes, in order

Each row is one run of the first rounds at speed 40 on five 8-core nodes, and includes the rows above it. All but the
first ran on the same machines. Cells are the range of the p99 over intervals of 4 or 8 s, in ms. Changes within a row
were not measured separately, and the runs were not alternated: each costs 6 to 15 core-hours.

| Change | Grant | Read during leases | Read during saves | Save | Read as a round is delivered |
| --- | --- | --- | --- | --- | --- |
| Before (`33aff1c`, p99 of the whole run) | 100 | 182 | 182 | 200 | 182 |
| A (`48b3a5c`), first round | 30 to 100 | 46 to 70 | 45 to 87 | 75 to 90 | |
| The same run, later rounds | 75 to 200 | 100 to 192 | 77 to 202 | 100 to 200 | 69 to 239 |
| Small deletions; merged renewals and releases (`3bef98d`) | 30 to 60 | 39 to 55 | 53 to 115 | 75 to 125 | 76 to 133 |
| B, and batches of 6 analyses; first round only | 25 to 45 | 33 to 60 | 34 to 172 | 35 to 200 | 26 to 45 |

[scale.md](scale.md) has the result over a whole sweep.

| In | Change | Its own evidence |
| --- | --- | --- |
| A | A separate planner process, for 0.35 GB a node | The leader served a twentieth of all requests while it planned. Not measured alone. |
| A | Unsolicited pongs instead of answered pings | Two packets instead of three, and no wake-up. With the rest of A, the workers use 5.8 cores instead of 6.4. |
| A | Rests are published within 4 s instead of 0.4 s | Up to eight times fewer presence updates (calculated). |
| A | Lease requests are spread over up to 0.4 trials | 1,238 experiments of one round started at the same instant. Not measured alone. |
| A | `SCHED_IDLE` for the detector; shorter young collections in Python; four concurrent head reads | Not measured alone. |
| A | The benchmark's readers run in three processes, apart from its scrapes | This changes the measurement, not the service. Its share of the gain is unknown. |
| B | Plans are decoded in slices and delivered over a third of their lead time | The last column above. |
| B | etcd commits its database after 128 keys | Commits over 16 ms: 1 to 6 per member in the first five minutes, from 20 to 94. The first figure is at speed 20. |
| B | `GOGC=400` below `GOMEMLIMIT=1400MiB`, on half of the cores | 38 to 46 collections in the same runs, from 173 to 231. Without the limit, `GOGC=200` already grew a heap to 2 GB. |
| B | The analysis process decodes and encodes states | About 0.8 ms less per observation in the worker. |
| B | Two concurrent saves per process while a sweep opens, instead of 16 | Read p99 during the opening: 62 ms, from 248. |
| | Batches of 6 analyses instead of 16 | Median save: 20 to 25 ms, from 35 to 40. |

## Rejected

**gRPC instead of the JSON gateway.** Three members on one shared 32-core machine served 300 reads, 300 small writes and
37 writes of 64 KB a second. One run of 5 s each:

| Client | `GOMAXPROCS` | Members' cores | Client's cores | Median read, ms |
| --- | --- | --- | --- | --- |
| Gateway | 8 | 3.0 | 0.41 | 3.2 |
| Gateway | 2 | 2.4 | 0.39 | 3.0 |
| grpcio | 8 | 2.5 | 0.60 | 2.7 |
| grpcio on a Unix socket | 8 | 2.2 | 0.62 | 2.7 |
| grpcio on a Unix socket | 2 | 1.9 | 0.61 | 2.8 |

Most of the cost is Raft's, per request. Half a millisecond does not justify the dependency.

**Reads under time-based leases** would avoid the round trips, but P4 would then depend on clocks.

## What remains

Reads exceed 50 ms mostly while 1,200 analyses a second are saved and the nodes' cores are busy. One stall of 3.6 s in the
complete sweep is unexplained. Not tried: smaller receiver states, one value for a batch of reported holds, and etcd on
its own machines.
