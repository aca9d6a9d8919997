# What probing costs in a loop's own objective

## Problem

Held loop-hours do not tell an owner what a sweep cost. A hold at `neutral` costs a converged tuner its gain, and may help one that explores.

## Design

The coordinator had no reading of an ordinary trial: agents reported only their parameters. Sending every trial's readings would multiply the trial logs.
So the agent reads the last 32 trials before a hold that it has been assigned, and sends two means and the time between them with that hold's readings.

- The analysis copies them into the hold's report, and the planner into the round's ledger entry. That is 16 bytes a channel and 3 µs a hold of three channels, and no further request to etcd.
- Nothing is stored by loop, so the receivers' records and their data groups are not involved. A node that is asked reads the ledger's new rounds into arrays, and keeps them.
- The comparison is local in time, so a daily cycle mostly cancels. A ramp does not, because the ordinary trials always come first. A line through a sweep's ordinary means estimates it.
- The error is cluster-robust, with rounds as the clusters. Loops of one owner share rounds, resources and disturbances, so their holds are not independent.

## Against the truth

`python -m benchmarks.objective_costs`, seeds 35000 to 35007 at 1a059cc6. The truth is the plant's expected mean while held, less that of a day without probing.

| 95% intervals that contain the truth | Loops' channels | Owners' channels | Costs over twice their interval |
| --- | --- | --- | --- |
| Converged tuners | 287 of 295 | 131 of 139 | 340, off by a median of 3.3% |
| Exploring tuners | 330 of 345 | 170 of 179 | None: the simulated ones explore around `neutral` |

A first run on the same seeds covered only 88% and 85% for converged tuners. The benchmark was wrong, and the estimator did not change. The plant redraws a loop's own gain
by 30% whenever its position changes, so a tuner that stood still had one random draw as its "truth".
In that run, the trend raised the covered channels from 238 to 242 of 274, and lowered the median error from 4.3% to 3.7%.

On a real cluster, a true cost of 11 ms was shown as 11.6 ± 2.4 and 11.3 ± 1.6.

## Not built

A tuner's recovery after a hold, the effect of a push on loops that are not held, and what a limit would cost its sender.
