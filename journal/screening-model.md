# One model for screening

Its covariates and its last section are superseded by neighbor-curves.md; its lag family, clearing rules and sizing by test-decisions.md.

## Problem

At f012e28 screening fitted every coupling with the receiver's own lag, and kept only pooled estimates. Couplings with a lag
of 60 to 600 s, a delay, cancelling parameters or a pure rise of the spread were cleared, often 30 of 30. Each discovery about
a channel (a longer lag, a strong neighbour, a stuck sensor) invalidated the pooled numbers, so screening restarted.

This entry replaces the designs in lag-bound.md, miss-rate.md and sender-phases.md.

## Design

The readings of a sweep are the evidence, and estimates are a cache. A change of the model recomputes the tests, so nothing
restarts. Each hold's readings are one stored item that is written once. The price is CPU: a simulation takes 1.8 times as long as at f012e28, and an analysis took 27 ms against 12 ms
at 40,000 loops, and its profile is flat.

Figures below are from sweeps without agents on tuning seeds. Each row is one change by itself.

| change | before | after |
| --- | --- | --- |
| The sender's mean exploration before its hold is a fitted term. Without it, slow responses were estimated at 0.6 of their size. | 23 of 120 missed at a lag of 600 s | 13 of 120 |
| Pulses that did not take place are scored only for senders without a response. | 299 h beside strong neighbours | 146 h |
| Coherent spectral lines across holds. They must stay in the noise unit. | 235 h with a periodic job | 45 h |
| A missing reading voids one probe's look, not the experiment. | 9.3 times the roofline with dropout | about 5 |
| Delays in the lag family are one trial apart, not two. A sharp response between two members was removed as spikes. | 53 to 56 of 60 cleared at a delay of 9 trials | 0 of 18 at 80 s |
| Level shifts after both edges of a pulse give its sender that lag. | 15 of 33 lag-free couplings cleared on a 90 s channel | 0 |

The clearing margin follows from the reflection principle: later looks at most double the first look's miss probability. The
first look spends 0.55 of the budget. At 0.58 and at 0.65 the Monte Carlo bound in the tests was exceeded.

## What failed

- Holding every neighbour after unexplained noise, and taking the noise unit only from such holds. Recorded traces change
  regime by themselves, so they were held without end.
- Placing partial probes between the full ones: no gain.
- Sizing a second sweep's trains from the earlier effects: no gain on six fleets.

## Left

- The package grew from 3,560 lines to about 4,800, although restarts and revisions are gone. The lag family, covariates, spread
  tests and spectral lines are new. Its numeric module constants fell from 136 to 82.
- A response with both a long time constant and a long delay lies between the family's members: at 500 s and 130 s, 15 of 18
  were cleared.
- A strong random walk costs about twice what it did, because the slowest responses resemble it.

## The noise unit beside hidden neighbours

A neighbour that peaks at mid-range shows under no probe. Holds whose trial logs explained nothing counted as undisturbed, and
raised the unit by 2 to 6 times: 41 of 300 marginal couplings were cleared. Admitting such a hold only if its median change
matches that of stricter holds gave 21. Comparing the upper tenth instead, since a hold can be disturbed in part, gave 15.

Where a resource exceeds the held limit, no stricter hold exists, and several weak neighbours raised the unit by up to 80%. Lowering
it by a fifth there cut the misses on eight fleets from 42 to 8. It costs time: two such varied fleets that already missed the
deadline went from 9% and 24% of their pairs open to 25% and 31%.
