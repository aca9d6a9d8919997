# Each neighbour's curve, learned from its trials

## Problem

At e847266 a neighbour's reported trials were twelve columns in each hold's regression: five fixed pieces a side, under the
channel's own lag. Each hold had to reveal the neighbour by itself, and one above 30 noise units always held.

- An excluded neighbour with a lag or a threshold entered the noise unit, which grew up to 17 times. 44 of 90 marginal couplings
  beside one were cleared.
- Above the held limit, weak neighbours raised the unit by up to 80%, and a fixed factor of 0.8 lowered it by a fifth where there were none.
- Held neighbours took 20% to 46% of the held time of five hard fleets. Tuners that explore 1% of their range, an upper bound for
  subtraction, saved 7% to 46% there, 15% on 400 loops with mixed channels, and 2% to 9% on sparse fleets.

## Design

A curve is a few steps, ramps, saturations and squares with free knees, followed by a time constant and a delay. It is fitted to the
newest 1,000 readings that have its log, and then subtracted. Exploration is random, so each curve is searched by itself, with the other curves and
each hold's own terms projected out. A hold keeps one column per curve, for its amplitude. The curves are the next sweep's prior.

A log is stored only for a parameter that has a curve, or may get one. The others go into running sums, which reveal a weak
response over many holds, and give an unbiased estimate of what all weak responses add to the unit. For neighbours that report
nothing, an upper bound from their probes takes its place.

`fit_channel` learns from each segment once, in order. For one prior, its result is the same however the calls are split. The prior
includes the own lag and the responses that tests have shown, and those change during a sweep. A fit that also ignored their history
would search every curve from scratch in each analysis; that was not built.

Figures are held loop-hours in `IdealSweep`, one run each, on tuning seeds. Runs of a hard fleet differ by tens of percent.

| change | before | after |
| --- | --- | --- |
| Curves, on 60 loops with 12% coupled: plain; mixed channels; a quarter held | 220; 366; 683 | 209; 293; 457 |
| The same, on 24 loops with 7 marginal neighbours each and half held | 390, 23 of 336 cleared | 242, none |
| The same, on varied seed 210: pairs open after a week | 1,893 | 972 |
| The own lag is fitted beside all strong pulses, with less weight where neighbours explore | 39 of 1,305 unmeasured | 3 |
| The same, on 18 loops whose neighbours are stronger than the own response | 190 to 291 | 117 to 124 |
| Bursts count in the unit, and an expensive noise model is fitted sooner: 21 fleets on recorded traces | 1,908 | 1,158 |
| The same with the next line, on varied seeds 203, 213, 221 and 231 | 1,256; 2,110; 3,467; 3,072 | 1,088; 1,552; 2,369; 2,224 |
| A curve must also gain its penalty on the readings during its trials alone | 31 false curves in 376 | 3 in 322 |
| Weak neighbours that report nothing, half held: couplings cleared | 42% at e847266; 78% without its factor | 4% |
| A FLORIS farm of 6 turbines with wake delays, 6 runs against e847266 | 26 to 46 | 12 to 29 |

With the same period's changes to the decisions and the planner, at cbeb1cd against e847266, three seeds each:

| varied seed | couplings without a verdict after a week | held loop-hours | detector CPU seconds | ms per analysis | peak KB per loop |
| --- | --- | --- | --- | --- | --- |
| 210 | 659 to 697; now 0 | 2,440; now 2,740 | 154; now 202 | 38; now 34 | 298; now 253 |
| 211 | 505 to 657; now 0 | 3,860; now 3,570 | 388; now 566 | 29; now 38 | 211; now 186 |
| 214 | 120 to 415; now 0 | 5,280; now 3,340 | 275; now 346 | 16; now 30 | 215; now 159 |
| 231 | 16 to 27; now 0 or 1 | 4,210; now 2,400 | 177; now 204 | 22; now 35 | 106; now 86 |

An analysis is slower on three of the four. Its profile is flat: a hold's design and fit take about 0.4 ms of numpy calls, and every
hold with a look at a pending sender is fitted again. The curves take 5% of the detector's time on sparse fleets, and a quarter on dense mixed ones.

## Channels whose need was overestimated

Most channels that take a sweep's last rounds have autocorrelated noise and a lag, and their spectra are right. A finer grid of spectra
and longer spans for spectral lines saved 3% on such fleets, which is within the noise. The overestimates were on bursty traces.
There, holds with a burst were kept out of the unit as if a hidden neighbour had caused it. The unit stayed at 0.04 to 0.1 of the truth,
so the detector tried to exclude an effect 10 to 25 times too small. A burst lifts few changes, and a neighbour that does so shows in its log.
A single hold still may not double the variance, because it can contain a strong response that no test has shown yet. On 12 fleets with
bursty traces that took 678 loop-hours against 564, in one run each.

## What failed

- Judging a curve on all readings of its holds. A neighbour that explored for a few trials could match any residual at some delay.
  That delay then took all weight from short trains, and one to three couplings per fleet were abandoned after 150 of them.
- A normal likelihood alone. An unmodelled pulse of 50 units matched three trials of some uncoupled neighbour at some delay. The gain is now
  bounded by the chance of that coincidence, which left 11 of 75 false curves on 12 fleets with delayed couplings.
- Comparing the units of calm and active readings to detect a misfit. With bursts, the calm part has none, and the unit fell to 0.02.
  A rank test ignores them.
- Masking a hold's spikes and shifts during the search. A neighbour's rare steps look the same, so they were never found.
- Steps and ramps only. Twelve steps imitated a saturation, and left a unit 2 to 7 times too large.
- Spectral lines before curves. They absorbed a reactive tuner that alternates between its limits, and lines count as noise.
- Storing every log that one hold made a candidate: 28 of 90 KB per loop, against 7 now.
- A response in the logs lowers the score from which a test is a suspect. On eight dense fleets that changed the cost by under 1%,
  because a train waits for its channel's screening anyway. It is kept, since it can only turn a clearance into a confirmation.

## Left

- Beside an excluded neighbour with a curve, nothing tells more noise from a misfit. The unit then cannot rise by more than
  15%, even in later sweeps. If the noise does grow, that channel costs time until the neighbour can hold or `min_effect_absolute` is set.
- Curves add. Parameters or neighbours that interact leave a misfit, and then the neighbour holds.
- Trains are now a third of the held time of dense fleets, because every uncleared neighbour holds for them.
