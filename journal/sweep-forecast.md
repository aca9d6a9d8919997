# The expected end of a sweep

Supersedes the forecast in [sweep-deadline.md](sweep-deadline.md).

## Problem

The expected end was 3 to 11 times too far for most of a first sweep. It extrapolated the count of open pairs with an exponent that was
fitted to an earlier planner. It was also capped at the deadline, so a sweep that would miss it looked on time.

## What sets the duration

Traces of varied fleets showed that the remaining time is nearly proportional to the open requests on the busiest resource. The longest
projection of any receiver is not: it was 2 to 40 times too short. Senders take turns, and receivers share their pulses, so a
resource's load is the sum over its senders and probes of the longest request.

Finished fleets whose estimate was within a factor of 2, or 2 hours, of the remaining time. Ten first sweeps of seeds 303 to 316:

| Model | At 25% of the sweep | At 50% | At 80% | At all six points |
| --- | --- | --- | --- | --- |
| The open fraction to a power (replaced) | 7 | 6 | 0 | 0 |
| Open requests over their recent decline | 0 | 0 | 2 | 0 |
| The load, at a mean of a fixed pace and its measured decline | 8 | 7 | 9 | 4 |
| Twice the load, over the duty cycle (chosen) | 10 | 9 | 10 | 8 |

The first guess was that a measured decline would beat any constant. It does not: for the first third of a sweep, new suspects and
better noise estimates add load as fast as rounds remove it. So one constant remains, the 2 for retests. It needed no change when the
neighbor model, the planner and the detector were replaced.

Two corrections, on 19 traces of two detectors. The figure is the standard deviation of the binary logarithm of the ratio at 25%:

| | Deviation | Within a factor of 2 |
| --- | --- | --- |
| Twice the load | 0.65 | 15 |
| A request for several holds counts with the geometric mean of its length and one hold | 0.54 | 16 |
| And at least twice all senders' load, at the measured number of concurrent pushes | 0.44 | 18 |

The last applies only under a fleet-wide limit. On one resource without any, it was 2.5 times too long.

## On new fleets

With the later planner and detector, 11 of 12 fleets that had been used for tuning were within a factor of 2 at 25%, and 8 at all six points. Of
seeds 321 to 331, only 7 and 6 of 11 were. The target was 9 of 10. Three were 2.7 to 3.8 times too long, because their projections were too high for
much of the sweep. One was 10 times too short, because a few pairs of one receiver ran on for days.

## The longest request of a probe

On 19 finished fleets of seeds 321 to 341 with at most 200 loops, at cb7086f, six forecasts were 2.8 to 4.0 times too long at 25%. A probe's load is the longest of its
receivers' requests, so one overestimated channel sets it for every sender of its resources. Five of the six had a held fraction of 0.25.

The requests of every round were recorded once, and the models were fitted to them. The error is the root mean square of the ratio's binary logarithm,
limited to 2, at five points from 25% to 80%. Each row but the first has its best factors for the busiest resource and for the fleet-wide limit.

| A probe's load | Factors | Error | Within a factor of 2 at 25% |
| --- | --- | --- | --- |
| Beyond one hold, the geometric mean with that (replaced) | 2, 2 | 0.90 | 12 |
| At most half a hold | 2, 1.5 | 0.78 | 15 |
| Beyond one full job, which is 0.28 holds, the geometric mean with that | 2.5, 1.5 | 0.76 | 14 |
| The geometric mean of its longest and its typical request, and at most one job | 3, 3 | 0.74 | 16 |
| At most one job | 3, 1.5 | 0.73 | 17 |
| At most one job, or the median request if that is longer (chosen) | 2.5, 1.5 | 0.71 | 17 |
| As that, from half a job, but growing with the fourth root beyond it | 3, 2 | 0.70 | 17 |

The median keeps a fleet whose channels are all slow from looking fast. The last row needs two more constants for no clear gain.

Held time was extrapolated from the count of closed pairs. At 65% and 80% of a sweep, its median was 0.56 and 0.40 of the truth. It is now the
load of all senders, times the held time per second of pushing so far. The mean absolute binary logarithm of its ratio fell from 0.91 to 0.64.

Both models were then applied to the same runs of new seeds 701 to 712, at d7f2197. Of the 10 that ended before the deadline, these were within a factor of 2:

| | At 25% | At 50% | At 80% |
| --- | --- | --- | --- |
| Remaining time, replaced model | 9 | 8 | 6 |
| Chosen model | 10 | 8 | 8 |
| Remaining held time, replaced model | 5 | 7 | 2 |
| Chosen model | 10 | 6 | 7 |

The replaced model also met the target at 25% on these seeds, so they show a smaller gain than the fit did. Later in a sweep, 9 of 10 is still missed.

## What it cannot see

A pair that must wait for its [time of day](sweep-time-of-day.md) is counted from when it begins to wait, and only for its next window.
A single pair that runs into an effort limit can add days. One round of a channel's overestimated noise can raise a deadline warning that
the next round withdraws.
