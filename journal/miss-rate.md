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
buys more than smaller shares: it acts on late looks, where the error of the noise unit dominates. The shares still
sum to more than 1 and rely on the overlap of looks, so the bound is measured, not proven.

## Sensors

- A suspect that waited for its confirmation was charged for every other experiment that it heard. On a coarse
  quantizer that left 23 of 54 visible couplings undecided; now it leaves 1.
- The plateaus of a noiseless sensor were taken for a stuck one. A stuck sensor does not return to exactly the same
  value, which separates the two.
- A quantized sensor that is stuck 40% of the time, in spells of 10 trials, missed 59%. Deriving the length of a
  stuck run from the noise brought that to 14%, still above the bound: a short stuck run looks like chance.
