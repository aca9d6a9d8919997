# What borders cost

## Problem

[Borders](partitions.md#who-gets-a-border) lengthened a sweep 1.3 to 2.4 times, and cost 8% to 14% of the held time with the real detector. Washouts were half of the excess,
so the first guess was to defer them as trains are deferred.

## Method

[border-costs.diff](border-costs.diff) adds the script, with every rule below. It is an `IdealSweep` with the real detector, aligned trials, and the production cut and reservations.
Fleets have 400 loops in halls of 25, and are cut in two, with 4% to 6% of the pairs across the cut. That is the most that the default allows; partitions of 5,000 loops have 1%.
Each figure is one run.

## Rules that failed

On seed 1, one planner takes 3.00 held hours a loop and 13.3 hours.

| rule | held hours a loop | sweep hours |
| --- | --- | --- |
| As before: plan whatever is free, with priority after 8 incomplete rounds | 3.34 | 18.6 |
| Defer a washout while one of its sender's receivers is reserved | 3.36 | 18.4 |
| Also leave a washout to the sender's own partition | 3.35 | 18.2 |
| Defer every request on a channel with a reserved sender | 3.28 | 18.4 |
| The same, with priority after 2 rounds | 3.39 | 20.6 |
| The same after 8, and prefer the partition's own resources | 3.44 | 19.3 |
| As before, with priority only when nothing can be planned | 3.56 | 23.3 |

Deferring one sender's washout makes its other receivers hold twice instead. The cost follows the number of partial rounds, and the cut sweeps had 50 rounds against 19.
A partition whose interior was nearly finished kept planning the fragments that were free. Each such round paid for settling and washouts again, and postponed the complete round.

## Waiting instead of a partial round

A partition now takes priority and waits, if receivers beside a reserved loop have over 80% of its open pairs.

| held hours a loop; sweep hours | one planner | before | **wait above 80%** | wait above 50% |
| --- | --- | --- | --- | --- |
| Seed 1 | 3.00; 13.3 | 3.34; 18.6 | 3.23; 25.4 | 3.18; 17.9 |
| Seed 2 | 2.77; 9.4 | 3.24; 17.2 | 3.05; 15.5 | 3.06; 15.8 |
| Seed 3 | 2.82; 14.2 | 3.35; 17.4 | 2.97; 14.4 | 2.93; 14.9 |
| Seed 4 | 2.64; 10.3 | 3.18; 15.8 | 2.95; 16.8 | 2.94; 15.1 |
| Mean | 2.81; 11.8 | 3.28; 17.3 | 3.05; 18.0 | 3.03; 15.9 |
| Seed 5: 800 loops in four partitions, not used for the choice | | 3.23; 16.8 | 3.06; 19.4 | 2.87; 24.1 |

The excess held time falls from 17% to 9%, and the duration does not improve. A limit of 50% is equal on seeds 1 to 4, and better on seed 5. It was tried as the default,
and made the three partitions of a small ring run almost only in turn. It deserves more seeds with several partitions.
In the runs of 24 and 25 hours, 99.9% of the pairs were decided after 14 and 16 hours, and their last pairs were not traced.
A free receiver that needs the current time of day prevents the wait, and so does a deadline within three rounds.
Also deferring every request on a channel with a reserved sender gave 3.18, 2.87 and 2.95 on seeds 1, 2 and 5, which is no clear gain.

Large partitions rarely wait. With the scripted detector, 6,000 loops in two partitions (seed 9305) hold 9.63 hours each with and without the rule, and take 50.0 and 49.2 hours.
One planner takes 9.49 and 40.6.

**The duration has a floor.** Holding a border loop reserves its resources on both sides, so two neighbouring resources of different partitions work in turn.
Deciding 90% of the pairs took 7.3 hours in place of 8.5, but 4.2 with one planner. Only rounds that share their holds across partitions would remove that.
