# Where the held time goes after the cheaper washouts, sizing and confirmations

Figures are means of ideal sweeps of `generate_scenario.py --loops 100`, seeds 5101 to 5104, one run each. The fair bound of the first three is 280 loop-hours. One run varies by about 4%.

| loop-hours | before | after | the change |
| --- | --- | --- | --- |
| First looks | 305 | 304 | |
| Retests of the mean and of delays, coincidences and further effects | 175 | 195 | Washouts had hidden some of them. |
| Washouts | 274 | 90 | [washouts.md](washouts.md#making-them-cheaper) |
| Confirmations | 260 | 181 | [false-alarm-pool.md](false-alarm-pool.md) |
| Sizing | 173 | 12 | [sizing-trains.md](sizing-trains.md) |
| Idle | 18 | 17 | |
| **Total; sweep hours** | **1,214; 39** | **804; 28** | |
| Couplings missed; false | 0 of 586; 0 of 737 | 0 of 586; 1 of 744 | |

The first column counts a job's whole time for one kind of request, and the second is the planner's account. The second also includes the other changes of the planner and the detector since then.

| each change alone | without | with |
| --- | --- | --- |
| Washouts, on the earlier code, in their first version | 1,214 | 940 |
| Sizing without bystanders, on the later code | 901 | 804 |
| Loans, on the later code | 904 | 804 |

## What stands between this and twice the bound

The sweep costs 2.9 times its bound. First looks alone are 1.1 times.

- **Bystanders, about 160 loop-hours.** A train holds about 25 loops for 2. With every attempt at a level of 0.2, trains still cost 163 in all.
  Aligned trials would, and were not built. A third of the trains' time is for couplings below `min_effect`, which are too clear to be cleared.
- **Retests, about 195.** 4% of the tests need one, and each holds two loops for its own references. Heavy tails cause 58 of them, through the check of coincidences.
- **Washouts, 90.**

## Later weeks

The second week costs 103% to 104% of the first (seeds 5101 to 5103, 5105 and 5106), where the aim was 90%. Its first looks are 11% to 13% cheaper, because the noise and the lags are known.
That shorter pass leaves more retests and supplies fewer free washouts, and each earlier coupling below `min_effect` must be confirmed again or resolved by a tighter bound.

Nothing else was found that stays valid. A clearance or a washout of last week says nothing about a coupling or a release that is new, and a coupled verdict needs randomized pushes of its own sweep.
Earlier prototypes gained 1% to 3% from sending known couplings straight to a train. Carrying over that an effect had no slow part would save about 2%, and was not built.

## Varied fleets

`generate_varied_scenario.py` with 60 loops, one ideal sweep each, after the changes:

| seed | multiple of the bound | largest part |
| --- | --- | --- |
| 6202 | 3.7 | First looks |
| 6203 (cap of 60 trials, held limit 25%) | 5.1 | Washouts, 39% |
| 6205 (level shifts, 12% coupled) | 5.2 | Confirmations, 31%; washouts after a shift that met a pulse by chance, 21% |
| 6207 | 3.3 | First looks |
| 6204 and 6208 (80% dirty channels) | over 6 and over 10; stopped before their ends | Spread over all rules. In one of two runs of 6204, requests for calibration took a third; the cause was not found. |

## Short caps

Under a cap of 20 trials, a retest held for 13 of them. Its delayed responses began after the hold, and its pulse had one reading as a reference, so the pair reached the round limit.
A retest that needs several holds now fills each, for its delay first. A longer reference alone did not help. Two of three seeds then finish; the third has a false own lag of 79 s, whose settling time leaves no room.

Late in a sweep, a sender's washout no longer waited for its train, and under a cap of 42 trials neither then fitted a hold. Up to 8 of 182 pairs stayed open. Such a washout always waits now.

## 400 loops

Whole simulations of `generate_scenario.py` at c9e94eea, one run each. No run has a violation in `score_run.py`.

| seeds 70201, 70202 and 70203 | held loop-hours | sweep hours |
| --- | --- | --- |
| The fair bound | 1,108; 1,103; 1,101 | 10.8; 9.8; 11.0 |
| Release 0.4.0, frozen | 4,650; 4,289; 4,158 | 41.1; 36.5; 34.6 |
| Frozen | 3,358; 3,098; 3,300 | 31.9; 27.4; 32.5 |
| `--churn 0.01`, with 447, 482 and 515 changes, all applied | 3,170; 3,061; 2,993 | 29.4; 30.7; 32.7 |
| Frozen, again at 41dfd9c0 | 3,275; 3,103; 3,242 | 32.0; 30.1; 31.7 |
| `--churn 0.01`, again at 41dfd9c0 | 3,135; 3,029; 3,002 | 28.8; 28.2; 31.1 |
| Seed 70201 with `--churn 0.01 --faults`: 288 faults and 602 changes | 3,455 | 39.6 |

A third of the pairs leave during a changing sweep, so it costs about 1.45 times as much for each pair that remains.

| seed 70201, frozen | loop-hours | |
| --- | --- | --- |
| First looks | 1,324 | |
| Confirmations; sizing | 795; 102 | 780 of them are bystanders. |
| Retests of the mean and of delays | 456 | |
| Washouts | 261 | |
| Event rates | 224 | |
| Idle time and handovers | 119 | |
| The rule on raw readings | 5 | |
| Others | 72 | |

Without the bystanders, the sweep would cost about 2,580, which is below the target of 2,800.

## 400 loops with aligned trials and independent rules

Whole simulations of seeds 80201, 80202 and 80203 at 97840cae, one run each, without a violation. Their mean is 3,015 loop-hours and 32.8 hours, which **misses 2,800 and 30**.
[Three other seeds](aligned-trials.md#results) met both at a slightly earlier commit, with 2,752 and 27.7. We did not run both commits on the same fleets, so the difference may be the fleets or the code.
The limit is the fair bound, about 1,100 loop-hours and 10.5 hours for such fleets.

| loop-hours | 80201 | 80202 | 80203 |
| --- | --- | --- | --- |
| First looks | 1,272 | 1,407 | 1,364 |
| Confirmations, of which bystanders | 440, 331 | 479, 364 | 594, 444 |
| Sizing | 51 | 191 | 176 |
| Retests of the mean and of delays | 451 | 439 | 478 |
| Washouts | 227 | 263 | 246 |
| Event rates | 111 | 138 | 158 |
| Idle time and handovers | 93 | 118 | 114 |
| Others | 82 | 73 | 79 |
| **Total** | **2,727** | **3,108** | **3,209** |
| Hour by which half of the pairs had their verdict; 90%; 99%; all | 4.2; 9.5; 18.4; 30.3 | 5.7; 11.7; 24.2; 34.5 | 5.8; 11.6; 21.4; 33.7 |

With `--churn 0.01`, seed 80201 cost 2,730 loop-hours in 32.8 hours. Seed 80202 with `--churn 0.01 --faults` cost 3,490 in **60 hours**, with 398 faults and no violation.
It has no control with faults alone.

Two thirds of the duration is still the tail. Bystanders that cannot align to a lagged response, and sizing for which everyone holds, are what separates the two costlier fleets from the target.

## 400 loops at 1dd92f24

Whole simulations of `generate_scenario.py` with new seeds, one run each. `score_run.py` finds no violation. The mean is 2,708 loop-hours and 28.1 hours, which **meets 2,800 and 30**, and is 2.4 times the fair bound.
These are other fleets than the ones above, so the difference may partly be the fleets.

| seed | 44101 | 44102 | 44103 |
| --- | --- | --- | --- |
| Held loop-hours; the fair bound | 2,721; 1,088 | 2,666; 1,138 | 2,736; 1,131 |
| Sweep hours; the fair bound | 27.7; 9.3 | 28.2; 9.8 | 28.5; 12.2 |
| Couplings missed | 1 of 602 | 0 of 539 | 0 of 548 |
| False detections | 0 of 22,694 | 0 of 22,793 | 2 of 23,271 |

| mean loop-hours | total | receiver | bystander | settling | sender | other |
| --- | --- | --- | --- | --- | --- | --- |
| First looks | 1,299 | 1,265 | | 22 | 12 | |
| Confirmations | 451 | 69 | 336 | 3 | 33 | 10 |
| Retests of the mean | 406 | 283 | | 49 | 70 | 5 |
| Washouts | 192 | 30 | | 145 | 16 | 1 |
| Idle time and handovers | 93 | | | | | 93 |
| Event rates | 89 | 47 | | 20 | 21 | |
| Sizing | 72 | 22 | 29 | | 20 | |
| Others | 106 | 79 | | 14 | 12 | 1 |
| **Total** | **2,707** | 1,795 | 365 | 251 | 185 | 111 |

First looks alone are 1.2 times the bound. Twice the bound is 470 loop-hours away, which is more than all bystanders take. The screening after a sweep adds 40 loop-hours.
With `--loops 150 --mixed-channels`, seed 44106 cost 2,697 loop-hours in 87 hours, against a bound of 666 and 20, without a miss or a violation.
