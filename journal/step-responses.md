# Step responses that are not of first order

## Problem

The detector modelled every response as a delay and one time constant. `benchmarks/step_responses.py` maps 8 loops whose
own and neighbours' responses have another shape. Three faults followed from the misfit:

- The rest of the loop's own transient counted as noise. On an oscillating channel the noise unit was 1.4 to 2.1 times too
  large, so marginal couplings were cleared.
- The own lag was arbitrary. It was 0 to 4 s where half of the step takes 120 s. A moving average over 300 s gave 135 to 379 s,
  or no own response at all.
- Short pulses were extrapolated with the wrong shape, with small stated errors.

## Decision

`model/own_shape.py` fits a `StepResponse` to the own pulses if they refute every first-order lag. That shape is the first member
of the screening family, and is used by trains, neighbours' curves, the own transients and the sizing mixture. The other first-order
members still have to be excluded, so a neighbour need not share the shape.

Each cell is without and then with `learn_own_shape`, at 62f0f31, from seed 8500. Development used seeds 0 to 6.

| case | couplings | undecided pairs | off by over 25% | beyond two errors | median hours | cleared with `--gains 2 2` |
| --- | --- | --- | --- | --- | --- | --- |
| `rejected` | 99 | 3, 0 | 57, 1 | 17, 3 | 36, 9 | 0, 0 |
| `inverse` | 99 | 65, 0 | 94, 0 | 80, 1 | 38, 10 | 13, 0 |
| `two_parts` | 99 | 0, 0 | 58, 3 | 46, 3 | 19, 14 | 52, 0 |
| `oscillating` | 99 | 0, 0 | 6, 0 | 1, 0 | 21, 9 | 32, 0 |
| `third_order` | 99 | 1, 0 | 14, 5 | 14, 9 | 54, 44 | 0, 0 |
| `rate_1m` | 99 | 2, 0 | 1, 0 | 17, 0 | 56, 32 | |
| `moving_average` | 56 | 47, 0 | 42, 2 | 29, 2 | 168, 78 | |
| `rate_5m --min-effect-absolute 2` | 56 | 89, 0 | 47, 1 | 20, 2 | 168, 81 | |

At c69db13, from seed 8600, the first four cases cleared none of 228 marginal couplings.

## Costs

- The 21 contract cases (seed 8810) and combinations 8200 to 8215 have identical counts and held hours. CPU time rose by 1% and 24%,
  in one run each on a loaded machine. The search runs in each hold with own pulses while the own lag is imprecise.
- `--exact-effects` (seed 8801) held 1,893 loop-hours before and 1,896 with fa842d2's search, in equal CPU time. No channel got a shape.
- `two_parts` with marginal couplings takes 28 hours instead of 16. Half of them had been cleared.
- A backlog, which rises at once and drains over 90 s, takes 20 to 37 hours instead of 12 to 22. Its sizes are still 15% to 30% off
  in the median. Before shapes were tested for asymmetry, it took up to 126 hours.

## What a long window needs

A mean over N trials of noise σ changes by √2 σ / N per trial, so its noise unit is σ / N, and `min_effect` is 2 σ / N.
Averaging adds no information. A perfect test with a deflection of 3 needs (3 N / 2)² pushed readings per probe, even with a known baseline.
For N = 20 that is 3.75 hours, or 60 hours for 16 probes, and 108 with rests and settling. References and the contract's slower
lags come on top. So `rate_5m` with default settings still leaves 73 of 112 pairs open after a week.

The guess that the noise spectrum cannot represent a moving average was not the main cause. With the same noise, a first-order response
of the same lag and `min_effect_absolute` 2, sweeps took 55 and 69 hours with the unchanged spectrum.

## What failed

| attempt | result |
| --- | --- |
| First-order curves on a channel with a shape | Their misfit made a slow part win the sizing mixture. `rejected` had sizes of 0.82 to 1.73 times the truth, against 0.90 to 1.06. |
| One family with a window, a delay and a lead | The search stalled where the window ends at a reading, at half the true lead. Each family is now also fitted without those fields. |
| Comparing fits that each select their own spikes and shifts | A coarse sensor got shapes that equal a plain step. A shape must now also gain with the same terms in both fits. |
| A screen that needs a log-likelihood of 15 before any search | 9 of 24 `moving_average` channels had their shape after 10 rounds. With Akaike's criterion and a restarted noise fit 19 had, as without a screen. |
| Keeping the size of a closed pair | It stayed 28% off after the shape had improved. A new shape now reopens the channel's couplings. |

Deconvolving the readings was not built: it leaves N - 1 unknown initial values per hold, and covers only the moving average.
