# Estimates by planning

## Problem

A retest was priced as a share of the last sweep. But a sweep's pairs share their rounds, and a retest of one pair pays for whole holds, rests and a confirmation alone.
Its estimate was 0.07 to 0.97 times its cost. A diagnosis's remainder was extrapolated from closed pairs, and did not fall while a sender was being measured.

## Design

Constants fitted to the planner went out of date with each change of it. So the estimate runs the real planner and detector, without a store or a network, on a plant that is built from the map:
each channel's noise spectrum, lag and dropout, and each coupling's effects. A timeline adds the rests, the budgets and their renewals.

- The map has no response shapes, so they are drawn. One run varies as much as the real work does, so small jobs are repeated up to 5 times.
- It runs in a child process at a low priority, because it would otherwise hold the node's interpreter for seconds. Starting that process takes 3 to 4 s of each estimate. A resident one would save that, for its memory on every node.
- Large work is not run. A large retest resembles a sweep, and the errors of many senders' typical pushes partly cancel.
- An investigation's rounds do not depend on the map's couplings, so they are planned directly, for one strong cause and for none.

On the tuning seeds 1, 2, 4, 6 and 8, with the planner of 87fea58a, 33 of 39 retests and diagnoses were within a factor of 1.5 in both cost and duration. About 20 of the old estimates were, in cost alone.

## On new fleets

`python -m benchmarks.estimates` at ce746a67, seeds 35000 to 35004 and the first requests of 35005 and 35006: 39 of 52 estimates were within a factor of 1.5 in cost and duration, and 43 in cost.
The target of 80% is missed for both together. [The guide](../docs/costs.md#measured-results) has the table. The misses were not traced.

- No retest of a resource that took over 400 loop-hours was estimated high enough: 0.38 to 0.78 in cost, and 0.38 to 0.64 in duration.
- The benchmark applies no timeout. Two dry runs exceeded a real node's, and both were misses.

## A second sweep

It is priced at the first sweep's cost. On the five new fleets, that was 0.94 to 1.22 times the real one. On some it is too high, since the first sweep also learns the noise and the lags: the second cost 0.55 to 1.01 of the first
on seeds 2, 4 and 8. The third cost 1.10 and 1.17 of the second.

The requests that open a sweep do not predict that ratio. On the three fleets, they changed by factors of 1.18, 0.52 and 0.70. A dry run of a whole sweep takes minutes.
Not tried: two dry runs of a few receivers, with and without their stored evidence.
