# Partitions and reservations

[docs/partitions.md](../docs/partitions.md) describes the result, and has the current figures. Unless stated otherwise, the runs here use the
[scripted detector](#the-scripted-detector) and `benchmarks/scale/measure_partitions.py`, and each figure is one run.

## Problem

At [40,000 loops](full-size.md), one planner took 45 s a round and no longer annealed. All holds of its one round ended together, so the analysis processes
idled for most of each round. One slow part also delayed the rest: in an earlier prototype of two unconnected parts, a hold cap of 2 hours in
one cut the other's verdicts after 8 hours from 2,981 to 971 when they shared their rounds. Generated fleets are connected, so splitting at disconnections alone changes nothing.

Concurrent rounds on a connected fleet need reservations, because an analysis ignores the completed leases of other rounds.

## The scripted detector

A real sweep of 40,000 loops takes about 20 CPU-hours, so coordination needed a cheaper detector. Three designs were considered:

| design | result |
| --- | --- |
| Its own state and requests | It would have to replace opening, abandoning, lag policies and reconciliation too, so fleet changes would not be tested. Not built. |
| Scripted test results, then the production decisions | Each new clearing rule would need a scripted answer. Not built. |
| **Scripted test results and verdicts in the production state; production requests** | One function is injected. It needs about 2 ms an analysis instead of 50, of which over half builds the requests. |

The guess that its sweeps would be far cheaper in held time was wrong: 400 loops hold 9.8 hours each, against about 11.5 with the real detector of release 0.4.0.
It reports every coupling from half of `min_effect` on, and each needs a train with bystanders.

## The cut

METIS, through `pymetis`, has wheels and takes vertex and edge weights. Its vertices are the locks, of which there are a seventh as many as loops, and an edge counts the loops that have both.
networkx has no balanced cut into many parts. The stored assignment is by resource, because one by loop would change with every fleet change.

A first default of 0.1 for `max_cut_fraction` was a guess. A cut of 5% of the pairs already costs 5% to 14% of the held time, and annealing saves 4% with the
scripted detector and 8.5% in a prototype with the real one. So the default is 0.05. Generated fleets have 1% at 5,000 loops a partition.

**The annealing budget stays as it was.** The plan was to raise it in proportion to the partition, but the first few passes bring most of the gain. At 5,000 loops
the existing 300,000 moves are 60 a loop. On 1,600 loops with one planner:

| moves a loop | held hours a loop, seeds 1 and 2 | CPU seconds of all plans |
| --- | --- | --- |
| 0 | 11.35, 9.35 | 5, 4 |
| 62 | 10.89, 9.07 | 14, 11 |
| 188 | 10.87, 8.97 | 22, 18 |
| 750 | 10.83, 9.00 | 30, 27 |

## Where a reservation is stored

| option | result |
| --- | --- |
| A key for each resource | A partition has 750 resources, and a transaction 128 operations. |
| A list in the round's header | Every worker watches the headers, and the list of a large mesh could exceed a request. Rounds of earlier releases lack it. |
| **Derived from the stored plan, under the compare of the round counter** | No new record, no migration, and nothing to leak. Only the quota of held loops is added to the header, because the plan does not show it. |

The counter serializes all saves. At 100 partitions that is one every 27 s.

## Who gets a border

A prototype with the real detector passed each border between two fixed partitions every two rounds. It cost 9% and 16% of the held time on 800 loops with 35% of the resources
in borders, and 9% on 1,600 loops with 18%. The sweeps took 31 to 36 hours instead of 22 to 26. A token for each border does not extend to a grid, where all borders touch and
one token would visit every partition. So priority belongs to partitions, as in the edge reversal solution of the dining philosophers.

These runs cut 1,600 loops in two, with 5% of the pairs across the cut, and do not anneal. One planner takes 11.35 and 9.35 held hours a loop, and 44.9 and 36.3 hours.

| rule | receivers that a round serves | held hours a loop, seeds 1 and 2 | sweep hours |
| --- | --- | --- | --- |
| Turns of 2 rounds | Only its own | 11.68, 9.75 | 74.2, 53.1 |
| | Any whose neighbours can all hold | 11.81, 9.81 | 79.6, 51.6 |
| | Any that can hold | 11.66, 9.78 | 69.3, 45.0 |
| Turns of 1 round | Any that can hold | 11.75, 9.82 | 72.1, 49.3 |
| Turns of 6 rounds | The same | 11.67, 9.70 | 67.8, 45.3 |
| Turns of 2 rounds, which need only the channels with requests | The same | 11.67 | 67.3 |
| Whatever is free; priority after 2 incomplete rounds, or when idle | The same | 11.73, 9.85 | 71.8, 49.3 |
| The same after 4 | The same | 11.58, 9.68 | 61.6, 43.9 |
| **The same after 8** | The same | **11.52, 9.70** | **58.3, 41.2** |

Waiting for complete neighbourhoods was expected to save repeated pulses, and saved nothing. Fixed turns keep locks idle that their owner does not use, and every
change of sides idles a border for half a round.

All of these rows, like the prototype, had a fault that no score showed. A train ran while a cleared neighbour was reserved by the other partition and optimized, so
its verdict had to name that loop as a possible relay. Now such a train waits, as does screening beside a reserved noisy neighbour. With that and with annealing,
the two fleets cost 4.8% and 6.8% more than with one planner instead of 1.5% and 3.8%, and take 66.7 and 45.4 hours.

**Borders cost duration more than held time.** A loop at the edge of a border works only half of the time, and a sweep ends with its slowest resource. A fleet that needs
most of its week with one planner could miss the deadline because of a cut. It can raise `partition_loop_count`, but nothing does that automatically.

## Results

At 40,000 loops, eight partitions held each loop for 9.82 hours, one planner for 9.89, and eight fleets of 400 loops for 8.93 to 11.00, with a mean of 9.83. So the
target of at most 15% above 400 loops is met with the scripted detector, but one planner met it too. The expected 4% from annealing mostly went into the borders, or
the single planner already anneals its sparse later rounds; that was not separated. The sweep took 63 hours instead of 48, and all plans took 404 CPU-seconds instead of 248.
What partitions gain at this size is a longest plan of 3.6 s instead of 25, and rounds that do not end together.

The real detector pays more for a border. Two fleets of 800 loops, each cut in two, held 8.3% and 13.6% longer, and took 33 and 50 hours instead of 23 and 21.
Washouts were half or more of the excess: 840 and 927 loop-hours instead of 648 and 672. Probably a sender repeats its washout for the receivers that another partition had reserved, so
deferring it as trains are deferred is the next thing to try. The run of 50 hours had requests for a time of day, which can cost a day, but its duration was not traced.

On three real nodes with etcd, a ring of 24 loops in three partitions was mapped without a violation while the leader's node was killed.

[Later runs](border-costs.md) found another cause of the borders' cost.

## Changes that are faster than a plan

At 40,000 loops with 1.2 changes a second, only one of eight partitions planned a round in 4.5 minutes. No test had shown it, because a computation takes no virtual time.
With 10 s for each computation and between changes, a simulation had its first round after 800 s, and has it after 240 s without these three faults:

- A runner took the demands of a later fleet version for stale ones, and waited for the next reconciliation to rebuild them. It now leaves them out of the round. This was the first guess, and fixing it alone did not help.
- It recorded a loop that had left since its version as absent. That counted as a return, which restarts the driver's step and discards all plans in progress.
- Each step reset the start times, so only the first partition started.

A real return still restarted the step; see [owners](partition-owners.md).

## Spreading the rounds

Spacing every round was rejected without a run: the spacing that fills a cycle is at full utilization, so it would delay each short round of the tail.
Only partitions without a recent round are spaced. They drift apart afterwards, which is harmless. The gain in a node's throughput has not been measured.

Rounds that never leave a gap had three side effects. Each has its own fleet version under churn, so an analysis process would have kept a copy of the fleet for each partition; it now gets a round's part.
A guardrail between two rounds kept the reaction time of the later assignment, and now keeps the shorter. A worker's hourly garbage collection still looks for a gap, and runs during holds after 800 s.

## What remains for 500,000 loops

Planning is not the next limit. A hundred partitions need about 300 CPU-seconds in a cycle of 2,700. The leader's memory and its work for each fleet change were,
so [owners](partition-owners.md) now plan the partitions.

**Workers that load only their partitions.** [Less than this was built](routed-agents.md). A worker needs `Partition.topology` for its sessions, and the rounds that reserve any of its resources. So the round's header needs the numbers of the partitions that it touches,
and the fleet a stored snapshot for each partition. An agent is redirected to one of several workers of its partition. A grant must wait until the worker knows the presence of every guardrail on the sender's
resources, which is within the second ring of loops that `Partition` already has.
