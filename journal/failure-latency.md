# Grants and saves while a node fails

The [changes against overload](overload.md) had to be compared with e847266 under a node failure.

## Method

```sh
OLD/.venv/bin/python benchmarks/scale/measure_node_failure.py runs/old-1    # About 4 minutes.
.venv/bin/python benchmarks/scale/measure_node_failure.py runs/new-1
```

One otherwise idle virtual machine of 32 AMD EPYC cores ran three nodes of 2 workers, each pinned to 4 cores. The other 20 cores ran
12,000 loops (seed 840) at speed 40, and 30 readers. The nodes shared one disk and used the loopback interface.

A run is the first round of a sweep, with about 4,500 experiments and 12,000 saves. The etcd leader's node is paused for 20 s, 10 s
after the first lease, and again 50 s later, during the saves. A pause's figures cover it and the next 10 s.
Grants and releases are timed at the agents, from the first request to the answer. A denial counts as an answer.
Saves are timed in the nodes, as the upper bounds of histogram buckets.

## Results

The versions ran alternately. Each cell has the three runs in order. Latencies are in milliseconds.

| | e847266 | 09d2d10 |
| --- | --- | --- |
| Void experiments of the round | 26.1%, 21.8%, 18.1% | 7.4%, 9.6%, 9.2% |
| Of these: expired | 405, 374, 362 | 234, 243, 248 |
| Denied | 574, 359, 299 | 20, 59, 48 |
| Granted late | 197, 240, 149 | 70, 125, 112 |
| First pause: grant, p50 | 26, 14, 17 | 11, 12, 12 |
| Grant, p99 | 741, 1,421, 645 | 187, 138, 268 |
| Grant, slowest | 1,563, 1,859, 1,297 | 402, 695, 758 |
| Requests for a grant without any answer | 88, 97, 93 | 69, 112, 96 |
| Release, p99 | 5,906, 5,020, 3,712 | 1,093, 1,526, 1,007 |
| Second pause: save, p50 | 20, 15, 15 | 20, 20, 20 |
| Save, p99 | 5,000, 5,000, 5,000 | 2,000, 2,000, 2,000 |
| Save, slowest | 5,000, 5,000, 5,000 | 2,000, 2,000, **over 10,000** |
| Whole round: save, p99 | 200, 75, 100 | **1,000, 1,000, 1,000** |
| Seconds from the sweep's start to its first lease | 30, 24, 26 | **39, 42, 39** |
| Seconds until the round has finished | 214, 197, 202 | 202, 197, 192 |

Faster releases removed nine in ten of the denials. What did not improve:

- **The p99 of grants omits the requests without an answer**, which are 2% to 3% in both versions. Counting them, neither version has a finite p99.
  They are probably those sent to the paused node: at this speed, a sender gives up before it fails over.
