# Saturated channels

[level-changes.md](level-changes.md) has replaced the part of this design that concerns shifts.

## Problem

On [composed plants](composed-plants.md) from seed 11000, 11 of 300 strong couplings were cleared. Plotting each one's readings beside the pulses gave five causes.

| cause | plants | evidence in the sweep |
| --- | --- | --- |
| A tank ramps to its limit in the first holds, and stays there. | 3 | The ramp |
| A latch or a tank moves in a few pulses, and the later looks meet it at its limit. | 2 | Shifts that lie only in the sender's pulses |
| The response needs a longer push than screening uses ([W9](bugs/detection/W9.md)). | 2 | None |
| A relay or a valve with backlash moves once and never returns. | 2 | One level shift, like any unrelated one |
| A gain is too low at the sweep's time of day; or a moving maximum keeps the own transient, which inflates the noise unit. | 1 each | None; three failed trains |

## Design

`rules/saturation.py` runs when a pair would be cleared, on the stored readings and without a fit. [docs/detection.md](../docs/detection.md#saturated-channels) has its conditions.

- **The ramp has its own record**, of two holds' trends. A steep ramp can pass for a counter, and both the recognition and its end discard the segments.
- **A limit must last for an hour.** The peak of a daily cycle is below an eighth of its largest rate for 58 minutes.
- **The level must have moved between the two holds.** A slow own transient also resembles a ramp, but restarts in each hold.
- **The chance of the shifts uses only the holds up to the last of them.** The later looks are requested because of the shifts, and would dilute the evidence.
- **Three failed trains amid excursions end the pair.** In 439 earlier sweeps, 3 of 20 wrong clearances and 6 of 343 right ones had that history.

## Cost

| benchmark | without the rule | with it |
| --- | --- | --- |
| 100 generated loops in an ideal sweep, seed 8801: loop-hours | 696 | 696 |
| The same, seeds 8803 and 8804, with all later changes | 1,591 | 1,591 |
| 15 fleets of 6 loops with white or correlated noise, bursts, level shifts or a lag | 302 | 302 |
| 12 real traces, 6 loops, seeds 21 and 22 | 561 | 583 |

These rows switch [the check of single pulses](single-pulses.md) too. All but the second predate the condition on failed trains. With it, 2 of 900 uncoupled pairs on the real traces (seeds 21 to 23) ended as `irregular_response`.
The rule took 4% of the analyses' CPU time before it skipped the median of holds without a large change.

## What failed

| attempt | result |
| --- | --- |
| A ramp counts from 0.4 usual changes a reading | The daily cycle behind a moving median passed for one on 7 plants. The threshold is now in `min_effect`. |
| Each shift outside a pulse counts against the sender | A thermostat that started in six pulses stopped after each of them, and was cleared. The shift after one in a pulse is now neutral. |
| A chance of 1%, and three times as many shifts inside as outside | It missed both latches, whose pulses filled a third of the holds. |
| All shifts count | The edges of a confirmed neighbour, read late through staggered scrapes, ended an uncoupled pair. |
| Only shifts above 2.5 times the largest confirmed effect count | A neighbour that was not confirmed yet did the same. |
| A ramp counts on any channel | Three generated fleets of 400 loops left 1 to 4 pairs undecided, which fleets of 100 loops had not shown. The whole rule now applies only if no other sender has shown a response, and a ramp only without a slow own transient. Two of those fleets were run again, and the rule requested nothing. |

## What remains

A latch that moves once, and a tank that reaches its limit within two holds or without a steady ramp, are cleared. Treating every single early shift as a latch would leave a pair undecided for each deployment or restart of a real service.
So is a latch on a channel where another sender has shown a response, even a false one: after the restriction of the shifts, seeds 11121 and 11211 were cleared again, and the four plants from seed 31000 that had ended as `irregular_response` still did. The whole block was not run again.
An uncoupled sender on a full tank gets no verdict either.

## After the restrictions

Seeds 31000 to 31299 had 1.7% cleared, no hidden harm and 92% right sizes at 84d9645a, before the rule was restricted twice to keep generated fleets decided.
The next unseen block (36000 to 36299, 774e6d51) has **3% cleared, three hidden harms and 90% right sizes**. We did not separate the restrictions from the seeds.
