# No sweep of 20,000 or more loops was seen to end

Status: open

**Found by** the [runs at scale](../../../docs/scale.md). Both were stopped after 65 of their 168 plant hours, with 2 and 124 pairs open, and without a record of those pairs.

**Trace.** We logged every round of 1,000 simulated loops (`scenario generate --seed 811`, no faults), and each request once 12 pairs were left. All 59,068 pairs had a verdict after 35 rounds and 26 hours.
From hour 9 on, the open pairs fell in every round, by 15% to 60%. The last ones were suspects in their trains, and a confirmed slow coupling in its three sizing trains. No round stalled or was wasted.

**[Larger runs](../../sweep-time.md#at-the-limits)** in virtual time ended too. 4,000 loops (240,956 pairs, no faults) had every verdict after 75 rounds and 53.6 hours. From 150 open pairs on, at hour 41, their count fell in every round,
and none waited for a time of day. The last rounds held the 67 members of the largest resource for its trains. 2,000 loops with 69 pauses, partitions and crashes of nodes ended after 49.9 hours. The end depends on the largest resource:

| members of the largest resource | 26 | 48 | 55 | 67 | 150 |
| --- | --- | --- | --- | --- | --- |
| sweep hours | 24 | 37 | 50 | 54 | 158 |

A larger fleet has a larger largest resource, so an end after hour 65 needs no stall. That is an inference from today's code, which holds longer than that of the two runs.
One kind of [wasted round](planned_hold_end_cancels_round.md) did show, under `max_held_fraction`. It is newer than those runs.

**On separate machines,** [a sweep of 40,000 loops](../../full-size-40000.md) was cancelled at hour 58 with 375 open pairs, whose number was halving every 2.5 hours.

**Open.** Rarer causes need more pairs to show, so this does not rule out a stall in the two runs. They also had late pushes, which these had not. Their limits are unchanged: a sweep gives each open pair a reason at its deadline.

**Test.** None shows it: each of these fleets ended, so no remaining defect is known that a test could show. `benchmarks/scale/measure_sweep.py` repeats the large run, and `vantra suspects` lists the open pairs that look coupled.
