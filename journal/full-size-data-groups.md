# Data groups on separate machines

Later runs of [40,000](full-size-40000.md) and [500,000 loops](full-size-500000.md) supersede the first of these, and the limits at a million.

## The questions

1. Does a sweep of 40,000 changing loops run to its end through faults, and what does a loop cost?
2. With data groups, do twenty nodes save 3.2 times as many analyses as five?
3. Do 150,000 loops now meet the targets that [they missed](full-size-150000.md)?

Each answer is from one run on virtual machines with etcd 3.4.23. The three runs overlapped in time. Other guests took 8% to 34% of a node's time in the third,
and over 60% of single machines for minutes. That is more than in earlier runs, so latencies are not comparable with theirs.

## 40,000 changing loops

**The sweep did not end.** We cancelled it after 66 plant hours, with 98.9% of the pairs decided and 11.7 held hours a loop. That is 64% more than for 400 loops, against a target of 15%.
Cancelling took 71 s, where the leader alone had needed 13 minutes. `vantra scenario score` and the reference scorer agree:

| | |
| --- | --- |
| Overlapping pushes, stale tokens, contaminated verdicts | None |
| Couplings saved; false | 56,672; 55 of 2,047,621 uncoupled pairs |
| Recall, with the 23,097 open pairs counted as misses | 92% |
| Holds over their cap | **2, by 5 plant seconds**, which is 0.13 s. Both ended while a load machine was starved. |
| Fleet changes | All 10,725 applied, after 1.3 s of real time in the median and 29 s at most. Four simulated tuners started or ended late. |

The fleet had seed 80042 and `--churn 0.001`, at speed 40 with 10 readers. Commit dc247ea5 ran on ten worker nodes of 8 cores, a control etcd and two data groups of three members with 4 cores each.
[Two earlier attempts](round-spacing.md) were stopped within 7 plant hours. Between hours 5 and 10, a worker node and a group's member lost power,
the control etcd's leader and a worker node were cut off for 45 s, and a worker node was paused for 30 s.

We intervened three times, so this is no run of the defaults:

| hour | intervention |
| --- | --- |
| 48 | We restarted all planner processes at once, with the spacing by experiments of 32b0be39, and turned off the batches for new loops. The running rounds were lost. |
| 49 | `partition_loop_count` 13,000, for three partitions with other borders |
| 62 | One partition |

### Where the time goes

The limit is one planner without voids. It maps 4,000 loops (seed 90500, an ideal sweep at 5514fd7f) like 400: 7.0 against 6.9 held hours a loop, in 33 against 30 hours.
So the planner does not get worse with size. Three whole simulations of 400 loops with the same churn cost 7.1 hours a loop at 87fea58a.

| open pairs | one planner, hour | this run, hour | held hours a loop by then; with one planner |
| --- | --- | --- | --- |
| 50% | 4.5 | 14 | |
| 13% | 9 | 33 | 7.2; 4.3 |
| 4% | 14 | 52 | 9.9; 5.5 |
| 1.5% | 18 | 62 | |

| cause | measurement |
| --- | --- |
| Rounds were spaced, because grants were late. | A cycle took 1.2 to 1.7 hours instead of 0.75. The control etcd committed 1,000 entries a second, and its median grant took 30 to 75 ms, of a window of under a second. |
| 10% of the experiments were void. | 45% of those had a late grant, 25% a denied lease and 18% a late push, by hour 17. From hour 50, one load machine lost 60% of its time, and its partition 35% to 47% of its experiments. |
| **Some borders starved.** | At hour 48, after 34 rounds a partition, 266 receivers still lacked first looks at 20 senders or more. Several had not been held for eight rounds. |

A receiver whose resources are contested by two neighbouring partitions can be held only in its partition's complete round, which is one in nine. The earlier measurements of [borders](border-costs.md)
had two to four partitions that started together, and did not show it. We inferred this from the receivers' last rounds and from the code, and did not trace one receiver.
With other borders, the open pairs fell by 10% an hour, against 5% before.

One partition was slower than three, at 1.5 hours a cycle.

Earlier priority does not help. With the scripted detector, 16,000 loops in eight partitions (seed 90700) take 57, 64 and 61 hours with priority after 8, 3 and 1 incomplete rounds.
One planner takes 38, and holds 1% less.

The next step is to cut again by the remaining work during a sweep. That moves routed agents too, so it needs a run at this size.

## Analyses a second

Commit 1a059cc6 ran frozen fleets (seed 90641) at speed 25 with 100 readers, and three workers on each node of 8 cores.

| nodes | loops | etcd | best minute | mean | void experiments |
| --- | --- | --- | --- | --- | --- |
| 5 | 64,000 | One, on all five | 290 | 185 | 9% |
| 20 | 160,000 | Control on three nodes without workers, and four groups | **1,015, or 3.5 times as many** | 645 | 13% |

**The ratio is met, and five nodes miss 400.** Both clusters spent the same on an analysis: 55 ms in the detector, 33 in workers and 15 in etcd. So the groups removed the limit that one etcd had set at 693.
These were first rounds, whose analyses cost 1.6 times a sweep's mean. The workers' share is mostly the agents' connections, of which each node had 60% more than in the earlier run of five.
Twenty nodes reached their best minute while few leases were requested. At 380 grants a second, they saved 200 to 300, because the analyses were throttled.

## 150,000 loops in real time

Commit b4b50eb1 ran seed 80151 on eight nodes with one data group and 100 readers. **A load machine ran out of memory after an hour**, during the second rounds, so no partition finished two.

| | measured | target |
| --- | --- | --- |
| From a round's end to its last analysis; to its partition's next plan | 15 to 74 s; 32 to 137 s | 450 s |
| Void experiments | 18 in 19 rounds. The two rounds of the failed load machine had 941, and ended after the timeout of 450 s. | 1% |
| Largest node | 9.9 GB | 12 GB |
| p99 of grants, during holds only; later | **125; 500 ms** | 100 ms |
| p99 of one loop's reads, in the same periods | **262; 458 ms** | 100 ms |
| The agents of a node that was cut off | **About 60% were back after 30 s, and 7% of the fleet stayed offline.** | 10 s |

Reads then went through a relay, which 5bdab1fc limits to overload; that was not measured again.

The nodes were already starved when we cut one off. A worker with 5,000 agents uses half of a core, mostly for their keepalives, so one that loses 40% of its time answers late, and its agents leave it as silent.
One load machine then entered a storm of its own. Each of its processes tried thousands of TLS handshakes at once, none finished within 15 s, and their buffers filled its memory.
Agents in separate processes would not share that queue, but a host with many sidecars could.

## What would break first at a million loops

Memory, because [every worker holds the whole fleet](largest-fleet.md). Then the control etcd: it served 380 grants a second with a median of 125 ms, and a million loops in real time need 150.
