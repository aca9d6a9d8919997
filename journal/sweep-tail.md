# The end of a sweep under constant faults

## Problem

A scenario's faults wait for an eligible target, so the last few loops of a sweep receive all of them: two crashes and
four pauses or partitions an hour. On a slow channel, a confirmation needs about half an hour of pushes.
[fault-schedules.md](fault-schedules.md) has the first attempts. Short repeated trains that
[carry their level](cfar.md), and ending futile rounds, then brought `--harsh --faults` from 399 to 607 sweep hours
down to 79 to 109 on seven of eight fleets. Those changes were measured only together. Seed 804 still took 171 hours.

## What that fleet waited for

Its slowest resource has 50 members, and takes 83 to 88 hours even if the faults stop at hour 45. It had 12 open
pairs at hour 113. From then on, many rounds ran to their planned end although their only sender had crashed. Futility was
checked only when a report arrived. With experiments back to back, one had always just ended and seemed to
need its closing reference, even if it had never started.

## Options

Six simulations of 400 loops (seeds 802, 803 twice, 804 twice and 807) ran to hour 45, and each option continued
from there with 2 or 3 planner seeds. The standard error of a mean is about 5 hours.

| option | runs | sweep hours, mean | on seed 804 | worst | held loop-hours |
| --- | --- | --- | --- | --- | --- |
| No faults after hour 45 | 6 | 74 | 83 to 88 | 88 | 6,077 |
| Unchanged | 12 | 125 | 148 to 192 | 192 | 6,331 |
| Narrow the pulses only to 0.7 of their width, not 0.25 | 12 | 128 | 141 to 226 | 226 | 6,334 |
| Divide experiments from 8% of voids on, not 25% | 12 | 111 | 115 to 143 | 143 | 6,266 |
| Fewer repeats per sender on a busy lock | 12 | 110 | 124 to 147 | 147 | 6,315 |
| **Check futility on a timer, and also when a lost experiment leaves a gap longer than a rest** | 18 | 106 | 109 to 137 | 137 | 6,287 |
| That, with the three rows above it | 12 | 107 | 112 to 139 | 150 | 6,245 |
| That, with fewer repeats, rounds of 120 trials and division from 15% on | 18 | 104 | 94 to 157 | 157 | 6,246 |

The planner changes added nothing measurable to the futility check, so none was kept. We had expected the narrowed
pulses to be the cause, because a crash narrows them although it does not depend on their width.

One further run left an uncoupled pair undecided. Each repeated train of a hold had started and failed its own
attempt, which used up the pair's 8 attempts. A hold now has at most one failed attempt per pair.

## Result

Whole sweeps took 134 hours on seed 804, and 92, 96 and 157 on the new seeds 811 to 813. After later detector changes,
804 took 133 hours and 813 took 159, so the margin to a week is small. Seed 813 spent its last 59 hours on 15 pairs.

Its pulses were narrowed to less than half of the lag, so we tried that floor again on 90 two-loop fleets with such
faults: 44 ± 3 hours at 0.25, and 42 ± 3 at 0.5. Two and three of those fleets left a pair undecided.

## With a deadline of a week

At cb7086f the open pairs of `--harsh --faults` halve about every 10 hours from hour 48 on, and two of three sweeps reach the
deadline. Their three undecided pairs are real couplings near `min_effect`, on channels with time constants of 89 to 145 s.
A train of four cells of 200 s rarely survives six faults an hour, and a crash also costs a rest of 15 minutes. The two pairs
that we inspected had only 13 and 15 counted experiments and most of their attempts left, so no effort limit ended them.

| option; one run per seed | sweep hours (undecided pairs), seeds 1; 2; 3 | held loop-hours, mean |
| --- | --- | --- |
| Unchanged | 168 (2); 168 (1); 150 | 6,360 |
| Divide and repeat experiments from 10% of voids on; narrow them from 25% as before | 168 (1); 136; 97 | 6,348 |
| Add four times the void fraction to the lateness, so that trains stop waiting sooner | 168 (1); 168 (2); 98 | 6,552 |
| Both | 168 (4); 168 (2); 117 | 6,553 |

[sweep-tail.diff](sweep-tail.diff) has both changes, for cb7086f. The lateness costs 3% and finishes no further sweep. Earlier division costs
nothing and is the one to try again, but three runs do not separate it from chance, so it is not adopted. The unchanged seed 3
had one open pair from hour 104 on. At d7f2197 the new seeds 701 to 703 take 168 (4), 168 (1) and 87 hours.

## Sizing experiments by the hazard

At e1d12f9, four of the seeds 1 to 5 reached the deadline. We had blamed long trains alone. A log of every round and every
tested train showed six causes.