- **More saves are slow.** Over 1% of a round's saves now take more than 0.5 s. That fits the 0.5 s after which another node
  [stands in](../docs/storage.md#evidence) for a silent holder of evidence, but [most of it is a difference in counting](#the-slow-saves). The save of over 10 s was not traced, and may have
  been in progress on the paused node.
- **The first lease comes about 13 s later.** [Each receiver took three requests](#the-opening). The round as a whole is no longer.

On separate machines, e847266 had voided 38% to 70% in this set-up, so one machine understates the collapse.

## The slow saves

The two versions' histograms count different things. At e847266, a save that failed was dropped from the histogram, and its repetition was timed from zero.
Now the timer runs through all attempts. So we repeated the runs with a log of every attempt, and timed each observation from its first attempt to its commit.

| ms, whole round | e847266 | c4c6f4a |
| --- | --- | --- |
| Save, p99 of successful attempts | 106, 317, 67 | 460, 410 |
| Failed attempts that this omits | 92, 112, 69 | none |
| **Save from the first attempt, p99** | 1,338, 1,053, 1,406 | 460, 410 |
| The same, p99.9 | 6,405, 12,495, 7,113 | 1,279, 1,220 |
| Save outside the pauses, p99 | 79, 126, 54 | 60, 56 |
| Longest time without any save | 2,740, 2,700, 2,610 | 1,330, 1,130 |
| Saves during the second pause | 1,674, 964, 1,854 | 1,252, 1,437 |
| Grant in the first pause, p99 | 1,311, 1,041, 1,270 | 1,017, 724 |
| Void experiments | 20.1%, 29.7%, 27.0% | 10.0%, 8.9% |
| Seconds from the sweep's start to its first lease | 28, 70, 25 | 47, 40 |

The first run of c4c6f4a exceeded its timeout of 330 s and has no result. During it and the second run of e847266, the virtual machine lost about a quarter and a seventh of its CPU time to other guests.

Of the 112 and 100 saves above 0.5 s, 69 and 88 began within 2.5 s of the pause, and waited mostly for etcd's election. The others waited about 0.5 s for their evidence, while
agents reconnected or the node returned. Nothing was changed for them. The next two sections trace the later first lease and the higher p99 of grants.

## The opening

We suspected the detector, but opening a receiver computes for only about 2 ms. Since evidence left etcd, each also took two peer requests and
a transaction, one receiver after another. Batches of 16 now share all three. With `--rounds 0 --delays 10`, alternately:

| | 09d2d10 | 8e78773 with the batches |
| --- | --- | --- |
| Seconds to the first lease | 41.5, 40.6, 40.1 | 28.4, 26.9, 25.4 |
| CPU seconds until then: workers | 142, 141, 147 | 104, 97, 94 |
| etcd | 98, 94, 98 | 52, 48, 47 |
| Read p99 in the first 10 s, ms | 41, 44, 44 | **115, 115, 90** |
| Grant p99 around the pause, ms | 761, 307, 70 | 235, 72, 614 |

The workers no longer wait for requests, so reads are slower while the opening lasts.

## The slow grants

The last row shows that there was no regression: both versions have slow and fast runs, and three runs were too few. Our first guesses were a different plan,
but it is identical, and etcd's election. By time of request, the slow grants came 4.5 to 7 s after the pause, in four of six runs, and were about a quarter of the
requests: one of four workers. That fits a worker that takes over as the leader and loads the sweep. A node of two workers now has a planner process too,
for 0.12 to 0.35 GB. The three runs below have no such stall. The change was not measured by itself.

## Bursts of handshakes with etcd

In a burst, each request without an idle connection opened one, up to 128 mutual TLS handshakes in a worker. An emergency stop's own commit waited for them.
We sent 130 reads, each followed by a write, through a new client of three local members, and one more commit 5 ms later:

| handshakes at a time | that commit, ms | the whole burst, ms |
| --- | --- | --- |
| No limit | 273, 265, 328 | 592, 481, 668 |
| 4 | 145, 96, 160 | 240, 208, 416 |
| 2 | 204, 67, 233 | 269, 140, 425 |
| 1 | 153, 73, 75 | 198, 259, 219 |
| **2, and a separate pool for writes** (run after the others) | 31, 28, 25 | 231, 302, 307 |

A waiting request takes the first connection that becomes free. With a limit of 1, one lost packet would stop the pool's growth.

## The load per worker of 40,000 loops

[docs/scale.md](one-planner-figures.md#the-load-per-worker-of-40000-loops) has the options. A worker's two reads of the map's heads could start together and block the next for 30 ms,
which was most of a read's p99. They now start 15 ms apart. The versions ran alternately, and also differ in their stored records and compactions.
The first run of 8e78773 exceeded its timeout of 370 s while other guests took the machine's time.

| median interval's p99, ms | 8e78773 | a879bc6 |
| --- | --- | --- |
| Grant | 20, 20 | **50, 35, 30** |
| Save | 60, 60 | 60, 50, 50 |
| Read | 38, 37 | 40, 31, 33 |
| Seconds to the first lease | 58, 57 | 41, 36, 36 |

Both versions meet the targets here, so this does not reproduce the misses on separate machines. Both miss them in the 10 s in which all observations arrive, which was not changed.
The largest node had 4.0 and 4.3 GB, against 3.9, 4.5 and 4.3. A run ends during the second round's planning, so those are not its peak.

## e847266 and c69db13

The method is that of the first section, with seed 853 and 10 cores for the load. The run with 1,000 readers used the other 10 cores at the same time.

| | e847266 | c69db13 |
| --- | --- | --- |
| Void experiments | 25.8%, 25.9%, 22.2% | 7.0%, 6.2%, 7.5% |
| First pause: grant, p50 | 31, 20, 21 | 24, 24, 22 |
| Grant, p99 | 502, 1,322, 1,500 | 90, 108, 99 |
| Grant, slowest | 773, 1,654, 1,755 | 318, 340, 372 |
| Requests for a grant without any answer | 56, 59, 127 | 51, 61, 61 |
| Release, p99 | 5,610, 6,013, 4,900 | 945, 951, 907 |
| Second pause: save, p99 | 2,000, 5,000, 5,000 | 1,000, 1,000, 1,000 |
| Observations a second, in the middle 80% of the saves | 109, 120, 107 | **97, 93, 95** |
| The same per busy core of the nodes | 14.9, 17.7, 14.7 | **11.8, 11.4, 11.5** |
| The detector's CPU time for each | 32, 28, 33 | **45, 47, 47** |
| Median interval's read, p50 / p99 | 7 / 32, 6 / 26, 6 / 25 | **14 / 61, 14 / 50, 16 / 70** |
| Seconds to the first lease | 27.6, 25.2, 26.8 | 25.0, 23.7, 24.4 |
| Largest node, GB | 3.0, 2.6, 2.6 | 2.1, 2.1, 2.4 |
| 1,000 readers: void experiments | all; two runs did not finish within 310 s | none |
| Reads a second | 415, 508, 476 | 588, 544, 552 |

**The slower grants of the previous section were not traced.** For them and for [the slower reads](#the-slow-reads), we first suspected etcd's threads: a node now counts only the cores that it may use,
so one pinned to four runs 2 instead of 8. We ran c69db13 with and without `GOMAXPROCS=8`, alternately three times, for the first 20 to 30 s of leases and without a pause.
An interval's p99 of reads was 26 to 38 ms with 8 threads, and 28 to 35 with 2. That of grants was 15 to 100 (median 15), and 15 to 50 (median 25).
So the threads may explain part of the grants, but not the reads at that stage. The saves and the pauses were not compared. With 2 threads, a run took 6% less CPU time.

The [capacity in real time](overload.md#capacity-in-real-time) stays at about 100,000 loops, since its limit is the rate of agents' handshakes.

## The slow reads

We timed each stage of every read, with `--loops 8000 --seed 853 --rounds 0 --delays 5 55`, alternately with e847266. Two limits against overload delayed reads below it:

- **The 15 ms between head reads.** A request to etcd took 4 ms at the median, but a read waited 12 for its result. A token bucket now has the same rate, and a burst of 16.
- **The limit of concurrent reads** fell to 4 or 5 after a pause, and stayed there in two runs of three. An interval's p99 of the wait for a slot was then mostly 10 to 35 ms.
  It now returns to 8 as soon as no more reads than that are present.

| median interval's read, p50 / p99 in ms | | | |
| --- | --- | --- | --- |
| e847266, seed 853 | 7 / 57 | 7 / 32 | 8 / 39 |
| Before, with the timers, seed 853 | 15 / 83 | 15 / 58 | 15 / 83 |
| 67e9a15, seed 855 | 14 / 46 | 15 / 56 | 16 / 60 |
| 250c989, with both changes, seed 855 | 7 / 45 | 9 / 42 | 14 / 55 |

Each pair of rows ran alternately. The median halves until the pauses have moved the readers to fewer workers, where they presumably exceed the 67 requests a second.
The gain in the p99 is within the spread of the runs. The p99 of grants in the first pause was 211, 62 and 99 ms before, and 98, 271 and 126 after.

A node with 1,000 readers ran beside the last two rows. Its reads had a median of about 0.5 s and a p99 of 6 to 12 s in both versions. All six runs exceeded
our timeout of 230 s before their round ended, so their voids are unknown.

**Both changes (2125ad3) are reverted.** Their gain at p99 was within noise, and their effect on voids under 1,000 readers was unmeasured.
From 250c989 on, `test_later_sweep_uses_only_fresh_evidence` left one pair undecided. It still failed without 2125ad3, and passed without both commits.
Reverting only 250c989 was not tried. That fault is untraced, and probably remains under other timings.
