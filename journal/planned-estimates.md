# Estimates by planning

## Problem

A retest was priced as a share of the last sweep. But a sweep's pairs share their rounds, and a retest of one pair pays for whole holds, rests and a confirmation alone.
Its estimate was 0.07 to 0.97 times its cost. A diagnosis's remainder was extrapolated from closed pairs, and did not fall while a sender was being measured.

## Design

Constants fitted to the planner went out of date with each change of it. So the estimate runs the real planner and detector, without a store or a network, on a plant that is built from the map:
each channel's noise spectrum, lag and dropout, and each coupling's effects. A timeline adds the rests, the budgets and their renewals.

- The map has no response shapes, so they are drawn. One run varies as much as the real work does, so small jobs are repeated up to 5 times.
- It runs in a child process at a low priority, because it would otherwise hold the node's interpreter for seconds. Starting it takes 2 to 4 s, so it stays for 10 minutes after a job. One that always runs would cost its memory on every worker.
- Large work is not run. A large retest resembles a sweep, and the errors of many senders' typical pushes partly cancel.
- An investigation's rounds are planned directly: for the map's largest harms, and for no cause.

On the tuning seeds 1, 2, 4, 6 and 8, with the planner of 87fea58a, 33 of 39 retests and diagnoses were within a factor of 1.5 in both cost and duration. About 20 of the old estimates were, in cost alone.

## On new fleets

`python -m benchmarks.estimates` at ce746a67, seeds 35000 to 35004 and the first requests of 35005 and 35006: 39 of 52 estimates were within a factor of 1.5 in cost and duration, and 43 in cost.
The target of 80% is missed for both together.

- No retest of a resource that took over 400 loop-hours was estimated high enough: 0.38 to 0.78 in cost, and 0.38 to 0.64 in duration.
- The benchmark applies no timeout. Two dry runs exceeded a real node's, and both were misses.

## The systematic errors

We traced the misses on seeds 35000 and 35003 to 35005, and then on 36000 to 36002 and 36005. All of these are tuning seeds now. Ratios are estimated over real cost.

| error | cause | change |
| --- | --- | --- |
| A retest without a lag policy was "too slow for the cap", with up to half of its pairs open | The dry run never decided a policy, which a first sweep does | It decides one when nothing else can be planned |
| Retests of a resource: 0.12 to 1.08 | The map's plant lacks spikes, periodic loads and couplings below `min_effect`. In one real retest, further looks at the mean took 22 loop-hours, against 5 to 7 in dry runs. | The last sweep has measured those pairs, so its part, with 20% for the smaller rounds, is a lower bound. Without the 20%, it gave 0.76 to 0.98 on four large retests. |
| Retests of a loop: 0.35 to 1.16, with a geometric mean of 0.66 | The same. The hardest of many pairs sets the end. | A factor that rises with the number of pairs, up to 1.3 |
| Diagnoses of 6 senders: 0.64 to 0.97, and 0.41 to 0.88 in duration | The typical pushes were those of less precise limits, and refined one target only | New counts; 0.88 to 1.21 |
| Investigations with a cause: 0.2 to 1.0 | The causes were the map's harms of 3 to 5 noise units, not one of 10 | The map's sizes, and up to 3 suspects |
| Investigations without a cause: 1.0, or 0.25 to 0.6 | With a cap of 900 s, over half of them needed further searches | The longest course is stated too |

With the changes from the first four fleets, the second four had 24 of 35 estimates within the factor, without the investigations. [The guide](../docs/costs.md#measured-results) has the result with all changes: 44 of 72 on new fleets, **so the target is still missed**.
That is less than the earlier 39 of 52, on other fleets and with another detector. The old estimator was not run on the new fleets, so the gain of the changes is not shown. The median ratio is now 1.05, and what remains is mostly spread: a pair's retest, whose factor is 1, was within 1.5 in only 17 of 30.
The median for a loop's retest became 1.28, so its factor may be too large.

These failed:

- Student's t noise in the map's plant, from the measured rate of spikes. The two worst retests stayed at 0.52 and 0.22.
- Adding the mean of 0.4 further searches to an investigation. The cost has two modes, so that gains about one estimate in ten, and makes the usual one 35% too high.
- Analyzing a sample of 20 of a loop's 55 receivers. It took 6.0 s instead of 6.3, since the one receiver with 55 senders takes most of the time.

No estimate can do much better than a repetition of the work. The same request on the same fleet cost 58 and 96 loop-hours in two runs a few commits apart.

## A second sweep

It is priced at the first sweep's cost. On the five new fleets, that was 0.94 to 1.22 times the real one. On some it is too high, since the first sweep also learns the noise and the lags: the second cost 0.55 to 1.01 of the first
on seeds 2, 4 and 8. The third cost 1.10 and 1.17 of the second.

The requests that open a sweep do not predict that ratio. On the three fleets, they changed by factors of 1.18, 0.52 and 0.70. A dry run of a whole sweep takes minutes.
Over ten fleets, the second sweep's geometric mean was about 0.87 of the first. That is small against the spread, so no factor is applied.
Not tried: two dry runs of a few receivers, with and without their stored evidence.
