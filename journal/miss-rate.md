# Misses at exactly `min_effect`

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
| The same, with a lag of 30 s | Strong neighbours also distorted the own lag. | Joint fit; their transients are modelled. | 42% to 19% cleared; still above the bound |
| `max_held_fraction` 0.4 | Weak neighbours never all hold. | The unit is lowered by a tenth, for 13% more hold time. | 10.8% to 5.8% |

Treating senders with an imprecise estimate as unscreened changed neither case with strong neighbours.

### Strong neighbours on a lagged channel: two changes that are not adopted yet

The misses come from an inflated noise unit, 2 to 5 times the true one, and from errors that are understated beside a
strong pulse. Over 20 fleets of `strong_lagged_neighbors`, with 380 couplings of `min_effect`:

| change in `detection/measurement.py` | couplings cleared | of them strong | on channels with an inflated unit |
| --- | --- | --- | --- |
| None | 83 | 10 | 55 |
| A: the second fit adds the variance of (k x time constant x slope of the fitted responses), with k the larger of 0.03 and twice `lag_error` | 69 | 1 | 23 |
| A, and B: readings within 6 own time constants after an unscreened or suspect neighbour starts to hold do not count toward the unit | 50 | 0 | 7 |
| A with k at least 0.06, and B | 50 | 0 | 11 |
| A with k at least 0.12, and B | 39 | 0 | 8 |

B alone gave 36 against 41, on 8 of the fleets. With k at 0.06, three ordinary fleets cost 1,778 loop-hours against 1,777.
The best row is still at 10%, on the seeds that chose it. Both changes affect every lagged channel, and have not been
through the error-rate benchmark, the fault schedules or the history check.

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
