# Estimating a channel's lag

## Problem

A pulse that is short against the lag reaches a fraction of its effect, so an underestimated lag clears real
couplings. The first estimator kept the fit with the best signal-to-residual ratio. It failed in three ways:

- With an undeclared lag of 60 s and a delay of 30 s, 46% of couplings at `min_effect` were cleared, on evidence
  pooled before the lag was known. On tclab without `lag_seconds`, all 8 maps were wrong.
- On `--harsh` fleets, a tenth of the time constants were wrong by more than 28% while claiming 0.5%. Readings
  from before the delay had passed, which still show the tuner's exploration, entered the fit.
- A channel that its own loop does not move has nothing to measure. At twice its declared lag, 43% were cleared.

## Design

Each hold yields a time constant with a standard error from the fit's derivatives. The earlier estimate is the
prior of the next, so holds are pooled until the error is 0.5%. A lag far from the expected one needs an own pulse.
When the lag grows by more than 20% plus half a trial, the channel's evidence is discarded and its pairs reopen.
Channels without an own response are in [lag-bound.md](lag-bound.md).

Sweeps without faults or agents (`IdealSweep`), as held loop-hours per fleet:

| version | 400 loops, seeds 11 and 12 | 40 loops, `--harsh` | time constant error, p99 (harsh) |
| --- | --- | --- | --- |
| Best single fit | 1,841 | 1,876 (seeds 1, 2) | 160% |
| Pooled, with standard errors | 1,918 | 770 (seeds 1 to 3) | 0.9% |
| **The same, comparing a shorter delay** | 1,874 | 717 (seeds 1 to 3) | 1.8% |

All 20 tclab maps are now right, 8 of them without a declared lag.

## What failed

- With a free amplitude per pulse, a delay of one pulse period matches each pulse to the next. It won on the coarse
  grid for 1% of lagged channels, and lengthened the pulses of all their neighbours. A long delay is now refined
  beside a shorter one.
- Discarding evidence only when the lag grows left one tclab effect at 7.6 °C instead of 3.0, from an early
  overestimate. A shrinking lag now discards the evidence of suspects. Clearances stay, as they were conservative.