| cause | evidence | change |
| --- | --- | --- |
| Pulses narrowed only to 0.71 of their width, and trains stayed whole below 25% of voids. | One pair's pulses of 630 to 900 s never completed in 37 hours. | `ComponentEffort` estimates the hazard h from the experiments that started. An experiment lasts at most 1.25 / h, and a block is divided into parts of sqrt(2.5 / (h × width)) widths. |
| A lease is granted 0.7 trials early. If it is later voided, it contaminates the closing phase of the experiment before it. | 23 of 26 contaminated experiments on 16 loops | One more cell after a job, where the expected loss exceeds that. |
| After a pause, the agent took the next lease and voided it as a late push, which spends the attempt. | 12 attempts in one run of 8 loops | The agent refuses before the grant. That does not depend on the draw. |
| An attempt ended after 8 trains, whatever its level. | Levels of 0.03 and 0.05 restarted at under 0.001. | It continues, up to 32 trains, while its level is above the initial one. |
| One job's parts filled a busy lock, so a receiver held for 80 minutes, and its crash lost them all. | In 25 hours of seed 1, about a third of the completed trains were tested. | A lock's jobs share the round, usually with one part each. |
| At the largest carried level, both edges of the last train still had to exceed that train's standard error. | Pairs stayed at a level of 0.6 for up to 9 trains. | The floor is the standard error over the attempt's trains. |

Each 400-loop run continued from a snapshot of the unchanged run, taken at 300 open pairs (at 1,500 for the second row of seed 2).
Seeds 1 to 5 are tuning seeds. There is one run per cell, and runs of one design differ by about 20 hours, so only the
total is separated from chance. The first four changes were measured together.

| sweep hours (undecided pairs) | seed 1 | 2 | 3 | 4 | 5 | 8 loops, `--exact-effects`, seeds 1 to 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 168 (4) | 168 (1) | 168 (1) | 168 (2) | 104 | mean 139; two unfinished |
| The first four changes, with trains of up to 2 / h | 168 (3) | 158 (1) | 135 | 138 | 81 | mean 98; all finished |
| Also shared rounds, and stronger trains at a large level | 168 (1) | 167 | | 137 | | |
| **Shared rounds, the pooled floor, and 1.25 / h** | 146 | 146 | | 124 | | |

| new seeds, whole runs | sweep hours (undecided pairs) | held loop-hours |
| --- | --- | --- |
| 821, 822 and 823 at e1d12f9 | 100; 167 (1); 167 (1) | 5,846; 6,249; 6,446 |
| The same at 2f574d4 | 128; 134; 107 | 5,974; 6,111; 6,341 |
| The two loops of `test_constant_faults`, 24 seeds | mean 40, worst 89; now 32 and 56 | |
| `--exact-effects` without faults, `IdealSweep`, seeds 1 to 3 | 25; 26; 20; now 26; 26; 19 | 1,970; 2,052; 1,853; now 1,975; 2,052; 1,848 |

Seed 821 got slower: it had one pair open from hour 90 on, a coupling of 0.7 `min_effect` whose narrowed trains were too weak.
The level of an attempt is unchanged. In 8,000 attempts per case at 0.04, with up to 32 trains of 4 cells on white and on
periodic noise, detections were 0.50 to 0.67 times the level.

| rejected | result |
| --- | --- |
| Trains of up to 2 / h, the optimum if information grows with the cube of the width | With every experiment lost, the estimate is ln(count) / length, about 2 / length, so nothing narrowed. Seed 2 tested no train for 37 hours. |
| Widths from the channel's pulse gains, discounted by the hazard | Those overrate short train cells. Cells of 60 s at a time constant of 135 s left 2 of 4 small fleets unfinished, before the late pushes were fixed. |
| Rounds of 360 trials with five times the redundancy | Mean of 98 hours against 96 on 8 small fleets |
| Stronger trains at a large level | Mostly cut again by the hazard; the pooled floor replaced it. |
| Staggered rounds from 1.5% of voids on | The busiest lock, a fast resource whose members have slow channels, is 73% busy until its first looks end, and 90% afterwards. Seed 2 was about 4 hours ahead at hour 40, in one run. |
| Testing the cells of a train that completed before its fault | Not built: P2 and P5 forbid evidence from a voided lease. |

## Left

- A pair that needs a time of day gets about eight rounds a day. Seed 2 once lost all of them, and left the pair undecided.
- A receiver's crash loses all readings of its hold, and the hazard does not count that.
- Faults that waited during a rest hit the first push, whatever its length. They raise the estimate for short experiments.
