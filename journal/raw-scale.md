# A noise scale that confirms itself

## Problem

`tests/live/test_demo.py` failed in about one run of ten, which had been put down to a loaded machine. Its verdict called a coupling
of 100 noise units uncoupled. In virtual time, 25 of 300 seeds of that fleet did the same.

The fleet has two loops and `min_effect` 20, so its pulses last one trial and its holds a dozen readings. Half of the changes between readings
span an edge or the neighbour's exploration. The first scale was their median. Under it no look stood out, so the residuals kept the responses,
and the next pass confirmed the scale. The noise unit came out 12 to 500 times too large, and `min_effect` with it.

## Design

Changes that span no edge, taken while every neighbour holds, need no fit. Their median bounds the scale (`model/raw_scale.py`).

The fleets below have 2 to 4 loops, half or all of the pairs coupled at 2 to 30 times `min_effect`, and `min_effect` from 3 to 20.
Each row adds to the one before. These seeds were used for tuning.

| change | missed of 1,534 | held loop-hours |
| --- | --- | --- |
| None | 54 | 1,354 |
| The noise model restarts if its scale exceeds the bound. | 14 | 1,277 |
| The bound also marks outlying edges, and caps a unit that is not calibrated yet. | 9, all on lagged channels | 1,267 |

A lagged response also lifts the changes after an edge. So the rank test that drops changes beside fitted responses now runs a second time, by the age
of the last edge. On 250 lagged fleets, misses fell from 15 to 2 of 1,106, and the cost from 1,710 to 1,654 loop-hours.

Elsewhere nothing changed: the 26 kinds of `benchmarks/false_alarms.py` (`--pairs 60000 --first-seed 31000`) missed 4.0% at 7.3 hours a loop
before and after. A fleet of 400 loops (`--exact-effects --seed 7301`) cost 1,848 and 1,851 loop-hours.

## What failed

A further bound from second differences, in which a response under the own lag cancels, left the same 9 misses. Where it would matter, the neighbours'
responses also hide the own lag.

## Two more faults of small fleets

400 further fleets of 2 to 6 loops varied the noise, shapes, trial period, cap and `min_effect` (1 to 50), with 2,863 couplings of at least 4 times `min_effect`.

- **Equal responses to consecutive pulses** were fitted as a level shift with a spike in each gap, because the selection is greedy. With default settings that cleared
  a coupling of 20 noise units. A fit with a shift and another disturbance is now repeated with the responses first, and the lower penalty wins.
- **A false own delay.** On a channel that its loop does not move, the response to a neighbour's later pulse passed for a delayed own response. Every look was then
  fitted under that delay, and one effect of 500 was sized at 33,773. A delay now counts only if it survives the neighbours' overlapping pulses as regressors.
  A rise whose fall is not read was added to those later, when a neighbour's exploration at the end of a hold passed for a delay of 217 s. The table predates that.

| | before | after both |
| --- | --- | --- |
| False own delays, from the second change | 55 | 13 |
| Missed couplings | 19 | 12 |
| Sizes off by 30% and three errors | 6 | 3 |
| Held loop-hours | 4,705 | 4,648 |

The two changes were not run separately. On eight kinds of `benchmarks/false_alarms.py` (`--pairs 24000 --first-seed 32000`), misses went from 4.3% to 3.7%,
the cost from 7.0 to 7.1 hours a loop, and CPU time from 735 to 720 s.

## Channels that never settle

Eleven of those 12 couplings were cleared, all with `min_effect` 50 on lagged channels whose every neighbour is coupled at 200 to 5,000 noise units. Such a channel
never settles between pulses of one trial, so no change is free of a response.

Responses that make up a unit are a few of those units large. A test at the default `min_effect` therefore finds them, and fitting them corrects the unit. A channel is now tested at
2 units while its changes between edges predict each other, as those of a decay do. Smooth noise does so too, which is why this lowers `min_effect` and not the unit.

The 100 dense fleets have 2 to 6 loops, time constants of 10 to 90 s, `min_effect` from 10 to 200, and every pair coupled at 4 to 100 times that. The 24 sparse ones have six kinds of signal and
`min_effect` 20. These seeds were used for tuning, and each row adds to the one before.

| change | cleared, of 1,030 | held hours: dense | sparse |
| --- | --- | --- | --- |
| None (8e78773) | 175 | 573 | 140 |
| That test, and a channel without a calibration may still withdraw a clearance | 7 | 700 | 224 |
| With `min_effect` above 2, an uncalibrated channel's hold starts with 12 more readings | 1 | 699 | 152 |

Without the withdrawal, a test stayed cleared at an estimate of 268 with an error of 2. Applying the test only to calibrated channels cleared 20, and saved nothing.
42 of 339 channels still end with over twice their true unit, against 124. On 100 new fleets, 4746d02 cleared none of 1,008.
In one of them, the equations of a delayed member lost all precision, and a suspect was sized at 1e36 for a time.

## The cost of 400 loops, with all changes up to a910318

| `--exact-effects`, seeds 701, 702 and 703 | held loop-hours | mean | missed of 1,765 |
| --- | --- | --- | --- |
| e847266 | 1,993; 2,005; 1,859 | 1,952 | 12 |
| d7f2197 | 1,987; 1,966; 1,846 | 1,933 | 3 |
| a910318 | 2,000; 1,994; 1,878 | 1,958 | 6 |

Most of the rise comes from the longer pushes that [size a slow part](effect-sizes.md).

## The longer first hold, removed

4746d02 also lengthened the first holds by 12 readings. With that, `test_immediate_responses_do_not_enter_the_noise_unit` missed 3 of 240 couplings on four loops.
Without it, that test and those of 4746d02 pass, so it was removed. The cause was not traced, and the 1,008 couplings above were not measured again.
On 100 further seeds, both versions missed none of 1,200. So the miss is rare, and the removal may only have changed which seeds show it.

### The cause

All three misses were on one receiver of seed 4. The second step probably also caused the size of 1e36 above, whose fleet was not run again.

1. The channel has no own response. Four alternating responses of neighbours followed its own pulses, and `learn_own_shape` fitted them as an undamped, delayed oscillation.
   Only first-order delays had been tested for such an imitation.
2. With the wrong lags, the design had a condition number of 8e14. Multiplying by its explicit inverse gave a sender's equations an eigenvalue of -2e-4, and an effect of 2e18 with an error of 7e35.
3. The noise is at least 1e-4 of the largest response, so the unit became 2e14 and cleared every test.

A shape's own response must now survive all of the neighbours' pulses as regressors, and an ill-conditioned design is solved without its inverse. Each has a test that fails at 67e9a15.
Requiring the shape's *gain over a lag* to survive rejected real shapes: `two_parts` had 7 of 36 sizes off by over 25%, against none.

A search for further such sizes found another fault, which remains. Of the first 100 dense fleets at 67e9a15, four cleared 9 couplings. All four had a channel delay of 20 s.
On the receivers that were traced, the neighbours' responses hid the own one, so the channel had no lag, and responses went to the wrong senders or into the unit.
