# Why some sweeps leave pairs open

This continues [round-cohorts.md](round-cohorts.md). Figures are single runs of `IdealSweep` on tuning seeds, from 8e78773 on.

## Slow channels with correlated noise

Signal combinations 3109, 3115 and 3188 left 39, 40 and 134 of 182 pairs open after a week. Each has 14 loops on one resource, a
time constant of 90 s, correlated noise of twice the white noise, and 36 couplings of exactly `min_effect`.

We computed a perfect scheduler's duration from the fair bound's pulse designs. Each of the 28 probes pushes until its last
receiver's test stops, and each coupled probe gets one train at the level of 0.007 that 13 pairs allow. Holds of 30 minutes
lose a third to settling and references, and each needs a rest of 15 minutes.

| hours | 3109 | 3115 | 3188 |
| --- | --- | --- | --- |
| Lock time for screening at twice the own lag; for trains | 81; 15 | 91; 18 | 83; 18 |
| Both, with references and common rests | 212 | 238 | 250 |
| The same at the own lag | 89 | 100 | 114 |

So a week is about too short. The contract allows the own lag only after confirmed couplings have shown it, and those come last and
are too weak to show much. The second row is a yardstick, not a strict bound: staggered holds fill a part of the rests, and five
fleets of 3115 finished after 164 to 221 hours without a deadline. Screening took their first 95 hours, with 51 to 85 of a round's 177
cells pushed. Trains took most of the rest, at one of 96 cells per round, because up to 12 of the 14 loops must hold for each.

| change | result on fleets of 3115 |
| --- | --- |
| None | 221, 170, 164, 179 and 203 hours; 40, 1 and 0 pairs of the first three open after a week |
| Charge a hold 2.5 pulse widths for references, not 1 (A) | 189, 160, 158, 245 and 190 hours |
| A, and references of at most 1/24 of a hold | 36, 33 and 25 pairs open |
| A, and a late train serves all retests of its probe | 21, 0 and 10 open |
| A, and a late job pays more for a delayed start (W) | 217, 209 and 163 hours |
| A and W, and late trains have no priority | 209, 227 and 192 hours |
| `max_hold_seconds` 7200 | 164 hours; 193 for 3109 and 199 for 3188 |

No change to the planner is separated from chance, so none was kept. [sweep-completion.diff](sweep-completion.diff) has them for 8e78773, as
switches in the variable `X`.

## Four defects

| symptom | cause | change | result |
| --- | --- | --- | --- |
| Fault schedule 936936 gave up a pair after 8 failed trains. | The receiver has a slew limit, and its nonlinear own response switched at one end of each ramp. With edges at the midpoints, a lag of 16 s was fitted as 4 s with an error of 1%. The rest of each own transient passed for a neighbour's effect, delayed by 276 s. | The time constant is fitted to the decays after the ramps. | The seed passes. With ramps of 100 s, 4 of 20 lagged channels had a lag of 0, and none has now. |
| Varied seed 206 ended with a pair that had neither a verdict nor a reason. | Under an undecided lag policy, a test cleared the slower range, while missing readings left its own range without a bound. | A pair stays open until the ranges that its verdict states are cleared. | Every pair is decided. |
| Varied seed 207 spent 35 hours on one uncoupled pair. | A false slow response had the least deficit, which one pulse of one trial serves. 130 of those could not refute it. | After 24 experiments, each look is a trial longer and covers every delay. | From a snapshot, 1 or 2 rounds in each of 4 runs, against over 29. |
| Two channels took a third of varied seed 204's cost. | Their recorded noise has bursts, and was calibrated between them. The unit may rise only on readings during which all known neighbours hold. Bursts made 20 or more of those at a time, so it stayed 23 and 75 times too small. | If clearly most neighbours have logs and neither a curve nor a confirmation, only the others must hold, and the channel asks for that. | See below. |

For the first, giving every ramp a free amplitude in the only fit absorbed real delays: 11 to 21 of 40 synthetic lags were too short. One
amplitude for both ramps of a pulse failed on long ramps. The delay therefore still comes from the fit at the midpoints, and can be
up to half a ramp too long.

| held loop-hours (undecided pairs) | varied 204 | 50 loops, 5 with bursts, half may hold: two seeds | a fifth may hold |
| --- | --- | --- | --- |
| Before | 2,717 (136) | 814; 1,104 (95) | 915 (123) |
| Accept the unit if most current responses lack a curve | 2,310 (1) | 794; 558 | |
| Count withdrawn responses too | 1,840 | 512; 634 (17) | |
| The same, but only after the others have held | 1,840 | 600; 632 | 569 (12) |
| Hold only those others | 2,089 (1) | 447; 798 (11) | 577 |
| **Also require 200 logged readings per sender** | 1,915 | 447; 603 | 577 |

Undecided pairs were not recorded for the runs of 814, 794 and 558 hours. Without the last condition, the test also fired on all four fleets
of 30 loops with strong neighbours, before their curves were fitted. With it, it fired on none.

Other varied fleets, before and with the row above the last: 203 cost 1,162 and 1,232; 205 cost 2,505 and 2,386; 207 cost 1,927 and 1,938.
Seed 208 cost 2,285 and 2,799, and left 11 and 126 pairs after a week. In the second run, about 1,200 pairs reopened at hour 105, which we did not trace.

## What did not lower the cost

| change | held time |
| --- | --- |
| Eight times the annealing moves | 0.94 to 1.01 on 7 fleets, 0.99 on average, for about 10% more CPU time |
| A third of the urgency | 0.95, 1.01 and 1.02 |

## Result on unseen seeds

| | before | 4746d02 |
| --- | --- | --- |
| Varied seeds 701 to 732 (before: d7f2197): cost over the fair bound | 2.80 | 2.85 |
| The same: couplings not found; false detections | 102; 9 | 68; 6 |
| `--exact-effects`, seeds 701 to 703 (before: a910318): mean held loop-hours | 1,958 | 1,973 |

Both costs miss their targets, of 2.8 and of e847266's 1,952. The runs include all changes to the detector between those commits.

## Left

- Bursts during a pulse still count as a possible response and not as noise. On seed 205, twelve channels with recorded noise had at most
  a third of their true unit late in the sweep, and three such channels took 12% of the cost.
- A repeated misfit of an own transient can pass for the delayed effect of the sender that pushed before it, and failed trains do not refute that.
