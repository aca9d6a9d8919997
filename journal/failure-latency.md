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
- **The first lease comes about 13 s later.** The cause was not traced. The round as a whole is no longer.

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
agents reconnected or the node returned. Nothing was changed for them. The later first lease remains, and the p99 of grants is well above that of 09d2d10; neither was traced.
