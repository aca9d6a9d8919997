# Channels of rare events, and channels without readings

## Problem

The generators give every channel noise. We mapped fleets of 8 loops (56 pairs, a quarter coupled) with other common signals through the public agent, in virtual time.
With white noise, such a sweep takes 2 to 3 hours, and 10 with a second channel that no loop moves.

| signal | result at 8e78773 |
| --- | --- |
| A second channel counts 0.01 errors a trial. | 47 pairs without a verdict after 128 hours |
| A second channel is a success ratio near 1. | The same, after 130 hours |
| The only channel counts errors, and is 0 at neutral. | 28 and 39 without a verdict after 84 hours |
| A second channel is always 0, or always missing. | Loops held until the sweep gave up, and couplings on the first channel were never confirmed. |

Clipping, hysteresis, log-normal and Pareto noise, telegraph noise, sawtooth and binary signals, gauges that refresh every fourth trial, and levels of 1e-11 and 1e11
had no miss and no undecided pair on two seeds each.

## Rare events

A count lies on a lattice and rarely changes, so it passed for a coarse sensor, whose level between two boundaries hides a small effect. But a count has no hidden level.
It is recognized by resting at a natural bound, 0 from above or 1 from below, and by returning there, which a sensor that fails to 0 does not.

Couplings of `min_effect` on counts with 0.01 and 0.2 events a trial, 119 each. The second row replaces the first, and the third adds to the second.

| design | missed | median error of the size | sweep hours |
| --- | --- | --- | --- |
| The size to exclude is lowered by the events' own deviation. | 1; 11 | 37%; 32% | 19; 21 |
| The scale includes the Poisson variance of an effect of `min_effect`. | 14; 2 | 12%; 7% | 22; 27 |
| **The noise unit omits readings during pulses.** | 4; not run | 10% | 29 |

In the first, several events in a trial passed for a spike, which lowered the sizes. In the second, the noise of weak responses raised the unit by up to 40%.
On eight new seeds, the last missed none of 117 at either rate. The first three fleets above now get every verdict, in 28, 22 and 6 hours.

## A channel without readings

A suspect is not charged for experiments while it waits for its train, and the train waits for its sender's retests. On a dead channel those never end.
A suspect whose last experiment was empty now requests only its train. The fourth fleet above ends after 28 hours with all of its couplings.

Its other pairs stay undecided. A count that never leaves 0 cannot be told from a dead sensor, and a clearance on a dead sensor would be wrong.

## Equipment that switches off

A channel read exactly 0 for 400 of every 700 s, and otherwise 100 noise units. The zeros passed for an idle value, so pushes while the equipment was off counted as evidence,
and 22 of 23 couplings of 3 to 12 noise units were cleared. Zeros are now missing readings once, at neutral, they alternate with a range that lies five usual changes away.
None of the 23 is cleared, and 4 of 112 pairs end as `missing_readings`, two of them coupled. With a rounded sensor, those are 13 and 5.

Requiring four consecutive changes at neutral recognized the state too late, and 15 were still cleared. Both states must show at neutral, because a push that trips the receiver
to 0 is a coupling: all 23 of those are still found.

## Large responses on a coarse sensor

A hold counted as far as an effect of `min_effect` would show in it, which can be not at all. That also discarded responses of many quanta. A sender whose look exceeds a quantum now keeps
its evidence. With a quantum of 40 times the noise, 23 of 23 couplings of 1.5 to 6 quanta are found instead of 22.

## Left as it is

- **Error codes among the readings** cleared 11 of 23 couplings, until they got [their own rule](error-codes.md).
  Dropping changes of over 50 times the 80th percentile would cut the unit of 4 of 15 recorded CloudWatch series by a factor of 50 or more. Their spikes are real.
- **A percentage that rests at 100.** A rounded sensor can rest there too. `min_effect_absolute` decides it.
- **Bounds of histogram buckets** lie on no even lattice. Most pairs end as `coarse_sensor`; with `min_effect_absolute` at one bucket, all were decided in 6 hours.
- **A sensor that reports only changes beyond a dead band** left 2 of 56 pairs as `stuck_sensor` on each seed, one of them coupled.
