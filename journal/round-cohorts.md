# Cohorts, saturated locks and overloaded sweeps

This continues [round-planner.md](round-planner.md). Figures are from `IdealSweep` with a week's deadline on varied fleets
of tuning seeds (201 to 232, and those of 301 to 364 whose fair bound exceeds a day). Each is one run per fleet, compared
with a run of the same fleet and detector; a ratio over several fleets is their geometric mean. One hard fleet varies by 10%
between runs, and by 50% if a lag policy changes. [docs/hold-cost.md](../docs/hold-cost.md) has the result on unseen seeds.

## Problem

At e847266, 13 of 47 such fleets had over 2% of their pairs open after a week. Held time was spread evenly: first looks
14% to 56%, retests 10% to 28%, references and settling 13% to 26%, neighbours up to 39%. The duration was not. It was 2 to
12 times the fair bound's, and single rounds showed why:

| fleet | what its rounds did |
| --- | --- |
| 210: 64 members, 30 may hold | Each round took the densest 30, a different set each time. First looks took 83 hours of the largest lock, against 60 for the bound's whole sweep. Late rounds held 5 to 10 hours of a possible 36. |
| 214: mixed and slow channels | Jobs were inserted by urgency, so long retests for one receiver came first. They collided with every first look, and annealing displaces only a lock's owners. A round placed 30 of 704 jobs. |
| 229, 231: slow, correlated channels | Retests repeated a pulse with gaps as wide, in which the lock stayed taken: 73 and 91 hours of it. |
| 353: holds of 15 minutes | One resting member made a whole resource infeasible for the round. |
| 332: more work than a week | Slow retests and fast ones had equal priority per cell, and trains came last. |

## Earlier prototypes

Measured on e847266 before this work. Held neighbours took 20% to 46% of five hard fleets' time, and 5% of the channels took
39% to 65% of the retests and trains.

| change | result |
| --- | --- |
| Perfect subtraction of neighbours (tuners explore 1% of their range) | Dense and mixed: 5,823 to 3,152 h. Dense and capped: open couplings 1,032 to 30. Four other hard fleets 7% to 36% less, mixed 400 loops 15%, sparse fleets 2% to 9%. |
| One wide pulse per job | 11% less over 10 paired runs on 4 fleets; 8% less to 18% more on 8 others |
| Fixed receivers, rotating senders | Seed 210: open pairs 1,845 to 982. Worse on 211. |
| No hold of reporting neighbours on a resource above the held limit | Seed 210: open pairs 1,845 to 1,361 |
| Fit expensive spectra sooner | 7% to 10% less on two fleets, none on a third |
| Group requests by lag | Seed 214 finishes; worse on 205 |
| Four resources per round in the first pass | Mixed 400 loops: 5,791 h in 95 h, to 4,847 in 162. Four small mixed fleets: 15% less to 12% more. |
| Couplings first from the start | Seed 210: open couplings 632 to 437, open pairs 1,895 to 3,020 |
| Separate passes for fast and slow channels | 8% to 22% more on 400 loops, 14% to 19% more with mixed channels |
| A first look that spends 85% of the miss budget | 11% less, but 8 of 21 kinds of signal miss over 10% |
| Fill idle capacity; staggered starts; hold no neighbour | No gain |
| Hold only neighbours that the sender reaches; ignore cleared senders' pushes | Up to 10% and 14% less. Rejected: they weaken P6 and P5. |

## What each change gained

The first five rows have the detector of e847266, and the rest have the learned neighbour model.

| change | fleets | held time | duration |
| --- | --- | --- | --- |
| Defer repeated pulses on a saturated lock | 6 slow or dirty | 0.90 | 0.83 |
| Then split requests by pulse width, not by total need | the same | 0.95 | 0.76 |
| Insert jobs by urgency per cell | 4 mixed | 0.94 | 0.99 |
| Fixed parts, and only whole cohorts | 5 capped | 0.97 | 0.94 |
| Admit cohorts until 15% of their requests collide | 4 mixed | 0.94 | 0.97 |
| All of these, on the new detector | 12 of all kinds | 0.91 | 0.77 |
| Rank cohorts by their last receiver's rest, and wait for it | 14 capped or mixed | 0.98 | 0.96 |

With the first five alone, open pairs after a week fell from 31% to 6% on seed 210, from 37% to 5% on 301, and from 41% to
none on 318. Mixed 400 loops went from 5,682 h in 89 h to 3,979 in 112, of which the neighbour model gave about half.

A collision limit of 7% cost the same as 15%, and 50% cost 3.5% more. On 200 mixed loops, 30% cost 4% more for no shorter sweep.

### Sweeps that do not fit

| open pairs; couplings not found | seed 332, of 8,302 and 1,112 | seed 319, of 6,828 and 858 |
| --- | --- | --- |
| Cohorts and single pulses | 1,578; 509 | 473; 130 |
| A late sender's jobs are worth their progress, and fast cohorts go first | 264; 73 | 225; 57 |
| Late trains do not wait for their channel's screening | 144; 36 | 186; 20 |

