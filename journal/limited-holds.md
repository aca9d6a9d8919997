# Varied fleets: held limits, washouts and mixed channels

This continues [shorter-holds.md](shorter-holds.md) and [round-cohorts.md](round-cohorts.md). Fleets are those of `generate_varied_scenario.py`.
There is one run per entry, and one fleet's held time varies by about 8% between runs. Seeds 34001 to 34012 were used for tuning.

## Problem

We saved ideal sweeps every 12 hours, and printed the next round's jobs and the reason for each requested washout.

| fleet | what its rounds did |
| --- | --- |
| 34003: 64 members, 30 may hold | Each train filled the limit with its own set of loops, and a loop holds once in a round. So trains excluded each other. |
| 34007, 34011: caps of an hour or more | A washout preceded every first look, so each lock idled for the first 70 of 240 trials. That was 19% of the held time of 34007. |
| 34005, 34006, 34010: short caps and cohorts | Over a third of the uncovered looks had two or more steady washouts, but over three hours away. Most of those levels lay on one line. |
| 34010: mixed channels | One or two jobs can run at once in the whole fleet. Retests for two receivers took that time from the first looks, once for each of the sender's resources. |
| 34006: one channel with a recorded load | One sender was refuted, so all 39 loops held for every look on that channel: 533 of 3,341 loop-hours. |

## Changes, and what each gained

Ideal sweeps unless stated otherwise. A **replay** repeats only the planner on a saved sweep, and takes each served request as closed, until 1% are left.
It takes seconds and varies by 3%, but ignores new requests and free washouts.

| change | measure | without | with |
| --- | --- | --- | --- |
| Trains above the held limit share one set of loops (`train_cohort.py`). It is a greedy union of the channels' required neighbours, filled with other members. | 34003: confirmations in a round of that resource | About 5 | 18 to 19 |
| Passes replace those trains. | The same | 18 to 19 | 15 to 34, mean 23 in five rounds |
| Senders push during the first washouts (`washout_filling.py`). | Loop-hours of `first_look` settling: 34007; 35015 | 152; 128 | 64 to 91 in eight runs; 73 |
| | 34007: loop-hours of `release` settling, which the early senders add | 19 | 29 to 49 |
| Other requests use the capacity beside a cohort, unless they collide with first looks. | 34007: sweep hours | 42 and 50 | 38 to 46 in four runs |
| Three distant washouts on one line cover a look (`drift_lines.py`). | Uncovered tests at hour 36: 34006; 34005 | 4,250; 3,100 | 2,500; 2,550 |
| A sender's retests wait for its first looks on mixed channels. | 34010: open pairs | 3,528 at hour 75 | 3,197 at hour 70 |
| Bystanders align under a held limit, and still count toward it. | Replays, loop-hours of confirmations: 34005; 34007 | 218; 139 | 153; 110 |
| A refuted sender waits for the retests of three others. | 34006: neighbours' loop-hours for `raw_readings` | 533 | 119, in a run that differed in other ways too |

The line is new evidence for a clearance, so we measured how often it covers a masked look. The levels had a ramp, a random walk and a daily cycle of 0 to 40 noise units, with 3 to 7 washouts in 40 hours.
It covered at most 1.5% of the masked steps of 10 noise units, 0.25% of those of 20, and 9% of those of 6, which is the tolerance of the local drift.
That applies only if the look was masked and all of those washouts were steady. Under a large daily cycle the line rarely fits, so it gains little there.

P6 is unchanged. A verdict names every loop that neither held nor aligned, for a pass as for a train.

## Results

| fleet | kind of run | before: loop-hours; hours | after | remark |
| --- | --- | --- | --- | --- |
| 34003 | Whole | 3,230; the week | 3,380; the week | 805 of 808 couplings instead of 57%, and 52 open pairs instead of 1,388 |
| 34010 | Whole | 2,340; the week | 2,477; the week | 175 of 176 couplings, and 520 open pairs instead of 2,452 |
| 34007 | Whole | 817; 48 | 743; 41 | |
| 34005 | Ideal | 2,683; 93 | 2,587; 82 | Before the alignment |
| 35014, a new seed | Ideal | 2,569; 152 | 2,005; 107 | Cap of 15 minutes, limit of a quarter |
| 35015, a new seed | Ideal | 1,418; 35 | 1,416; 40 | Cap of an hour, no limit. Sizing took the gain. |
| `generate_scenario.py`, seeds 35401; 35403 | Whole | 2,921; 32 and 2,750; 30 | 2,939; 31 and 2,748; 26 | With other changes of the detector |
| `--loops 40 --harsh --faults --seed 35402` | Whole | Not run | 2,599; 163 | 5.7 times its bound. No pair open, and all 40 couplings. |

