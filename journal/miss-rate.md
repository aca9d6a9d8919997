# Misses at exactly `min_effect`

Superseded by [one model for screening](screening-model.md).

## Problem

Generated fleets hid a broken promise, because most of their couplings show under both probes and so get two
chances. With one probe and one channel, 3,000 couplings each, the miss rate was 8.2% on white noise, but 11.8% with
a 30 s lag and 12.5% on autocorrelated noise with drift. 10% is allowed.

On lagged channels the estimates of coupled tests were biased low: by 0.37 standard errors at a 90 s lag. The sender
held only for its own pulses, so it was exploring during the receivers' reference windows. A one-sided coupling
then has a mean of a fifth of its effect, which the references subtract.

## Options

Cost is held loop-hours per 400-loop fleet (seeds 11 to 13, `IdealSweep`). Miss rates have 900 to 2,400 couplings,
so a standard error of 0.6 to 1.3 points. `v` is the assumed variance of the noise unit, times its sample count.

| option | cost | 90 s lag | random walk |
| --- | --- | --- | --- |
| Before (`v` = 0.25) | 1,869 | 18.3% | 12.7% |
| Model the exploration's mean as 0.2 of the effect | 2,021 | | 12.4% |
| The same, with the looks' shares of the miss budget summing to 1 | 2,146 | | 10.4% |
| Mean 0.1, `v` = 0.7 | 1,983 | 9.7% | 12.9% |
| The same, first look's share 0.55 instead of 0.74 | 2,063 | | 10.0% |
| Mean 0.1, `v` = 2 | 1,999 | | 9.9% |
| Sender holds through the references, mean 0.1, `v` = 2.5 | 1,991 | 5.6% | |
| **Sender holds through the references, `v` = 2.5** | **1,953** | **4.9%** | **8.3%** |

Holding the sender removes the bias for every shape of coupling, and costs less than modelling it. Widening `v`
buys more than smaller shares: it acts on late looks, where the error of the noise unit dominates.

## Deriving the bound

The shares sum to 1.29 and rely on the overlap of looks. For normal estimates, backward induction over the score
gives the miss probability when every retest has the worst possible size. It is 1.48 times the budget: a retest
with much more information is almost independent of the earlier look.

| option | worst miss probability / budget | held loop-hours |
| --- | --- | --- |
| Shares that sum to 1 | not computed | +6.1% (3 runs) |
| A look skips one share for each further doubling of the information, rounded up | 0.99 over 16 looks | +3.2% (6 runs) |
| **The same in eighths of a doubling, with the shares scaled by 0.97** | at most 1 over 31 looks | +1.6% (12 runs) |

Smaller budgets overlap less: at 0.01 the second option gave 1.17, so the scale depends on the budget.
`tests/detection/test_miss_budget.py` repeats the computation. The error of the noise unit is still covered by a
measured allowance.

## Errors of the noise unit

Every remaining excess came from an overestimated noise unit, which enlarges `min_effect`.

| signal | cause | change | missed |
| --- | --- | --- | --- |
| `rds_cpu_utilization_cc0c53` | A quarter of the trace is 2.7 times as noisy, partly from a term that alternates between trials. | The lower bound leaves out a significant alternating part. | 12.4% to 4.8% |
| 30% of pairs at 10 to 500 units | An unscreened neighbour distorted the fit, and its edges entered the quiet readings' residuals. | Such a hold is fitted again without the exposed readings. | 26% to 5.9% |
| The same, with a lag of 30 s | Strong neighbours also distorted the own lag. | Joint fit; their transients are modelled. | 42% to 19% cleared; see below for the rest |
| `max_held_fraction` 0.4 | Weak neighbours never all hold. | The unit is lowered by a tenth, for 13% more hold time. | 10.8% to 5.8% |
| The same with 12 loops, a quarter of the pairs coupled | Four or more weak neighbours add more than a tenth. | Their exploration variance is estimated and subtracted, for 7% more hold time. | 12.7% to 6.8% cleared; more couplings end as `held_fraction` |

Treating senders with an imprecise estimate as unscreened changed neither case with strong neighbours.

### Strong neighbours on a lagged channel

`strong_lagged_neighbors` cleared 22% of its couplings, some of them strong. Comparing each estimate with the truth
located the cause: its error was 0.8 to 1.0 standard errors if all strong neighbours held or were known, and 1.1 to 2.5
if one explored that was not screened yet. No rule within one hold can know that, so the evidence is discarded later.

Each row leaves out one change. 16 fleets of 20 loops, 304 couplings, standard error 1.3 points. The second signal has a
lag of 40 s and an own response of only 60 noise units.

| | cleared | held hours per loop | second signal: cleared | held hours |
| --- | --- | --- | --- | --- |
| Before | 26.3% | 43.5 | 23.7% | 71.4 |
| All changes | 3.3% | 11.6 | 4.3% | 22.5 |
| Without the restart | 6.2% | 10.6 | 6.9% | 20.8 |
| Without holding the unscreened senders | 6.9% | 11.1 | 4.9% | 19.3 |
| Learning the lag while strong neighbours explore | 3.3% | 16.4 | 4.6% | 43.9 |
| Without added variance on the slopes of strong responses | 4.3% | 13.9 | 2.6% | 21.7 |
| Confirming without the weights for exploring neighbours | 3.3% | 15.2 | 4.9% | 24.9 |
| **Without a restart when the own lag is revised** | 3.0% | 11.8 | 4.6% | 18.5 |

