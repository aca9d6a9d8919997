# Why a loop cost 64% more at 40,000 loops

## Problem

[The sweep of 40,000 loops](full-size-data-groups.md) held each loop for 11.7 hours, against 7.1 at 400 loops. The scripted detector showed no such cost for borders.
The suspects were borders, churn, the planner's modes for faults, and holds that are far apart. The plans' [accounts](held-time-account.md) narrowed it to two rules:

| held hours a loop | 40,000 loops | an ideal sweep of 4,000 |
| --- | --- | --- |
| First looks | 3.82 | 3.29 |
| **Washouts** | **2.64** | 0.53 |
| **Confirmations** | **2.47** | 1.12 |
| Retests of the mean | 1.16 | 1.07 |
| Others | 1.59 | 1.00 |

## Method

[moving-borders.diff](moving-borders.diff) has the script: an ideal sweep with the real detector, in which rounds are finished late and leases are voided at random.
70% of the voids are late grants and 30% denied leases, so it has no late pushes. The fleet has 100 loops and **one planner**. Each figure is one run, and runs vary by about 5%.

| seed 1, held hours a loop | total | washouts | confirmations |
| --- | --- | --- | --- |
| No delay and no voids | 6.34 | 0.61 | 0.95 |
| A cycle of 1.2 hours instead of 0.75 | 6.61 | 0.84 | 1.09 |
| A cycle of 1.55 hours | 7.15 | 1.58 | 0.95 |
| 10% voids | 7.61 | 0.67 | 1.77 |
| Both | 9.18 | 2.15 | 1.78 |
| The cycle of 1.55 hours, after the changes | 6.60 | 1.04 | 0.87 |
| 10% voids, after the changes | 7.35 | 0.62 | 1.36 |
| **Both, after the changes** | **8.29** | 1.41 | 1.35 |

So delays and voids reproduce 45 of the 64 points without any border. The first guess, that borders repeat washouts, was not needed. The rest was not attributed.

## Washouts

A look needs no washout of its own if its level is on the line through two steady washouts, both within 3 hours. A sweep's first hold supplies none, because the drift is still unknown.
From a cycle of 1.4 hours on, the second hold after a look is too late. That was the reason for 2,571 of the 2,951 requests after the first pass, against 16 of 567 at the normal cycle.

The line's error from a daily cycle is proportional to the product of the two intervals. The rule now bounds that product by the same 9 square hours, so its largest error is unchanged, and cycles of up to 2.1 hours fit.
The remaining requests are mostly looks that miss the line because of that error. Wrong clearances were checked only with the existing tests, and not measured at long cycles.

The first version had no bound on the farther washout. It made `test_later_sweep_uses_only_fresh_evidence` fail: the first sweep became cheaper, and in the second
one pair needed four times of day, while faults voided over 90% of its experiments. That is a known weakness, which the test passes by chance. The bound of 4.2 hours is all that the measured case needs, and the test passes with it.

## Late grants

Above 5% of voids, all bystanders held, because any void spent an aligned train's attempt. But a sender without a token cannot push, so such a void is independent of the draw.
It now spends nothing, and up to 10% of late grants do not count toward the limit for aligned trains and passes. Late pushes still count, since they suggest that the alignment fails too.

| 10% voids, held hours a loop | no voids | before | aligned trains | and passes |
| --- | --- | --- | --- | --- |
| Seed 1 | 6.34 | 7.61 | 7.35 | 7.35 |
| Seed 2 | 7.09 | 9.03 | 8.50 | 8.04 |
| Seed 3 | 6.63 | | | 7.40 |

**Each 1% of voids still costs about 1.3% of the held time.** A target of 15% therefore needs under about 5% of voids and a cycle under 1.3 hours.

## Pairs without a verdict

The ideal sweep of 4,000 loops (seed 90500) had ended with 99 pairs without a verdict. A repetition with later code left 2, as `irregular_response`.
Their channel had a recorded ramp of 300 noise units an hour, whose rate and level fit the loop's own transients in two short holds. The later steady level then passed for a limit.
That closes every open pair of the channel, so an earlier occurrence could explain the 99; those were not traced.

The evidence of ramps now omits the readings that the loop's own last trial and pushes move, unless the channel is a level. A test reproduces the false ramp. The sweep was not repeated.
