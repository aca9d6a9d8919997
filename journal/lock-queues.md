# The tail of a sweep is the queue of its busiest lock

## Problem

90% of the pairs were decided by hour 12 to 15, and the last at hour 37 to 40. We believed that the last pairs took one step in each round.

## What they waited for

We logged, for every pair and round, which rule had a request and whether it was served. The last 20 senders of three sweeps mostly had a request in every round, and were
served in few of them. They were queued. **A sweep lasts about as long as its busiest lock's leases, divided by 0.55 to 0.85.** That fraction cannot be much higher: first looks and
trains hold all members of a resource, and those rest for 15 minutes after 30.

| hours of the busiest lock | members | first looks | retests | confirmations | sizing | total | sweep hours | held loop-hours |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 400 loops, seed 5221, before | 38 | 3.2 | 8.9 | 4.5 | 5.6 | 22.2 | 40.1 | 4,587 |
| The same, with cheaper washouts and sizing, the shared false-alarm pool, and the last variant of group A below | 42 | 3.2 | 9.1 | 2.9 | 2.5 | 17.7 | 27.5 | 3,195 |
| 400 loops, seed 5222, at 74581f1c | 46 | 3.6 | 12.4 | 3.6 | 4.8 | 24.4 | 32.5 | 3,244 |
| 400 loops, seed 5223, at af8e688e (30.8 hours and 3,029 at 74581f1c) | 49 | 3.8 | 13.7 | 3.3 | 5.1 | 25.9 | 32.9 | 3,024 |
| 150 loops on one feed, seed 5231, at 74581f1c | 150 | 9.5 | 67.3 | 16.2 | 25.2 | 118.2 | 141.8 | 5,469 |

Two smaller causes remained. A washout waited behind its sender's queued train, and so always came last. And about one test in 15 of those that an outlier or a late response keeps open
needed 5 to 27 rounds, with one pulse in each.

## What each change gained

`generate_scenario.py --loops 100`, seeds 5201 to 5203. The variants of one group continue from the same state after the sixth round. One run varies by about 3 hours and 5% of its held time, mostly with
the number of sizing trains, so **no difference of these means is separated from chance**. The counts of rounds per test are.

| group | change | sweep hours | mean | held loop-hours, mean | tests with 5 or more rounds |
| --- | --- | --- | --- | --- | --- |
| A | None | 25.0; 33.4; 22.2 | 26.9 | 803 | 24; 32; 34 |
| A | **Washouts go first, and a train that does not fit after one waits** | 23.4; 29.3; 21.8 | 24.8 | 789 | |
| A | That, with wider pulses from the fifth look on, and the next row's deferral | 25.7; 28.9; 23.2 | 25.9 | 798 | 21; 27; 31 |
| B | Washouts first, and **a saturated lock defers no test's pulses beyond its queue** | 27.0; 28.2; 23.1 | 26.1 | 772 | 26; 29; 23 |
| B | That, and **2, 4 and then 8 pulses from the third look on** | 25.1; 30.2; 23.3 | 26.2 | 785 | 10; 10; 10 |
| C | **The repeats only on locks with under two rounds of work** | 22.6; 29.6; 22.3 | 24.8 | 789 | 20; 28; 34 |

The repeats end the long series, but they are not free: on the three busiest locks, those retests take 2.0 to 4.3 hours instead of 0.8 to 2.4. With C they take 1.0 to 1.9.
C was then compared with B in whole ideal sweeps of new fleets. It was shorter in the mean, and cost no more. Most of each difference is again that of the sizing trains.

| sweep hours (held loop-hours) | B | C |
| --- | --- | --- |
| 70 loops on one feed, seeds 6101 to 6103 | 53.8 (1,138); 57.3 (1,170); 49.0 (1,044) | 54.8 (1,092); 48.7 (1,107); 48.5 (1,123) |
| 100 loops, seed 6111 | 30.9 (844) | 25.4 (764) |

Merging the trains of one probe on one resource saved 4% of the confirmations' held time in one pair of runs with the scripted detector.

## What failed

| attempt | result |
| --- | --- |
| Wider pulses for a test that stays open | The check of coincidences gains from each edge, not from a pulse's width. One test took 27 rounds. Doubling from the fourth look on cost 6% more held time, and no sweep was shorter. |
| Repeats without exception | They outlasted the interval between an owner's vetoes, so no hold completed. They now stop after an interrupted hold. |
| Washouts first, without a last resort | A dwell time widened a train until it did not fit after the washout of a look that had joined it. Neither was ever planned. |
| Long jobs first on the busiest locks | 27.5 hours against 28.1 |
| Retests priced at 5 loops, not 2.8, for wider pulses | 28.2 hours against 28.1. At 10, one feed of 80 loops took 63 hours against 67. |
| Trains as urgent as retests, and never waiting for their lock's screening | 27.8 and 39.7 hours against 29.5 and 33.8 |

## What stands in the way

Idle time is 3% of the held time, and settling outside of washouts under 4%. So the planner has little left to save; the rest is what the detector requests.

- **30 hours at 400 loops** holds for a busiest lock of up to about 20 hours. Sizing trains decide it: each takes a whole hold of its sender's locks, on a plant without slow parts, and they now end most sweeps.
- **95 hours and 4,000 loop-hours on one feed** need its 118 hours of leases cut to about 75, since that lock is already busy for 83% of the sweep. Sizing takes 25 and the checks of outliers 24. Of the held time,
  bystanders take 2,177 loop-hours, which only another kind of confirmation avoids.
- That sweep fits its deadline, so it is not [rationed](couplings-first.md), and half of its couplings are confirmed only after 81 hours.
