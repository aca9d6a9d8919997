# Lags that the own loop does not show

Superseded by [one model for screening](screening-model.md).

## Problem

Without an own response, twice the declared lag was assumed. Behind an undeclared lag of 60 s, all 360 couplings at
`min_effect` were cleared, and 99% if the own response was merely weak (10 noise units). The simulated plant gave
a channel one lag, which hid two more wrong answers. With a lag per coupling, at 30 noise units:

- 96% were cleared when the neighbour had 60 s and the own loop none.
- 86% were cleared when the neighbour had none and the own loop 90 s. The misfit passed for noise and enlarged
  `min_effect`.

No data rules out an arbitrarily slow effect, so a clearance needs a bound.

## Options

Fleets of 10 loops on one resource (`IdealSweep`), 84 couplings per case. Effects are in noise units.

| option | result |
| --- | --- |
| Fit every response at the bound | An isolated pulse at any shorter time constant is estimated at 1.0 to 1.55 times its effect. But 88% of fast effects of 30 were cleared, through the noise unit. |
| Add free terms for no lag and for a third of the bound | Within 15% for time constants on near-white noise, but 22 to 49% less information. The term for no lag alone costs under 1%. |
| Screen at the declared lag first, then the cleared pairs at the bound | The first pass learned a wrong noise shape: 73% of slow effects of 8 stayed undecided. Fast effects of 2 were cleared 14% of the time. |
| Fit the neighbour's lag with the own-lag search | It excludes early readings to gain likelihood, and found delays of 30 to 105 s where there were none. Confirmations then failed 8 times. |
| **The bound, no lag, and a neighbour's lag fitted by the screening regression** | 6% or less cleared from no lag up to the bound, and none at 8 to 500. |

A bound of 180 s first seemed too long for the default cap of 1,800 s: even with a measured lag of 150 s plus a delay of
30 s, 62% of strong couplings were open after 150 rounds. The figures of this section are for 120 s.

Giving no uncoupled verdict without a declaration was not built. It does not cover an understated lag, and it
would leave every existing monitor-only channel unmapped.

Generated fleets of 100 loops went from 424 to 533 held loop-hours with one monitor-only loop, and from 422 to 705
with five; the sweep took twice as long. Fleets of 400 loops whose channels all respond did not change: 1,738 before
and 1,746 after, and 5,389 and 5,418 with `--harsh`.

On a random walk, a pulse at the bound carries almost no information, and 94% of pairs were open after 150 rounds.
Such a channel now searches for fast couplings only, finds 90% of them, and ends the rest as `unknown_lag`.

## The length of the default bound

At 120 s, an undeclared lag of 180 s cleared 36 to 46% of the couplings. Misses are from fleets of 10 loops, with 108 to
450 couplings. Costs are means of three generated fleets of 100 loops, five of them monitor-only, whose own holds count
here (`IdealSweep`).

| bound | cleared at 180 s | held hours | sweep hours |
| --- | --- | --- | --- |
| 120 s | 37% | 652 | 48 |
| 150 s | 19% | not measured | |
| 180 s | 8.7% | 1,034 | 93 |
| **200 s, a ninth of the cap** | 4.0% | 1,097 | 108 |
| 225 s | 5.1% | 1,170 | 92 |

A ninth of the cap leaves room for settling, a pulse and both references. A drifting channel now falls back to 120 s before
it searches for neighbours (see below), which took six such fleets from 1,172 to 1,019 hours. Then 3.2% of 432 couplings
were cleared at 180 s, and 3.7% at 150 s plus a delay of 30 s.

This moves the limit and does not remove it: at 300 s, 54% are cleared, and a channel that falls back keeps the old limit.
So each uncoupled verdict records the lag that it covers.

`benchmarks/hold_cost.py --loops 100 --seeds 11 12 13 --generator exact_effects monitor_only_fraction=0.05` gave 511, 572
and 735 held loop-hours before, and 665, 709 and 875 after. Its sweeps went from 40, 46 and 177 hours to 68, 78 and 97.
That includes the changes of the next section.

## Exploring neighbours that pass for drift

