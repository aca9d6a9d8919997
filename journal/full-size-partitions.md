# 40,000 changing loops in partitions, on separate machines

## The questions

One machine of 32 cores cannot run 40,000 loops beside five nodes; see [the measurement with one planner](full-size.md).

1. With partitions under one leader, and 0.1% of the loops replaced each hour, how long does a round take at speed 40? Where does its time go?
2. Do fleet changes still take effect promptly at this size, and do they void or delay other experiments?

**A frozen fleet runs in 8 partitions, and no faster than under one planner. At 1.2 changes per real second, the sweep hardly advances.** Neither run was completed or scored.

## Setup

Two runs on five AMD EPYC virtual machines of 8 cores with etcd 3.4.23, eight load machines of 8 cores, and 100 readers. The fleet is `generate_scenario.py --loops 40000 --churn 0.001 --seed 70431`.
At speed 40 it changes 40 times as often as in real time, while computing takes as long. The nodes lost 1% to 62% of their time to other guests, and the load machines 8% to 47%.
The nodes' logs of the first run were lost, so its shares of the cores are single samples.

## Where the time goes

| | f1d9a321, changing | the same run, after the changes were stopped | c9e94eea, changing |
| --- | --- | --- | --- |
| Opening the receivers | About 480 s | | 40 s |
| From the sweep's start to its first plan | About 830 s | | About 100 s |
| Rounds saved | 1 in 200 s | 22 in 400 s | 3 in 295 s, of 13 ids that were issued |
| Limit: 8 partitions, each with a hold and a rest of 68 s | 24 | 47 | 35 |
| Time between two rounds of one partition | | 110 to 240 s | |
| Analyses saved per second | | 95; at most 155 over 10 s | |
| Grant; save; read: p50 and p99 | | 40, 200; 90, 500; 46, 172 ms | |
| A node's cores: workers; detector; etcd | 1.3 to 2.0; 0; 0.5 | 1.7 to 2.2; 1.8 to 2.1; 1.0 to 1.3 | 1.3 to 2.2; 0.9; 0.6 |
| A node's idle time | | 11% to 23% | 25% to 53% |
| Void experiments, nearly all late or denied grants | 11% | 3.2% of 30,678; up to 12% of a round | 3.5% |
| `PATCH /v1/fleet` by node: p50; p99 | | | 0.46 to 0.65 s; 1.8 to 3.8 s |

The times at which half and 90% of the nodes had finished were not measured, because the partitions' rounds overlap.

## Causes

- **Only the leader opened the receivers.** The other workers stopped at the first fleet change. They now share the opening and the reconciliation.
- **Analyses waited for the reconciliation inside their requests**, timed out, and marked healthy nodes as failed. They now wait before.
- **Plans are still discarded.** Each partition changes about every 7 s, and the leader's process, which was 91% busy, takes about as long for one plan. The gaps in the round ids suggest
  that most plans were outdated at their save; that guess was wrong. [Returning loops restarted the step](partition-owners.md#why-plans-were-discarded).
- **The frozen fleet is limited by the analyses**, as before. Spreading the rounds keeps the detector busy all the time, but it still has a quarter of the cores.
- The leader changed twice in 7 minutes without a fault, and the next plan came about 60 s later. [Planning threads](partition-owners.md#why-the-leader-changed) are the likely cause.
- Agents that were started before the fleet was applied made every node unreachable for operators. [That is fixed](guardrail-storms.md), but was not repeated at this size.
