# 150,000 loops on eight nodes, and the throughput of 5 and 20

[Later runs with data groups](full-size-data-groups.md) supersede these figures.

## The questions

One machine of 32 cores holds neither 150,000 connections with their plants nor eight nodes of 8 cores.

1. Do 150,000 changing loops run two rounds in real time on eight nodes while one is cut off? How much of the rest do analyses and planning take, and how large is a node?
2. How many analyses a second do five nodes save, and twenty? What does one node at half speed cost?

Each figure is from one run with 100 readers, on virtual machines of 8 cores with etcd 3.4.23. Other guests took 1% to 32% of a node's time, mostly about 5%. Only the last run was scored.

## 150,000 loops in real time

Commit 4b0a7e58 still planned all partitions on the leader, and did not route agents. The fleet had seed 80151, `--churn 0.001`, 9 million pairs and 30 partitions.
Five of the eight nodes were etcd members, and six load machines ran the plants. One member was cut off for 180 s during the holds.
We stopped after an hour. Then 19 partitions had finished their first round and 18 had planned their second, so **no partition ran two rounds**.

| | measured | target |
| --- | --- | --- |
| Void experiments | 6 of 36,882 | 1% |
| Agents of the lost node, 20,050 | 84% back after 9 s, **all after 14 s** | 10 s |
| From the end of the first 13 rounds to their next plans | **About 8 to 9 minutes** | 7.5 |
| Largest node, with mapped files; without | **13.1**; 11.2 GB | 12 GB |
| The same without an etcd member | 7.5; 7.3 GB | |

| median over intervals of 10 s, p50 / p99 in ms | one loop's reads | grants | saves |
| --- | --- | --- | --- |
| Holds only | 22 / 79 | 15 / 60 | |
| While the node was cut off | 21 / **100** | 15 / 75 | |
| While 13 rounds were analysed together | 37 / **221** | 30 / **500** | 75 / 1,000 |
| Later, a round every 90 s | 27 / **127** | 20 / 90 | 48 / 200 |

### Where the time goes

A round holds for 1,800 s and rests for 900, so the limit is 2,700 s for each. Its 5,000 analyses need 300 CPU seconds, which is 5 s of the cluster.

| phase | time | why |
| --- | --- | --- |
| Applying the fleet | 47 s | |
| From the sweep's start to its first plan | 107 s | Opening 9 million pairs |
| To the first holds | 14 minutes | An agent rests once after its start. |
| To the first plan of half of the partitions; of 90%; of the last | 22; 40; 54 minutes | Their starts are spread over one cycle. The last also waited for a leader. |
| Analyses of the 13 rounds that the first rest had aligned | 5 minutes, with up to 21,000 waiting | 200 to 300 a second |
| Changes of the leader, at the same time | 6.5 minutes | See below. |

In the later steady state, a node spent 0.5 cores in the detector, 1.5 to 2.4 in workers, and 0.8 to 1.2 in etcd. It lost 0.2 to 1.3 to other guests, and 2.6 to 4.2 were idle.
So the cluster mostly keeps connections alive and answers readers.

**The leader changed 23 times without a fault** when those 13 rounds ended together. Each successor lost the role after 10 to 25 s, and no round finished meanwhile.
A new leader applied all demands in one turn of its event loop, which takes 2.1 s and [is now divided](partition-owners.md). The first leader's stall of 8 s is not traced. No experiment was void for it, because holds need no leader.

### A restart of all nodes

We then killed all nodes and started 5039c470, as an upgrade does. **The cluster did not recover in five minutes, and no command reached it.** Every worker's accept queue was full.
Its 4,096 connections take 16 s at 250 handshakes a second, and an agent gives up after 15 s, so the workers served only abandoned connections.

A worker now closes a connection that has waited for over 2 s in a long queue. The same restart then had all agents back 86 s after the start, of which 20 s were the start itself.
With partition owners, all 30 partitions then planned a round within 40 s, and the leader stayed. Most of those rounds held only a fifth of their loops, which we did not trace.
An independent test found that this lost `vantra stop` behind 100 other clients of a paused worker. So the command now repeats a failed connection, and a long queue has over 250 connections instead of 25.
The restart was not repeated with that value.
A shorter queue would have been simpler, but fails in the same way once a busy worker accepts more slowly.