The first three figures before are from [shorter-holds.md](shorter-holds.md).

### New fleets

[docs/hold-cost.md](../docs/hold-cost.md#varied-fleets) has eight whole simulations of the seeds 44001 to 44012 at 1dd92f24. They cost 2.2 to 13.6 times their bounds, and **5.3 in the geometric mean, which misses 3.5**.
They found 2,369 of 2,385 couplings, and none left over 1% of its pairs open. None was run before these changes.

- We stopped 44001, 44004 and 44010 after 9 to 20 CPU-minutes, and did not start 44007. Three of them have mostly mixed channels, and 44010 has dense couplings under a short cap and a held limit. So the targets of 99% and 2% are not shown for twelve fleets.
- Sizing took 59% of 44008, which has disturbed resources and irregular noise. Held neighbours were 1,454 of those 1,550 loop-hours, as for step tests. We have not traced that.
- Four fleets ended before the deadline with 3 to 6 pairs that have no verdict. We did not record their reasons.

## What stands in the way

| target | obstacle | measurement |
| --- | --- | --- |
| 3.5 times the bound | The bound overlaps a loop's holds for all of its resources. Under a held limit or with mixed channels, each resource needs its own hold. | First looks alone cost 1.5 to 1.9 times the whole bound in 35014, 34007 and 34010. |
| The same, and the week | Under a cap of 60 trials a washout takes 50. A receiver that records all of it sees two or three pulses in a hold. | `release` is 36% of 35014 and 26% of 34010. |
| The same | A train holds or reserves every member of its resource, where the bound holds only the coupled ones. Lagged channels and mixed trials cannot align. | Confirmations are a third of 34003, at 1.4 loop-hours for a coupling. |
| The week | With mixed channels, about one job runs at a time. | 34010 holds 15 loops in the mean, of the 30 that may. |
| The week | A hold of 15 minutes and a rest of 15 leave a lock whose members all hold idle for half of the time. | 34006 ran about 3 trains in 30 minutes from hour 90 to 117. One channel with recorded noise then took 50 hours. |
| 2,280 loop-hours for 400 loops; 95 hours for 150 loops on one feed | Nothing here changes their rounds. | See [shorter-holds.md](shorter-holds.md#what-stands-in-the-way) and [saturated-locks.md](saturated-locks.md#what-stands-in-the-way). |

## What failed

[cohort-order.diff](cohort-order.diff) applies to about cd92071e and [sparse-rounds.diff](sparse-rounds.diff) to 479c693d. They have most of these as switches, and lack the imported modules' drafts.

| attempt | result |
| --- | --- |
| No washouts before first looks | 34007 cost 854 loop-hours instead of 799, with 196 for `release`. |
| Filled first washouts under a cap of 104 trials | 36 trials remain on each side, and jobs pack badly into them. Settling was 138 of the first 470 loop-hours of 34005. |
| Continuing a started cohort, so that its washouts are near its looks | A small cohort has too few holds. 34005 had 1,813 looks with only distant washouts, against 1,440. |
| Also keeping each sender's jobs in one hold | On 60 mixed loops, 885 looks had no washout instead of 296, and the first pass took longer. |
| Washouts only after all retests of their locks | 34005 had 952 open pairs at 2,574 loop-hours, against 787 at 2,097. Batches did not make them cheaper. |
| Retests that wait for first looks on every channel | 34005 had cost 2,717 loop-hours with 102 pairs open. They now wait only on mixed channels. |
| Filling beside a cohort despite collisions | The rounds of 34010 became twice as long, with fewer first looks. |
| A round of shared trains that also admits its members' retests | Short jobs collided with the trains, and some rounds ran none. |
| Receivers that record only a washout's end even if the reverse pair is open | Replays gained 7% to 19% of `release`, but an ideal sweep of 60 mixed loops gained nothing: 226 loop-hours, against 228 before any of these changes. |
| One part of a resource for each round's retests; one set of loops for all trains under a limit | Replays of 34003 gained 3% to 10%, and the others nothing. |
| Rounds that are longer by one washout; more urgency; other thresholds for a dense cohort | Within 5% in replays, in either direction |

We first took a saved sweep for one that can be continued. Its plant had lost its couplings, so we used saved sweeps only to inspect and replay the planner.
