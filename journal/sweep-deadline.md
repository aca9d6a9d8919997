# The deadline of a sweep

The forecast is superseded by [sweep-forecast.md](sweep-forecast.md), and the time that work must fit by [sweep-carry-over.md](sweep-carry-over.md).

## Problem

Half of the sweeps of varied fleets took over a week, because a few difficult channels set the duration. A sweep
must end in time and give up few pairs. Every figure here is a single run on a varied fleet.

## When to give up

The first guess was that the detector's projection is a lower bound. It is not: on seed 109, one channel projected
1,267 hours after the first round, and the whole sweep ended after 103.

| Rule | Undecided of 4,144, in a week | In 60 hours |
| --- | --- | --- |
| As soon as the projection does not fit | 95 | 326 |
| With a margin that falls from 16 to 1 | 40 | 214 |
| Only at the deadline | 0 | 118 |
| After a seventh of the deadline with too slow a decline (chosen; a later detector) | 0 | 109 |

The chosen rule still stops paying for a hopeless channel. It rarely acts: on seeds 101 to 110 it gave up 17 pairs.
Nine of those first sweeps left 18 of 60,182 pairs undecided. Seed 107 left 1,455 of 8,708 at the deadline, although
nearly every channel fitted by itself. The rule does not model channels that compete for their senders.

## The forecast

Root mean square of the log error of the total, at 7 points in each of 9 first sweeps. The exponents were chosen on
the same runs, and need a check when the planner changes.

| Model | Duration | Held time |
| --- | --- | --- |
| The detector's projections | 0.83 | 0.48 |
| Open pairs decay exponentially | 0.41 | |
| The open fraction is a power of the remaining fraction: exponents 5 and 1 (chosen) | 0.32 | 0.23 |
| The same, averaged with the projected hold time | 0.33 | 0.29 |

After one round on 40,000 loops, extrapolation was 86 times too high. It now waits for a tenth of the pairs.