The last change gained nothing, and cost 47% at a lag of 60 s plus a delay, so it was removed. One part of it had to
return: a bound that stems from mismatches with a wrong own lag is discarded, or it stalls a whole fleet. Other attempts:

- Restarting from 8 noise units cost 11% on ordinary fleets, and 16% with the unscreened senders held. It is not needed:
  with 30% of the pairs at 6, 10, 15 or 22 units and no restart, 5.7 to 6.9% were cleared, against 6.5% with none.
- Leaving the readings after a neighbour's start of hold out of the noise unit helped before the restart existed
  (69 to 50 of 380), and not after it.
- Fitting the lag to the quiet part of a hold that ended one reading into an own pulse replaced 45 s by a pure delay.
  A whole pulse must now be quiet.

## Combinations of signals

Every benchmark signal had one difficulty, and all passed. 400 random combinations on 14 loops cleared 7.9% on average,
but their outliers repeated on new seeds and showed four defects. Each figure has 360 to 1,500 couplings.

| combination | cause | change | cleared |
| --- | --- | --- | --- |
| A time constant of 0.4 trials | The search fitted the first reading with a tiny time constant and a delay, which was rounded to no lag. | Short time constants are searched again before rounding. | 14 to 33%, to 5 to 13% |
| A delay of 20 s and mixed trial periods | Rounding to whole trials put readings on the wrong side of an edge. | Own pulses narrow a range of delays. | 18 to 26%, to 2 to 7% |
| Mild autocorrelation or a slow walk | Standard errors were 10% too small between two noise shapes, and 16% in the first holds. | See below. | 11 to 13%, to 6 to 9% |
| A job every 200 s, with a cap of 600 s | It has more power at a pulse's width than the shape that fits it. | Those shapes' variances are raised by 60 to 70%, for 1% on harsh fleets. | 14.6% to 8.5%; with a delay, 13.8% to 10.6% |

Options for the third row. Costs are relative to 1,835 loop-hours on three ordinary fleets.

| option | cleared, 14 loops | cleared, 6 loops | cost |
| --- | --- | --- | --- |
| Add half the posterior standard deviation of the variance | 9.4 to 11.7% | | +3.3% |
| Add all of it | 7.4 to 9.5% | | +6.7% |
| Triple `v` for the two mildly correlated shapes | 8.2 to 11.7% | | +1.6% |
| Raise the variance of all correlated shapes by 20% | 9.2 to 9.5% | 5.7 to 10.4% | +4.7% |
| **The same, and weight the shapes by their variances** | | 6.2 to 8.6% | +7.5% |

The last option leaves slack, and its second part vanishes as the shape becomes known. With the true shape given, the
walk still cleared 8.5%. Never lowering a hold's variance for small residuals changed nothing under the periodic job.

The margin for periodic jobs also reaches lagged mixed channels, which set the end of a sweep. With all margins, six
`--mixed-channels` fleets take 98 to 149 h; three of them averaged 88 h before. Factors of 1.2 and 1.8 for the two shapes,
instead of 1.7 and 1.6, shortened two fleets from 147 and 109 h to 120 and 106 h. They left the periodic job at 10.0 and
11.1% cleared, so they were not adopted. With 1.3 and 1.9 it cleared 9.6 and 9.4%; that pair's cost is not measured.

## Sensors

- A suspect that waited for its confirmation was charged for every other experiment that it heard. On a coarse
  quantizer that left 23 of 54 visible couplings undecided; now it leaves 1.
- The plateaus of a noiseless sensor were taken for a stuck one. A stuck sensor does not return to exactly the same
  value, which separates the two.
- A quantized sensor that is stuck 40% of the time, in spells of 10 trials, missed 59%. Deriving the length of a
  stuck run from the noise brought that to 14%, still above the bound: a short stuck run looks like chance.
- With 20 loops that sensor missed 29%. Lowering `min_effect` by the fraction of dropped readings left 11%, because
  pairs were cleared before the first long run. A repeat rate above what the noise allows now restarts screening
  with shorter runs: 2.3%, at 13 held hours per loop instead of 8.7.
- At a quantum of 7 times the noise, an effect of `min_effect` always changes how often the reading flickers, but may
  move its mean by only a fifth of a quantum. Dividing the estimate by the gain that the flicker proves brought misses
  from 17.5% to 2.0%, at the same cost. 62% of pairs stay undecided: constant readings do not show how large the noise
  is, so they cannot rule out an invisible effect.
- At 20 times the noise, 14% were cleared, partly because a sensor that had shown only a few distant values was taken
  for a noiseless one. The quantum is now their common divisor. None is cleared, and 29% stay undecided.