Fault schedules 9840 and 35736 ended with `unknown_lag`, and 94 ran out of experiments, on channels with little drift.
The first guess was that the noise shapes lacked a long correlation time. That was wrong. A coupled neighbour explored
during the holds, and its steps, which can last several of the receiver's trials, fitted a random walk. It did not hold
because it was not screened yet, or because the restart at the bound had discarded its estimate. Under that noise shape
each test took dozens of holds, so the neighbour's turn never came, and the bound was given up for good.

The reproduction uses generated fleets of 7 to 9 loops with 40% of the pairs coupled (`IdealSweep`). One loop does not move
its own channels, and has 5 s trials in half of the fleets. In the second set, it is also monitor-only in half of them.

| option | fleets with an undecided pair | in the second set | most experiments for one pair |
| --- | --- | --- | --- |
| Before | 15 of 400 | | 120 |
| A restart keeps the suspects holding | 0 of 400 | 7 of 300 | 45 |
| That, and the noise is learned again once | | 2 of 300 | 45 |
| That, and exposed readings lose weight | 0 of 400 | 0 of 300 | 45 |
| **Suspects keep holding; search for fast couplings, then return to the bound** | | 0 of 300 | 28 |
| The same, with nine times the variance for exposed readings | | 0 of 300 | 30 |

Returning to the bound without remembering the suspects still failed on two of the sparser fleets. Longer runs showed
three more causes, each now fixed:

- A neighbour's lag of 237 s, fitted to noise, was nearly collinear with the bound and widened every error.
- Neighbours that held anyway counted toward the limit on unscreened ones that hold (1 of 1,500 fleets).
- The search skipped a sender that was a suspect on another channel (1 of 800).

At 6207f44, none of 800 new fleets had an undecided pair. Of 52,000 new fault schedules, 2,132 have a channel without an own
response and trials under 15 s. Those were run before the last fix (657 of them before the last two), and none left a pair
undecided. The others were not run, apart from 546 with such a channel at any trial period, which passed.

A channel that really drifts pays for the retries. Fleets of 10 loops on a random walk went from 103 to 350 held hours,
and their couplings without a verdict from 7.4% to 1.4%.

## A neighbour that differs from the own loop

Screening every channel at the bound takes several times the hold time, so a verified own lag still stands for the
neighbours'. A push whose residuals fit a much slower or faster lag is retested. After four such holds the channel
restarts with a bound. Neither case above is cleared any more. A slower neighbour of 15 noise units still is, in
31 to 58% of cases depending on the residual threshold, which trades against CPU time on bursty channels.

A neighbour of `min_effect` that is twice as slow as the own loop shows too little of its effect, and too little of its
shape to be recognized. Each miss rate has 360 couplings. Costs are held loop-hours, as means of three fleets (`IdealSweep`).

| option | cleared at 60 s, own lag 30 s | at 20 and 10 s | at 180 and 90 s | 400 loops | 60 loops, `--harsh` |
| --- | --- | --- | --- | --- | --- |
| **The own lag** | 42% | 15% | 69% | 1,767 | 943 |
| Size and fit pulses at twice the own lag | 5.0% | 6.4% | 7.5% | +43% | +66% |
| Clear against 0.75 of `min_effect` | 5.0% | 3.3% | 10% | +63% | +34% |
| Size pulses at twice the lag, and clear against 0.8 | 5.0% | 2.5% | 21% | +43% | +42% |
| The same with 0.85 | 9.2% | 3.9% | 33% | +31% | +33% |
| A bound of twice the own lag | not measured | | | +95% | |

Learning the lag from a confirmed coupling and reopening its channel was not built. Of 98 cleared couplings in 220, 73 were
on a channel with no confirmed one, so at least 33% would remain.

None is adopted. Each costs at least 31% more, and covers only a factor of two: nothing for a loop whose own response
is immediate. `max_lag_seconds` buys that cover for one channel, and the verdict states the lag that was tested.

## What failed

- Taking one own pulse without a response as proof that there is none. On a densely coupled grid, exploring
  neighbours hid it, and the sweep took 500 loop-hours instead of 30. Only a quiet hold now counts.
- A neighbour that resumed exploring passed for one edge of a delayed own response, and 6 to 8% of effects of 50
  were cleared. A delayed or weak response now needs both edges.
