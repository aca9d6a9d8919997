# Lags that the own loop does not show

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

A bound of 180 s was too long for the default cap of 1,800 s: even with a measured lag of 150 s plus a delay of 30 s,
62% of strong couplings were open after 150 rounds. The default is 120 s.

Giving no uncoupled verdict without a declaration was not built. It does not cover an understated lag, and it
would leave every existing monitor-only channel unmapped.

Generated fleets of 100 loops went from 424 to 533 held loop-hours with one monitor-only loop, and from 422 to 705
with five; the sweep took twice as long. Fleets of 400 loops whose channels all respond did not change: 1,738 before
and 1,746 after, and 5,389 and 5,418 with `--harsh`.

On a random walk, a pulse at the bound carries almost no information, and 94% of pairs were open after 150 rounds.
Such a channel now searches for fast couplings only, finds 90% of them, and ends the rest as `unknown_lag`.

## A neighbour that differs from the own loop

Screening every channel at the bound takes several times the hold time, so a verified own lag still stands for the
neighbours'. A push whose residuals fit a much slower or faster lag is retested. After four such holds the channel
restarts with a bound. Neither case above is cleared any more. A slower neighbour of 15 noise units still is, in
31 to 58% of cases depending on the residual threshold, which trades against CPU time on bursty channels.

## What failed

- Taking one own pulse without a response as proof that there is none. On a densely coupled grid, exploring
  neighbours hid it, and the sweep took 500 loop-hours instead of 30. Only a quiet hold now counts.
- A neighbour that resumed exploring passed for one edge of a delayed own response, and 6 to 8% of effects of 50
  were cleared. A delayed or weak response now needs both edges.
