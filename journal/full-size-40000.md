# The second sweep of 40,000 changing loops

## The question

[The first](full-size-data-groups.md) was cancelled with 1.1% of its pairs open, at 64% more held time a loop than 400 loops. Do [moving borders](moving-borders.md), [batches of leases](lease-batches.md)
and [fewer washouts](held-time-at-full-size.md) let one end, at no more than 15%?

**It did not end in the time that we had, and it cost 40% more.** We cancelled it after 58 plant hours, with 375 of 2.1 million pairs open. Their number was halving every 2.5 hours, so nothing had stalled.
At that rate, it would have ended near hour 80. Eight pairs had ended as `irregular_response`; de830d9e later fixed one cause of that.

The fleet was `generate_scenario.py --loops 40000 --churn 0.001 --seed 80043`, at speed 40 with 10 readers. Commit 47a2d807 ran with its default partitions on ten worker nodes of 8 cores,
a control etcd and two data groups of three members with 4 cores each. Between hours 5 and 9, a worker node and a group's member lost power, a control member and a worker node were cut off for 30 s, and a worker node was paused for 20 s.
At hour 45 we turned off the batches for new loops and the screening, and then drained four worker nodes, in about 2 minutes each.
Other guests took 1% to 18% of a worker node's time. The load machines lost 2% to 13%, and three of them over 40% for a minute.

The cancellation [did not finish](bugs/sweeps/churn_delays_cancellation.md) until we paused the fleet changes.

`vantra scenario score` and `score_run.py` agree on these:

| | |
| --- | --- |
| Overlapping pushes, stale tokens, contaminated verdicts, holds over their cap, short rests | None |
| Recall, with open pairs as misses; false detections | 99.7% of 50,068; 48 of 2,065,532 |
| Fleet changes, by the former | 9,897 applied and none lost, after 0.5 s of real time in the median and 14 s at most |
| **Violations** | **231 pairs without a verdict**, after further loops had left. **Nine skipped fleet changes**, which may be those of our pause; we did not check. |

## Where the time goes

The limit is one planner without voids, at 6.9 held hours a loop and 32 hours. That is the mean of three whole simulations of 400 loops with the same churn and commit (seeds 80051 to 80053).

| decided pairs | one planner of 4,000 loops, hour | the first sweep | this one |
| --- | --- | --- | --- |
| 50% | 4.5 | 14 | 12 |
| 90% | About 10 | | 26 |
| 96% | 14 | 52 | 33 |
| 98.5% | 18 | 62 | 40 |
| 99.98% | | | 58 |

| plant hours | a partition's cycle, against 0.75 hours | from a round's end to its last analysis, median | void experiments |
| --- | --- | --- | --- |
| 0 to 10, with the faults | 1.31 | 0.25 hours | 5.3% |
| 10 to 20 | 1.13 | 0.29 | 1.0% |
| 20 to 30 | 1.01 | 0.25 | 1.5% |
| 30 to 42 | 0.91 | 0.08 | 3.2%, mostly late pushes |
| All | | | 2.6% |

From hour 10 to 27, a worker node spent 21% of its time in workers, 20% in the detector, 11% in the kernel and 43% idle. So the partitions waited for their spacing and for bursts of analyses, not for the nodes' total capacity.
The last pairs were confirmations and sizing trains. We did not trace single ones.

| held hours a loop | this sweep | the first | an ideal sweep of 4,000 |
| --- | --- | --- | --- |
| First looks | 3.59 | 3.82 | 3.29 |
| **Washouts** | **1.36** | 2.64 | 0.53 |
| **Confirmations** | **2.29** | 2.47 | 1.12 |
| Retests of the mean | 1.06 | 1.16 | 1.07 |
| Others | 1.33 | 1.59 | 1.00 |
| All, by the plans | **9.64** | 11.7 | 7.0 |

## What stands in the way

**Confirmations are the largest excess, and we had predicted the wrong cause.** We blamed voids, but with a quarter of them confirmations cost almost as much. Their bystanders held for 2.0 hours a loop, against 0.84 with one planner of 400 loops.
Waiting for alignment took 23 loop-hours, where those simulations predict about 900. So trains were probably seldom aligned, and we have not found out why.
The candidates are the agents' `can_align` on real processes, the share of voids above which a partition stops aligning, and a partition's share of the false-alarm pool.
The factor of 40 is also the speed, so the account's unit should be checked first. The next step is to count the aligned trains of a small run on real processes.

Washouts follow the cycle's length, which at speed 40 is set by the nodes. In real time, the analyses of a round take under 2 minutes.
