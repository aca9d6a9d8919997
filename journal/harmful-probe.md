# Which push a verdict names

## Problem

A pair has one verdict, confirmed through one probe and channel. A monotonic coupling helps the receiver at one
extreme and harms it at the other. On a three-loop plant with a linear coupling, the map named the helpful push, so
the list of harmful couplings omitted the pair.

## Options

`vantra simulate` on generated fleets of 100 loops, seeds 1 to 3, summed. In the ground truth, 292 pairs have a push
that moves a channel against its goal by more than 2.5 `sigma`. Each cell gives a first and a later sweep.

| Suspect that is confirmed | Listed as harmful | Held loop-hours |
| --- | --- | --- |
| The strongest, preferring the first probe so that receivers share a train | 187; 166 | 1,481; 1,413 |
| A harmful one, if it may reach `min_effect` and has failed fewer than 2 confirmations | 287; 289 | 1,438; 1,437 |

Recall was 1.0 in every run. We chose the second. Confirming every suspect of a pair was not tried; it needs one
more train for each.

## What went wrong

The scorer checks only whether a pair is coupled, so no benchmark showed the problem. The first fix compared the
effect with a `min_effect` that is NaN until the noise is calibrated. That worked on 100 loops, and had no effect on 2,
where the first hold is too short for calibration.
