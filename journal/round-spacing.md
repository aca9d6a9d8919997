# Spacing the rounds of partitions

## The question

A sweep of 40,000 changing loops had never run to its end. On five nodes it was bound by their processors. Does it finish on ten, with the etcd members on machines of their own?

All runs had `generate_scenario.py --loops 40000 --churn 0.001 --seed 80042` at speed 40, ten worker nodes of 8 cores, members of 4 cores, and 10 readers.
Single machines lost up to 60% of their time to other guests, and which ones changed within a minute. So the differences below include that noise.

## The problem

**More nodes made it worse.** With one etcd of five members (87fea58a), the rounds lost 5% to 25% of their experiments in the first cycle, and 11% to 40% in the third.
A grant has under a second at this speed. We stopped the run at hour 7.

| what we saw | cause |
| --- | --- |
| Seven of eight rounds finished within 0.02 plant hours of each other, although their holds had ended up to 0.25 hours apart. | Analyses were served in the order of arrival, and those of changed receivers waited for the same reconciliation. |
| The next rounds then started within 0.3 hours. They asked for 500 leases a second, and the median grant took 125 to 200 ms. | Only a sweep's first rounds were spread. |
| The throttle for late grants then deferred every analysis until all holds had ended. | So it aligned the rounds further. |
| etcd spent 20% to 80% of its time in the steps of a compaction. | A growing database under 256 MB was compacted every 5 to 30 s, and each compaction took longer than that. |

## What we tried

| commit | change | void experiments of the rounds |
| --- | --- | --- |
| 7193588a | Two data groups, the earliest round's analyses first, and starts at least 0.6 cycles apart in sum | 15% to 89% in the first cycle |
| The same run | Late grants had widened the spacing to 3 cycles. | **0% to 3%** |
| dc247ea5 | Also: the first rounds start 1.9 cycles apart, the control etcd is compacted every 2 minutes in steps of 2,000 keys, and workers batch their reads of it. | 1% to 18% in the first cycle, and 1% to 6% in the second, at 1.7 cycles |

We expected the data groups alone to fix it, and they did not: the control etcd still compacted continuously, and 30,000 agents moved to their partitions' nodes during the first grants.
The order of analyses was not measured alone.

## Decision

Each round of 1,000 holds or more has an interval from its start, in which no other such round starts. A save delays its plan to the first free interval,
so two owners cannot choose the same one. The intervals add up to 0.6 cycles, plus one for each 3% of late grants among the last 8,000 experiments, and at most 3.
That addition first followed a round's holds. Late in a sweep, rounds hold as many loops for half the experiments, and a cycle still took 1.25 hours, so it now follows the experiments.

We chose feedback over a fixed rate of grants, because that rate depends on the disks and on the other guests. In real time a grant has 30 s, so the spacing stays at 0.6 cycles.
The controller is proportional, so it settles at 1% to 3% of late grants on an overloaded store, and not at none. After a quiet cycle it allows a burst again.

An experiment still costs the control etcd about six entries: its grant, two renewals, its release, and a read and a write of its sender's hold.
Requests are merged only within a worker, so more workers merge less.
