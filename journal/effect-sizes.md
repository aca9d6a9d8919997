# Honest sizes, and pairs that got no verdict

This entry supersedes the sizing of slow parts, and the open points on coarse sensors and slow channels, in test-decisions.md.
Figures are from `IdealSweep` on tuning seeds unless they name others. docs/error-rates.md has those on unseen seeds.

## Slow parts

A response of 4 noise units at once and 12 more over 300 s was within two stated errors in 41 of 75 cases. Pushes of 60 s give such a
part a standard error of about 4.6 units, so its Bayes factor stayed between 0.5 and 5, below the 5.5 from which longer pushes ran.
The fleet is that of `map_two_part_responses` in test_sizing.py.

| change | 4 + 12: within two errors | 20 + 60: within two errors | held hours, 20 + 60 |
| --- | --- | --- | --- |
| None | 41 of 75 | 39 of 45 | 15.2 |
| Only a slow term in each hold's fit, so that the part is not fitted as noise | 42 of 75 | 34 of 45 | 12.5 |
| A tuner's mean effect per component, and longer pushes from an expected increase | 70 of 75 | 45 of 45 | 16.2 |
| **All three** | 70 of 75 | 45 of 45 | 12.3 |

The sender's exploration before its hold decays at the slow time constant too. Without a term for it, large responses were biased.

The trigger is the posterior mean of what a push of 20 trials would add. Probabilities of exceeding 1.5 to 4 times the effect separated no
better. While a slow part is suspected, two errors reach the effect with it. Each false suspicion costs about one held loop-hour,
and a fleet of 400 loops has 10 to 20 of them. Without this trigger and the spread's exclusion below, `--exact-effects` seeds 701 and 702 held 1,970 and
1,963 hours; with them 1,985 and 1,991; at e1d12f9, 1,947 and 1,950. Each is one run, and runs vary by about 15 hours.

What failed:

- Giving the slow shapes half of the weight in the error's quantile stated errors above the effect itself.
- A first train of half the width saved nothing, because more pairs needed a second.
- Judging the probe with the largest estimate, instead of the clearest one, repeated trains that never pushed that probe.
- A suspect's size included its slow part, while its train expects one lag. With a noise spectrum that lacked a random walk, a true
  effect of 2 was sized at 5.5 and failed eight attempts. The part now counts only after the confirmation.

A slow part that is about as large as the fast one, or slower than 300 s, is still missed in about 4 of 10 weak couplings. Covering it needs a
long push for every coupling, or errors of about 40% instead of 11%.

A lower trigger is a cheaper candidate. These are 15 fleets of 6 loops each at 037785f. It was [adopted later](bugs/detection/W4.md).

| `MIN_EXPECTED_INCREASE` | beyond two errors, of 45: 8 + 8 over 300 s | 4 + 12 over 600 s | held hours without a slow part: effects of 4 | of 16 |
| --- | --- | --- | --- | --- |
| **0.004** | 25 | 17 | 54 | 54 |
| 0.001 | 8 | 6 | 58 | 54 |

Errors at a time constant of 600 s had the right spread but heavy tails, with 165 of 180 within two. The factor for slow noise rose from 1.5 to 1.7.

## The undecided contract case

Of the 208 runs at ace29f1, it was `variance` at factor 1, seed 9108. The raised spread imitated a mean of 4.8 standard errors. Spikes were then selected
around that mean, which sustained it, and eight attempts tested it in vain. Four loops that all have such a coupling showed the same 26 times
in 480, and a second fault: the pulses' own readings raised the noise unit, by up to five times.

| of 480 couplings | no verdict | cleared | held hours of 24 loops with t(3) noise |
| --- | --- | --- | --- |
| Failed trains alternate between the mean and the spread | 1 | 81 | 31.7 |
| Only: pulses with any evidence of a spread stay out of the unit | 5 | 3 | |
| Both | 0 | 3 | 34.4 |
| Both, from a log-likelihood of 3 | 0 | 9 | 32.6 |
| **Both, from 4.5** | 0 | 15 | 32.2 |
| Both, from 6 | 1 | 31 | 31.9 |

Lower thresholds also drop single spikes of heavy-tailed noise from the unit. Leaving out the pulses of every suspect still cleared 75.

A similar case beside a neighbour that peaks at mid-range failed eight attempts at 17 standard errors. A wrong curve of the sender took the blame
for that neighbour's exploration, although the sender held. A neighbour that holds through most of a segment no longer explains its noise.

## Coarse sensors

`coarsely_quantized` was decidable. Its pairs ended after ten consecutive experiments at a level that hides one sign of the effect, about 7 hours.

| limit, on 30 loops | no verdict, of 870 | held hours per loop | sweep hours |
| --- | --- | --- | --- |
| 10 | 99 | 28.1 | 93 |
| 25 | 7 | 34.8 | 117 |
| None | 0 | 36.9 | 147 |

It is now 30, where `min_effect` exceeds half a quantum and the readings have shown some noise. Waiting between the experiments should cost less, and was not built.

Only 16 to 20 of 26 effects were within two errors, because rounding does not average out at one level. The error now includes the first harmonic
of the rounding error, and each probe is sized by itself. Heaters, seeds 1 to 20: 4 of 40 effects were over 25% wrong before that last step, and 1 after it.

A cleared pair can reopen through noise and then find no level that closes it. It keeps its clearance unless it shows a response. Deleting the
verdict instead would break P3.

## Slow channels with correlated noise

The planner wasted the holds of combination 3115: one pulse of 450 s with its references filled a hold of 1,800 s. Seven pulses of 150 s have 84% of its
gain per second, and twice its gain per hold. After a week, 103 of 182 pairs were open; with widths limited to 255, 150 and 90 s it was 40, 6 and 14.
The planner now takes the width with the most gain per hold, which left 13; round-cohorts.md compares the alternatives. Combination 4066 cleared 6 of 144 couplings
with it, against 2.

The rest is the signal. A coupling of `min_effect` needs roughly 10 hours of trains there, on a resource that runs one push at a time. In 3188 the lag bound
is about 350 s, and 110 pairs stayed open. With exploring tuners, 4030 decided every pair in 152 hours before these changes.

## Baselines

A cleared pair's baseline was the median reading of the newest hold, which a subtracted neighbour's exploration shifted by up to half of its effect.
The fitted ramp also extrapolated it to the last reading. A neighbour that explores without a log still shifts it.

## The sign beside an opposite slow part

A random walk imitated an opposite slow part, and a confirmed effect of -2.4 was reported as 1.3 with an error of 2.2. The median is now taken over the sign that the response showed,
unless the posterior excludes that sign by three standard errors. A response of 20 with a slow part of -60 is still sized at -40.