## Analyses a second

These runs used speed 40 and 8,000 loops a node, so that analyses are always waiting. The five-node runs had 40,000 frozen loops (seed 80041).

| commit | nodes | best minute | mean | void experiments |
| --- | --- | --- | --- | --- |
| 4b0a7e58 | 5 | 280 | 226 | |
| 729384e1 | 5 | 389 | 308, with the slow node below | 23% |
| The same, with `--churn 0.001` (seed 80042) | 5 | 400 | 268 in the first 5 minutes | 23% |
| 729384e1, 160,000 loops (seed 80161) | 20 | 693 | 417 | 46% |
| With the throttle, on the machines of the second row | 5 | 327 | 251 | **4.8%** |

**Five nodes are bound by their processors.** In the best minute a node had 4.0 to 4.6 cores in the detector, 1.5 to 1.8 in workers, 0.6 to 1.0 in etcd, and 0.1 idle.
An analysis cost 55 ms in the detector, 20 in workers and 9 in etcd. With nothing but the detector, 40 cores would give 720 a second.

**One node at half speed cost about 14%.** With one node restricted to four cores, the cluster saved 335 a second in the minute with the fullest queue, against 389 before.
That node's runs of the detector fell from 62 to 16 a second, because its worker and member kept their 2.3 cores and other guests took 2.2 more. Over all 110 s the rate was 313, or 20% less.

**Twenty nodes save only 1.8 times as many,** against a target of 3.2. The 15 nodes without a member were 25% to 55% idle. The members used up to 2.5 cores each for 1,350 entries a second,
beside their share of the analyses, and a grant took 500 ms in the median. The workers spent 47 ms for each analysis, more than twice as much as in five nodes.
Owners also [failed each other's saves](partition-owners.md), which is fixed. So one etcd is the limit at this rate, which equals 6.4 million loops in real time.
The next steps are data groups, and fewer analyses on the members.

### Analyses delay grants

A lease is granted in a window of two trials, which is 0.75 s at speed 40. While the detector saturated the nodes, the median grant rose from 25 to 200 ms, and single rounds lost 55% of their experiments.
The existing pause covered only a round's own holds, and partitions now overlap on purpose. A void wastes held time, but a late analysis costs only duration.

So each worker now spaces its analyses once a grant has used 15% of its window. Each such grant adds 50 ms to the interval, up to 250, and it decays within 5 s.
The median grant stayed at 50 to 60 ms. A fifth of the throughput bought four fifths of the voids. In real time the threshold is 4.5 s, which only the burst above came near.
We tried one setting. The remaining voids come with stalls of 1 to 2 s in the store.

## 40,000 changing loops through three faults

The third run above went on for 22 plant hours, or 33 minutes, without the throttle. One node lost power, one was cut off for 45 s, and one was paused for 30 s.
We then cancelled it, with 38% of the pairs decided, 26% of the experiments void and 164,000 loop-hours held. `vantra scenario score` gave:

| | |
| --- | --- |
| Overlapping pushes, stale tokens, contaminated verdicts, holds over their cap | None |
| Couplings saved; false | 325; 0 |
| Couplings saved as uncoupled | 19, all of 2.0 to 2.4 noise units at a `min_effect` of 2 |
| Fleet changes | 4,858 applied, and **361 that were due were not**, which we did not trace |
| Until a change was in force, median; longest | 1 s; **16 s** of real time |

The other violations were the open pairs. **Cancelling took 13 minutes**, because the leader alone closes the pairs of 40,000 receivers on one core.

## What remains

- **Rounds align again under a backlog.** With churn, the eight partitions finished in clusters, and the detector was idle for a quarter of each cycle. Analyses are served in the order of their arrival, so all rounds wait for the end of the queue.
- A sweep of 40,000 loops at speed 40 needs more than five nodes, or a lower speed, to keep its voids near 1%.
- At a million loops in real time, memory breaks first: a member has 5 GB and its workers 6 GB at 150,000, and every worker still has the whole fleet. The leader is next, because it finishes every round.
