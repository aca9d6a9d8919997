# Alerts that an unchanged plant does not raise

## Problem

At e847266, sweeps 2 to 6 of an unchanged 400-loop plant (seed 7001) notified of 5.3%, 3.5%, 1.3%, 1.8% and 1.0% of the couplings.
Of those 106 notifications, 96 were "new": an effect near or below `min_effect` that one sweep cleared and the next found.
An alert also outlived a limit that had removed its harm, and Alertmanager notified of every repeated resolution.

## Options

| option | result |
| --- | --- |
| Alert only above `min_effect` | Not built alone. Any single threshold is crossed again and again by the estimates near it. |
| A margin above `min_effect` for every alert | Not built. Harms of up to 1.6 times `min_effect` would never alert, and the crossings only move. |
| **`min_effect` for a channel's first measurement, and 3 standard errors on either side afterwards** | Chosen. It needs to know that a channel was measured, so a verdict has `earlier_bounds`, and the tracker keeps a silent record. |

A margin of 2 would start an alert for about 2% of the effects near the threshold in each sweep, by calculation, and 3 for under 0.5%.
The price is that a harm of 1.0 to about 1.5 times `min_effect` which the first sweep underestimates may never alert. The map lists it.

## What each step gained

The share of the couplings with a notification in sweep 2 of seed 7001:

| step | share |
| --- | --- |
| e847266 | 5.3% |
| The margins. A verdict of a pair that is still open can only start an alert. | 1.2%, and 1.4% with a later detector |
| A confirmed effect of under 3 standard errors also records its `min_effect` | 0.25% |

I expected winner's curse behind the remainder of the second row. It was a missing field: such an effect counted as one of an earlier release.
What is left is mostly a first estimate above `min_effect` that a later sweep corrects.

## Resolutions

A resolution is now sent once to each Alertmanager, and the delivery is saved with the alert, so a failover does not repeat it.
Asking Alertmanager which alerts are active would need no state, but fails behind a proxy that accepts only posts.

A restart of Alertmanager then lost a resolution that still waited for its `group_interval`, by default for up to 5 minutes: a real one never notified of it.
Repeating every resolution for 5 minutes, as Alertmanager expects of its clients, brings back the duplicates with a short `repeat_interval`. So the leader reads the start time from
`GET /api/v2/status` for 10 minutes after a resolution, and repeats it only to a new process. The firing alerts go first, or the group would count as wholly resolved.
A new leader does the same for the resolutions of the last 10 minutes. One is still lost if Alertmanager crashes before it has saved the firing notification, or
if the leader fails while Alertmanager is down for longer than that.

## Wrong turns

The first version read the status before its posts. A stalled Alertmanager then got no post at all, so an alert that began and ended during the stall was announced late, and fired for 10 minutes.

Two versions of `benchmarks/alert_stability.py` reported no alert at all, even in the first sweep. They recorded verdicts in functions that a
fleet of that size runs in another process.
