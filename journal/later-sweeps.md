# What a later sweep can reuse

## Problem

The second week should cost at most 90% of the first. It cost 103%, and 110% once aligned trains had made the first week cheaper.

## Where the time goes

Own lags, noise spectra, shapes and curves were carried over already. They save little, because a first sweep learns them in its first hold. These are the means of two ideal sweeps
of 100 loops (seeds 6111 and 6112), in held loop-hours.

| | week 1 | week 2, before | week 2, after |
| --- | --- | --- | --- |
| First looks, and retests of the mean | 406 | 391 | 403 |
| Washouts, coincidence checks, delays, second looks and idle time | 168 | 181 | 181 |
| Confirmations | 99 | 125 | 94 |
| Sizing and further effects | 10 | 53 | 21 |
| Total, with the handover | 688 | 760 | 706 |

**The first two rows are 83% of a first week, and no earlier sweep can replace them.** They find a coupling or a late release that is new, and the contract promises that in every sweep.
So 90% would need confirmations and sizing at half of their first cost. Instead they grow: a coupling below `min_effect` that one sweep happens to confirm
is resolved only by a bound below its effect, so every later sweep confirms it again, with the longest trains. The second week had 7% more couplings.

## Options

| option | result |
| --- | --- |
| Size a train from both sweeps' estimates, count returning suspects as detections for the loans, and drop uncertain listed effects below `min_effect` | No gain in one run: confirmations 154, against 122 and 137. The balance limits the loans, and weak couplings on lagged channels dominate. |
| **The same sizes and effects, and a loan that a returning suspect gets at once, in proportion to its train, up to a level of 0.375** | Confirmations 91 and 97, against 137 and 112. |
| First looks priced as if retests cost half as much again | First looks and retests together cost 396, against 390 and 408. |
| Known couplings in [random slots](interleaved-passes.md) of the first pass | Not built. No pair is cleared by then, so the pool is empty and the level 0.0004. |
| Lower odds of a slow part if the earlier verdict had none | Not built. It would save up to 3%, and miss more slow parts that are new. |

P6 is unaffected: a loan is a grant like any other, and the earlier effect only sets the length of the train. A returning suspect is exempt from the limit that keeps false couplings below 1% of the
reported ones. To become one, a coupling that has ended must show again at two standard errors with its old sign, which about one in 40 does.

## Result

Ideal sweeps of new fleets of 100 loops, at 5ed994ea. **The second week costs 98% of the first, so the target is missed.** Neither week missed a coupling from `min_effect`, or had a false one.

| seed | 6161 | 6162 | 6163 | 6164 |
| --- | --- | --- | --- | --- |
| Week 1; week 2 | 782; 700 | 652; 703 | 747; 753 | 730; 707 |

## A second attempt

We looked again for what a second week could reuse, and built nothing, because no candidate reaches the target. These are ideal sweeps of 100 loops at 9cfef0be, without a missed or a false coupling.

| held loop-hours, seeds 33001 to 33003 | week 1 | week 2 |
| --- | --- | --- |
| Each seed | 693; 723; 655 | 614; 701; 660 |
| First looks, mean | 310 | 276 |
| Retests of the mean | 100 | 123 |
| Washouts, coincidences, delays, second looks and idle time | 123 | 132 |
| Confirmations | 126 | 106 |
| Sizing and further effects | 31 | 23 |
| **Mean** | **690** | **658, or 95%** |

The same fleets gave 103% a few commits earlier, and two others 105% and 106% at 87fea58a. No change in between concerns later sweeps, so the differences are chance, and **the target is still missed**.
Screening alone costs 77% of a first week. Known noise shortens the first looks, but their retests take most of that back.

| candidate | why it was not built |
| --- | --- |
| Keep last week's washouts | A late release that is new has the readings of an uncoupled pair. Only a washout of this sweep finds it. |
| Keep last week's sizes, or lower the odds of a slow part | At most 3% here. It misses slow parts that are new, and keeps those that the earlier sweep missed. |
| A known coupling's train as the first look of its probe | Estimated at 3% to 5%. A suspect would need a noise unit and a loan before its first look. |
| Randomize the first looks, so that they confirm known couplings | Five shams in a hold of 18 pulses add 28% to the first looks, which is most of what the confirmations cost. |
