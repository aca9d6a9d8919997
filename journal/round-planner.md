# Planning rounds for varied fleets

[round-cohorts.md](round-cohorts.md) supersedes the handling of the held limit, of repeated pulses and of the deadline.

## Problem

On varied fleets f012e28 cost 9.7 times the roofline in the geometric mean, and half of its sweeps exceeded a week. Held time
was split by first looks, retests and trains, and within each by receivers, references, senders and neighbours. Figures are from
sweeps without agents on tuning seeds; two runs of one fleet differ by up to 5%, and by more under a held-fraction cap.

| fleet | first looks | retests | trains | idle |
| --- | --- | --- | --- | --- |
| 400 loops, exact effects | 1,357 | 438 | 163 | 32 |
| Varied 10: slow, correlated channels | 1,047 | 3,118 | 1,017 | 88 |
| Varied 24: 12% of the pairs coupled | 813 | 416 | 954 | 51 |

The roofline counts no sender, no confirmation, no partial probe and no lag beyond the true one. Those are most of the gap.

## What each change gained by itself

| change | result |
| --- | --- |
| One experiment per full probe, not one per sender | 5.6% less held time |
| Partial probes in their own experiment | 2.5% less |
| Trains split by length at a ratio of 1.6, not 3.5 | 2% less on densely coupled fleets; 1.8 is used |
| Pulses must serve most of some request | Varied 10: 444 open pairs after a week, then 97. Varied 11: 1,113, then 253. Detector CPU fell by 60%. |
| The held limit applies to each moment, not to each round | Varied 9 had taken 164 h and now takes about 100, with the fix above. Up to 6% more held time. |
| Trains go first near the deadline | Varied 21: 32 couplings without a verdict, then 2 |

The fourth was a livelock. For a hard request, serving it now and serving it later cost about the same, so the shortest pulse
won in every round until the pair ran out of experiments.

## What failed

| attempt | result |
| --- | --- |
| Small jobs always fill the capacity beside a cohort | 9% more held time: retests run before they can be shared |
| Splitting jobs by the receivers' trial period | no gain |
| Splitting jobs on mixed channels by resource | 7.2 times the roofline against 5.8 |
| Keeping a lock idle after a job | 3% more |
| Confirming the strongest probe, not the harmful one | 2% less, but a verdict's `push_values` then name the helpful push; not kept |
| Judging a covariate only after 150 readings | 1% less, within the noise |
| A response surface of 189 runs over 22 constants | flat: none is worth more than 3% |

## Left

- A second sweep costs as much as the first. It saves 8% on first looks, and spends that on ruling out former effects.
- A resource larger than the held limit, with short holds and dense coupling, does not fit a week. Varied 14 (64 members, 37
  may hold, 900 s) had half of its pairs open after 143 h: a third of each hold is references and late readings.
- A push locks all of its sender's resources, so long pulses for slow channels queue on the largest resource, even a fast one.
