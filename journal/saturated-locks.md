# One lock for hundreds of senders

## Problem

One feed of 150 loops took 129 to 145 hours, where the target is 95 and the fair bound 38. One sender pushes at a time, so the sweep lasts as long as that lock's jobs and its idle time.
We logged every job of an ideal sweep (`generate_scenario.py --loops 150 --single-feed --seed 32150`), and charged each to its most important request.

| hours of the lock (jobs) | before | after |
| --- | --- | --- |
| First looks | 9.3 (371) | 9.3 (371) |
| Retests of the mean | 28.8 (902) | 21.7 (793) |
| Retests of delays | 3.0 (175) | 0.8 (26) |
| Checks of coincidences | 7.2 (571) | 6.8 (316) |
| Pulses after washouts | 4.0 (241) | 2.5 (172) |
| Other looks | 4.3 | 3.7 |
| Confirmations | 26.6 (350) | 25.4 (314) |
| Sizing | 23.9 (66) | 8.1 (57) |
| **Jobs; the part of them in which a sender pushes** | **107.1; about 70** | **78.3; about 56** |
| Idle within rounds: settling and references at their ends, and gaps | 7.8 | 8.0 |
| Between rounds, while the members rest | 10.2 | 9.5 |
| **Sweep hours; held loop-hours** | **125.1; 3,966** | **95.8; 3,623** |
| Hour by which half of the pairs were closed; 90%; 99% | 14; 70; 95 | 14; 60; 82 |
| Hour by which half of the couplings were confirmed; 90% | 76; 92 | 60; 79 |

So the lock is busy, not waiting. Settling, references and washouts overlap other senders' jobs. A first look leaves about 7% of its tests open, and each pulse has 300, so
every probe is pushed again, and a full probe about five times. The last of those pushes served one or two requests. Each sizing train took 80 trials for one pair.

## Design

A lock of over 64 members is **saturated** (`planning/rounds/saturation.py`). Smaller ones, and all under a held limit, are planned as before.

