# Unfinished pairs, and a cost that does not grow

## Problem

A second week discarded the open pairs' evidence and ended as the first did. Six sweeps of an unchanged fleet each cost more than the first.

## Evidence

A channel keeps its readings while a pair on it is undecided for lack of time. The next full sweep keeps that channel's whole model, and
restarts only the other senders' tests. Age counts from the start of the first sweep behind the evidence, with a limit of 20 days. With 21, the
jitter of a weekly start would decide whether a fourth sweep may use it.

Readings refer to senders by index. When one joins, they are renumbered, and it is recorded as having optimized unobserved, so that it
cannot pass for noise. When one leaves, they are dropped.

Giving up early used to be final, so it applied to work that did not fit the deadline. Two more sweeps can now finish that work, so the limit is
three deadlines.

## Who goes first

The first design removed every request that competed with a carried one before the planner saw it (commit 26f999b). It failed under a
held limit. The carried pairs lay on one saturated resource, and for 100 hours about 8 of 30 allowed loops held. The planner now ranks carried
jobs first and fills the rest.

| Design | Varied seed | Without a verdict after one sweep | After two |
| --- | --- | --- | --- |
| Competing requests removed | 210 | 14.5% | 4.6% |
| The same | 301 | 36% | 11% |
| Ranked in the planner, with a later planner and detector | 318 | 3.1% | 0.04% |

The rows are single runs, and not a controlled comparison: with the later planner, seeds 210 and 301 finish in one sweep.

## Growth from sweep to sweep

Held loop-hours of `generate_scenario.py --exact-effects --seed 1`:

| Long delays are screened | Sweeps 1 to 6 |
| --- | --- |
| For good, after one fit | 2,003, 1,988, 2,243, 2,171, 2,214, 2,231 |
| While a coupling's current fit has one (a later detector) | 2,004, 1,950, 2,149, 1,972, 2,020, 1,987 |

The third sweep still paid. A weak former coupling had one noisy look, fitted as a time constant of 509 s and a delay of 75 s, and it still counted
as confirmed. Now only a confirmation of the same sweep turns the policy on.

The other cause remains. Couplings below `min_effect` accumulate, from 791 to 869 coupled pairs in those six sweeps, because one is resolved
only by a bound below its earlier effect. Each costs a train every week. That offsets what a later sweep gains from its known spectra and lags.
On six new seeds, the mean of sweeps 2 to 6 was 0.987 to 1.022 times the first, and 1.002 on average. The target was at most 1.

## Where a later sweep's time goes

Held loop-hours of `generate_scenario.py --exact-effects --loops 100 --seed 1`, at cb7086f:

| Rounds | Sweep 1 | Sweep 3 |
| --- | --- | --- |
| Until every test has had its first look | 303 | 264 |
| From then until under 60 retests are open | 94 | 116 |
| The rest, mostly trains | 47 | 45 |

Known spectra and lags shorten the first pass, but it leaves more retests: 1,076 against 845. A former coupling's first look costs nothing
to speak of, since its pulse serves the sender's other receivers, and 97% of the pairs are uncoupled.

Each row is the total of sweeps 3 and 4 on seeds 1 and 2, against 1,845 loop-hours. Differences of under 1% are noise.

| Change | Cost |
| --- | --- |
| A former coupling's other effects need a bound below its largest effect, not below their own | +1.2% |
| A train is sized for the mean of the earlier effect and the new estimate, if that is larger | +0.5% |
| Both | +0.1% |
| That train, and a former coupling is a suspect from 1 standard error, not 2 | −0.4% |
| Neighbors without a coupling are forgotten, and `must_hold` is decided again | +0.7% |
| First looks ask for 1.3 times the deficit | +1.9% |
| For 0.77 times | +6.2% |
| A former coupling below 0.8 times `min_effect` is screened like any pair ([diff](sweep-weak-couplings.diff)) | −2.7% |
| That, with the fourth and fifth rows | −2.7% |

The guess was that former couplings waste screening looks and trains. They do not. Only dropping the weak ones saves anything, and that was
rejected. It clears a confirmed coupling without a bound below its earlier effect and without a look at its time of day, which the contract
requires. The maps had 8 to 16 fewer coupled pairs, and one of the four sweeps missed a coupling of at least `min_effect`.

Without any of them, at d7f2197, 400-loop seeds 61 to 63 gave 1.000, 0.991 and 1.007, with every pair decided. So the target is still missed on one of three.
Their coupled pairs grew by 9% to 11% in six sweeps.

## A sender whose pushes keep failing

Each retry held all of its receivers. It now gets one request at a time, until an experiment completes. One of 8 loops always fails:

| Void reason | Held loop-hours before | After |
| --- | --- | --- |
| None | 29 | 29 |
| `late_push` | 51 | 40 |
| `owner_veto` | 63 | 37 |
| `late_grant` | 86 | 47 |
| `agent_restarted` | 257 | 92 |

Fewer retries were not tried again: [sweep-driver.md](sweep-driver.md) shows that they abandon pairs under random faults.