Seed 317 fits either way. It paid 1% and 6% for these, and had half of its couplings after 68 and 53 hours instead of 106.

### Frequent faults

The last loops of a sweep receive all of a scenario's faults, so `--harsh --faults --loops 16` is a model of that phase.
These are whole simulations of 6 to 8 of the seeds 1 to 8.

| pulses narrow once fewer than this fraction of the experiments complete | pairs open after a week, median |
| --- | --- |
| Never | 27% |
| 0.35, as at e847266 (which itself left 17%) | 18% |
| 0.7 | 4% |
| 1.0 | 2% |
| 1.4 of them, down to 0.15 of their width | 11% |

They then narrowed from 0.75, where experiments were also divided; a [measured hazard](sweep-tail.md#sizing-experiments-by-the-hazard) has replaced that. Shorter or longer rounds, and more or no redundancy, changed
nothing. [sweep-tail.md](sweep-tail.md) had only tried to narrow them less.

That was tuned on one kind of fleet, and it broke `test_constant_faults`. With two loops nearly every experiment is voided, so
pulses stayed at their floor, and the pair was given up before they decided it. That scenario on seeds 0 to 23:

| narrowing starts at; floor | runs with an undecided pair | 16 loops: open pairs, median |
| --- | --- | --- |
| e847266, with its detector: 0.35; 0.25 | 0 of 20 | 17% |
| 0.35; 0.25 | 11 of 20 | 18% |
| 0.75; 0.25 | 16 of 19 | 4% (at 0.7) |
| The same, but 0.72 for trains | 9 of 18 | 2.5% |
| 0.75; 0.5 | 7 of 20 | |
| 0.75; 0.6 | 2 of 20 | |
| **0.75; 0.71, which keeps half of a pulse's information** | 0 of 24 | 3.5%, and up to 24% (6 runs, at 0.72) |

## What failed

| attempt | result |
| --- | --- |
| Defer every repeated pulse once a lock is saturated | A few hard tests saturate a lock by themselves, and then got one pulse each per round: seeds 215 and 221 ran to the deadline. Pulses are now deferred only while the lock stays full. |
| Trains first near the deadline, whatever they need | Seed 301, whose capacity is the limit: open couplings 92 to 168 |
| Small jobs always fill the capacity beside cohorts | 1.5% more, and no shorter |
| Lower the value of a job whose loops have other work, so that it waits to share | 1% less, 5% to 20% longer |
| Price retests higher (4 loops, not 2.8) | No gain |
| Separate cohorts for the mixed channels of a slow resource | 23% less to 25% more on four fleets |
| Share trains up to a ratio of 5, not 1.8 | No change in held time |
| Shorter trains (margin 0.9, not 1.5) | 3% more, with 17% more trains |
| Trains as urgent as retests | 8% more; half of the couplings only 8% sooner |
| Staggered starts on every fleet | 1% to 2% more on unmixed, uncapped ones |

[round-cohorts.diff](round-cohorts.diff) applies to 0b25831, and has most of these variants as switches in the variable `X`.

## Requests that need several holds

`choose_pulses` gives almost no credit for serving a small fraction of a request, so a fallback picks the width there. We tried
to remove it by limiting each request's need to what one job can serve ([round-pulses.diff](round-pulses.diff), for e1d12f9).

| held loop-hours, `IdealSweep` | gain per cell below 5% | **gain per hold below 50%** | limited needs, no fallback |
| --- | --- | --- | --- |
| Combination 3115, mean of 4 fleets | 1,749 | 1,210 | 1,777 |
| Combinations 4062; 4066 | 373; 372 | 359; 323 | 332; 303 |
| Varied 718; 702 | 2,782; 1,199 | 2,806; 1,169 | 2,992; not run |

Also charging a pulse for the part of a hold that it leaves unused gave 1,927 on three fleets of 3115. The likely reason is that
the cost function charges for gaps, which other senders fill on a saturated lock. The fallback therefore stays.

## Left

- On densely coupled fleets a quarter of the held time is trains and their required neighbours, which P6 needs.
- A collided or unread first look returns with few receivers. With mixed channels, those and the retests cost as much as
  the whole first pass. Choosing receivers inside the annealing would address it, and was not built.
- A job gains value from every neighbour that it shares, so one channel with 18 to 41 falsely noisy neighbours took most of the
  rounds of seeds 204 and 226. The detector now limits those; the planner has no bound of its own.
- A fleet whose bound exceeds a week stays unfinished: seed 305 (218 h) left 40% of its pairs and 69% of its couplings.
- Varied seed 210 with 60 loops, of which 15 may hold, leaves 206 of 3,540 pairs open after a week, 92 of them coupled. It clears
  no coupling. Its fair bound needs 94 hours of one lock.
- Annealing does not displace a job that only collides.
