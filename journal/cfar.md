# The detection test

## Problem

A threshold must hold its false-alarm rate on noise that drifts, bursts and is quantized, with a few dozen readings
per pair, and must flag both edges of a push.

## What we took from the radar literature

| method | source opened | taken | left |
| --- | --- | --- | --- |
| Cell averaging | Lecture notes "Constant False Alarm Rate (CFAR) Detection" | A threshold is a local noise level times a multiplier. A small error in that level changes the rate by orders of magnitude. | The multiplier assumes a known distribution. |
| Order statistics | Rohling 1983 (abstract); Fundamentals of Radar Signal Processing, 6.5.6 | Other targets in the reference window must not mask a weak one. Our noise unit is a winsorized mean of blocks, and every other push has its own free amplitude. | One order statistic is 0 on a quantized or idle sensor. |
| Guard cells | The same chapter | Readings that may lie on either side of an edge are dropped. | Fixed guard cells for lag: fitting the lag keeps those readings. |
| Sign and rank detectors | Hansen and Olsen 1971; Lim and Kassam 1978 (abstracts) | A test can be conditional on the data and so free of the distribution. | They need exchangeable readings, which drift breaks. We randomize the schedule instead. |
| Alert and confirm | No source was found | A cheap first look, then fresh data for the few suspects. | |
| E-values | Ramdas, Grünwald, Vovk and Shafer 2023 | A train that does not decide sets the level of the next one. | Deciding by their product alone: a verdict needs both edges above a threshold. |

## Options

| edge statistic | result |
| --- | --- |
| Mean of each push window against its adjacent neutral windows | With cells shorter than the lag, a coupling of 10 noise units failed 8 confirmations. 31 pairs of a 40-loop harsh fleet were open after 60 rounds. |
| **Rise and fall as two least-squares coefficients through the lag model, studentized per schedule** | None open, at 752 loop-hours instead of 984. Failed confirmations of real couplings fell from 32 to 14. |

The budget is spent by alpha investing: a detection refunds its debit. Real couplings are most of the suspects, so a
receiver can test each at up to 40 times the configured rate. The measured rate stays far below the configured one,
because screening passes few uncoupled pairs. The bound does not rely on that.

Each failure lowers a suspect's next level, so couplings just below `min_effect` could fail 8 times and stay undecided
(2 of 7,000 fault schedules). Pooling trains by rank-based e-values after two failures fixed that.

## Carrying the level

A failed train still threw its evidence away, and halved the next level. Each train now spends only the share of its
level that equals its estimated power, at most 0.85. The rest is divided among the schedules that would not be
detections, by their likelihood. This is a conditional error function, so the attempt as a whole keeps its level.

| ideal execution, six 400-loop fleets whose largest resources have 42 to 67 members | loop-hours | sweep hours | train trials per sender on that resource |
| --- | --- | --- | --- |
| Independent trains | 1,753 | 27.0 | 31 |
| Carried level, Gaussian likelihood at the variance of the readings | 1,749 | 25.5 | 26 |
| **Carried level, likelihood with the variance integrated out** | 1,745 | 24.5 | 27 |

The second row had a defect. A strong coupling is most of that variance, so its power was estimated as low, and
at small levels it always needed two trains.

Short trains have few schedules, and 200 random draws of 6 schedules made the rank itself noisy. Up to 1,000
schedules are enumerated. We did not measure that change alone.

An independent experiment confirmed the level in 20 cases of 4,000 attempts, and found one gap. A voided train was
retried at no cost. If noise bursts cause the voids, through a veto or a guardrail, the surviving trains have their
bursts in neutral cells, and unlimited retries reached 3.7 times the level. Such a void now spends the attempt (0.09 times).

## Voids that depend on the draw

A lease used to span only the first to the last pulse, so faults spared compact schedules. These are detections over
the level, in 60,000 attempts at 0.04 with trains of 4 cells on periodic noise (standard error 0.02). They apply
`evaluate_edges` to a model of the voids, not to whole sweeps:

| a train is voided | voided | ratio |
| --- | --- | --- |
| At a constant rate from its first to its last pulse | 79% | **1.13** |
| At a constant rate during all of its cells (chosen) | 79% | 0.81 |
| With a constant probability per pulse, and retried at no cost | 14% | 0.84 |
| The same | 75% | **1.28** |

The lease, the coverage check and the contamination check now span all cells. A failed or late edge cannot be made
independent of the draw, so it spends the attempt. Lowering the level after every void was not built: it would
weaken exactly the trains on which the [end of a sweep](sweep-tail.md) waits.

## Wrong verdicts found on the way

- An unscreened, coupled neighbor that could not push kept exploring. It inflated the noise unit, and with it
  `min_effect`, until its own coupling of 10 noise units was cleared. Such a unit is now provisional, and clearances
  are checked again when it falls.
- A neighbor's coupling passed for the loop's own response with a delay of 180 s. See [lag-estimation.md](lag-estimation.md).
- One glitch of about 1,000 noise units stayed in a channel's pooled residual sum, so 2.5% of small fleets under faults
  ended with undecided pairs. The scale now comes from the winsorized blocks, and each hold's weight on the noise shape is capped.
- Two-sided couplings were confirmed through whichever probe came first, so the map listed only 187 of 292 harmful
  pairs as harmful. Preferring the probe that goes against the channel's goal lists 287.