| change | why |
| --- | --- |
| A sender's trains follow its own retests, not those of the whole lock. The last few retests of a probe wait for its train, which serves them. | A train of 16 cells tells about as much as a pulse of 8. It closed 77% of the retests of the mean that joined it, against 86% for their own pulses. |
| An aligned train holds no neighbour that merely lacks a retest. | Its level holds beside any relay. A third of the pairs are open when trains now begin, so all loops would hold. |
| A trial of the lock costs as much as 30 loops holding, in the schedule and in the choice of widths. | The lock idled to save a few loops' idle time. |
| Trains for which all members hold wait until they fill a round, and are charged for the rest that follows. | Each such round leaves the lock idle for 15 minutes. |
| A suspect holds for the retest of its probe. | It takes no time of the lock, and a better estimate shortens the train. |
| One pulse of 1.5 cells replaces a sizing train, with priority. Neighbours with a response hold for it. | Other senders push in its references. [This had gained nothing](sizing-trains.md#one-pulse-instead-of-a-train-on-a-busy-lock) while all trains ran last, with no work left to fill them. |
| No look is requested while a washout leaves a noise unit in doubt. This applies to every fleet. | Each hold opened one more test of the waiting pairs, for the 50 hours until that washout. These were most "retests of delays". |

No rule of the detector changed. The plants of [W4](bugs/detection/W4.md) with a slow part were sized beyond two errors in 35 of 120 runs with pulses, in 34 with trains and the other changes, and in 31 without any.
An earlier block of 96 runs, in which the lock's price also narrowed the looks of its three loops, had 20 against 11.

## What each change gained

Ideal sweeps of that fleet, each continued from the same state near the end of the first looks. **There is one run per entry, and runs of one design differ by about 3 hours**, and by 10 in their sizing trains.
The later rows also have the shorter washouts and wider checks of coincidences of [another change](held-time.md).

| change | measure | without | with |
| --- | --- | --- | --- |
| Earlier trains that serve retests and hold fewer neighbours | Hours of jobs other than sizing | 83.2 | 76.2, with 31 pairs open |
| A price of 30 in the schedule, against 10 | Idle hours within rounds | 8.4; 8.6 | 5.7 |
| The price in the choice of widths | Hours of retests of the mean, with observers | 28.6 | 25.1 |
| Observing suspects | Hours of confirmations | 24.6 to 29.9, mean 27.0 in eight runs | 22.6 to 25.6, mean 24.4 in five |
| No looks while the unit is in doubt | Hours of retests of delays | 2.5 to 4.5 | 0.4 to 2.3 |
| Sizing pulses | Hours of sizing | 17 to 25 | 6.8 to 10.1 |
| Their priority | Sweep hours | 96.5; 95.5 | 95.8; 94.0 |
| Batches of held trains | Hours between rounds | 11.1 | 8.2 to 11.2; not separated from chance |

## What failed

| attempt | result |
| --- | --- |
| Receivers that take turns, so that the lock works during rests | Not built. Every receiver must see every first look, so two groups need each pulse twice: 18.6 hours of jobs instead of 9.3 and 6.4 of rests and references. In later rounds the loops rest in turn already. |
| Observing suspects, to prevent sizing | 41 to 58 pairs were sized, against 46 and 55. We kept it for its shorter trains. |
| [First looks of three trials](saturated-locks.diff), which a single spike cannot imitate | Checks of coincidences took 7.6 and 8.1 hours, against 7.9. |
| Wider retests (later ones priced at 5 loops) | 29.3 hours of them against 28.1. |
| [Aligned trains sized by the variance of their evidence](saturated-locks.diff), from 6 cells | Confirmations took 24.6 to 28.4 hours, against 26.6 and 27.7. |
| Trains that also wait for every visible response of their probe | 348 trains against 336. |
| Counting the retests that wait for a train among those for which it waits | A deadlock: senders with many couplings waited until hour 99, when every train becomes urgent. |
| Aligned trains instead of passes on a rationed lock | Under a deadline of 50 hours, 442 of 584 couplings by hour 32 against 546, for 2,212 loop-hours against 2,680. The couplings come first, so the passes stay. |
| Passes first on a lock that fits its deadline | Under a deadline of 84 hours, which rations it, the sweep was no further at hour 82, and had cost 4,478 loop-hours against 3,245. |
| Withholding any look at a waiting pair while the unit is in doubt | That pair could be the one whose washout ends the doubt. Up to 36 of 24,000 pairs then had no request, and ended undecided. |

## Results

Whole simulations of new fleets of 150 loops at 9cfef0be, one run each. Every pair has a verdict, and `score_run.py` finds no violation. Three other fleets had taken 4,029 to 4,266 loop-hours and 129 to 145 hours.

| seed | held loop-hours (bound) | sweep hours (bound) | couplings missed | false detections |
| --- | --- | --- | --- | --- |
| 33001 | 3,762 (1,283) | 98.8 (37.1) | 3 of 520 | 1 |
| 33002 | 3,736 (1,310) | 102.3 (38.3) | 3 of 642 | 3 |
| 33003 | 4,104 (1,294) | 107.8 (37.3) | 0 of 543 | 0 |

**The mean of 3,867 loop-hours meets the target of 4,000, but one fleet does not. The mean of 103 hours misses 95.**

Larger feeds were run only **before these changes**, at 87fea58a, as ideal sweeps of seed 33001 with `benchmarks/crowded_sweep.py`. Both are [rationed](couplings-first.md).

| members | 80% of the couplings confirmed by | at the end of the run | held loop-hours | false detections |
| --- | --- | --- | --- | --- |
| 300 | Hour 59 | Hour 168: 2,079 of 2,084 couplings, and 13,113 of 89,700 pairs open | 23,076, of which confirmations 13,201 | 6 |
| 500 | Hour 108 | Hour 147: 5,097 of 5,527 couplings, and 119,038 of 249,500 pairs open | 45,737 | 15 |

With the changes, the 300 members were run only to hour 34, where they had 559 couplings for 6,365 loop-hours, about as many as before. Twice the 103 hours exceed a week, so we do not expect them to finish.

## What stands in the way

- **Retests and confirmations, 60 hours.** The bound gives a probe one push that stops when its last test does. A round's pulses are fixed before its readings exist, so each further step is a new job with its own gap and edges.
  A train lasts as long as its weakest suspect needs, and over a quarter of the couplings are below `min_effect` but too clear to be cleared.
- **Rests during the first looks, 6 hours.** Each member must hold for all of them, and may hold for only two thirds of the time.
- **The ends of rounds, 11 hours.** Rounds of one resource cannot overlap. In a whole simulation, the analyses and the next plan add about 5 trials to each.
