# A long push for every probe

## Problem

A response that starts after a minute of load leaves no trace in a screening pulse ([W9](bugs/detection/W9.md)). It caused
9 of 29 traced clearances of [composed plants](level-changes.md), and all 4 among the 28 models in `benchmarks/infrastructure` (a token bucket, burst credits, a write cache and a staged chiller).

## Design

`rules/duration.py` runs when a pair would be cleared, on channels with at most six senders. [docs/detection.md](../docs/detection.md#long-pushes) has its conditions.

- **The pulses of all senders fill about one hold**, so their width falls from 300 s to 180 s with the number of senders. At 180 s, a relay behind a slow lag and three thermostats were still cleared.
- **Each hold has one of two opposite probes.** Back to back, the first pulse emptied what the second had to fill, and two thermostats showed nothing in 300 s.
- **The planner defers them** until their resource has no other work (`planning/rounds/long_pushes.py`). One pulse then serves all receivers, and no long pulse falls among the looks and trains of another pair.
- **Later looks stay as long**, if the channel had no excursions. Otherwise 22 short pulses refuted the two outliers that a long one had shown.

## Cost

| ideal sweeps, loop-hours | before | with this rule and [level changes](level-changes.md) |
| --- | --- | --- |
| 100 generated loops without a resource of under eight members, seeds 8811 and 8813 | 1,358 | 1,358 |
| The same with one or two such resources, seeds 8812, 8814, 8819, 8820 | 2,702 | 2,782 |
| 12 real traces, 6 loops, seed 21; before is cd92071e, so other changes count too | 252 | 419 |

Eight of 20 generated fleets have such a resource, so their mean rises by about 1.2%. The worst rose by 4.2%. In fleets of 6 loops, about a third of the held time is in rounds with this rule's requests.
Its later looks stay long even where only noise has reopened a test, which is a likely saving.

## Options

| option | result |
| --- | --- |
| [Every first push lasts 10 trials](long-pushes.diff) | It cleared a spread that is released late; see [W9](bugs/detection/W9.md). |
| The rule for all channels, with 150 s | 887 loop-hours instead of 696 for 100 generated loops (seed 8801) |
| One look serves as the long push and as the one after a washout | A small late release was cleared in 22 of 60, against 9. The cause was not traced. |
| No deferral | Each variant failed 7 to 13 of about 930 seeded detection tests, and other ones each time. Most had two loops, where the uncoupled pair's long pushes fell among the other pair's looks. |
| Long pushes amid frequent excursions | A pulse of 300 s matched a job's period. 2 of 10 uncoupled pairs had a verdict after 30 rounds, against 8. |
| Long pushes for the other probe of a pair that only helps | The model took a response of 50 noise units in the last 2 minutes of one pulse for two level shifts, and cleared that probe. Only unconfirmed pairs have the rule on [level changes](level-changes.md) that catches this. |

The failures without deferral were not caused by the rule, but by weaknesses that other timings expose. Two were fixed: a visible response that an inflated noise unit cleared, and coincidences with a periodic load.
Open: a push that changes only the size of a periodic load was once listed with the wrong sign.

## What remains

Larger resources need another design, such as long pushes only on kinds of resources that have shown such a response. A coupled pair gets no long push of its other probes.
