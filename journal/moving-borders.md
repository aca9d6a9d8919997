# Moving the borders

## Problem

At [40,000 loops](full-size-data-groups.md), receivers near borders ended the sweep. A trace of two partitions showed why.
A partition plans while its neighbour's round runs, so each gets back the locks that it had. A loop with a lock on each side holds in neither round, and its neighbours get no confirmation.
Only a priority moves the border, after 8 rounds. With one ring of overlap it has two positions, so the same loops are blocked in half of all rounds.
Earlier priority changes no loop's share, which is why it had not helped.

## Options

| option | result |
| --- | --- |
| Cut again by the remaining work, or alternate between two cuts | It moves routed agents and reloads the owners. One large partition also had a cycle of 1.5 hours at speed 40. Not built. |
| Neighbours run in turn | Every round is complete, but the cycle doubles. Not built. |
| Reserve only the resources on which a round pushes or measures | The analysis would need the leases of other rounds. Not built. |
| **More overlap, and priorities of different reach** | It needs no new record or message, and reservations are checked as before. |

[moving-borders.diff](moving-borders.diff) has the script. These runs have the scripted detector, and 2,000 loops in halls of 25 with a quarter of the resources, cut in two (seed 1).
The partitions start half a cycle apart. Each figure is one run, and the choice was made on this fleet.

| rings; reach of successive priorities; rounds until priority | sweep hours | hour by which 99% of the receivers had finished | held hours a loop |
| --- | --- | --- | --- |
| One planner | 27.0 | 25.1 | 7.85 |
| 1; 1; 8, as before | 36.2 | 33.4 | 7.85 |
| 3; 1, 2, 3; 8 | 31.9 | 30.2 | 7.88 |
| 3; 1, 2, 3; 3 | 34.4 | 30.7 | 7.92 |
| 3; 1, 3; 5 | 32.1 | 28.4 | 7.94 |
| 3; 3, 1; 5 | 32.0 | 29.6 | 7.90 |
| **3; 1, 3; 8** | **30.7** | **28.2** | 7.89 |
| The same, and a partition keeps its needed locks until a neighbour has priority | 32.1 | 28.8 | 7.87 |

Positions one ring apart block many of the same loops, and each move idles the strip between two positions for half a round. So few, distant moves are best.
We expected the last row to gain, because a neighbour takes single locks that a sparse round leaves free. It did not. Its rule in `preview_claim` was:

```python
elif not own.has_priority and other.ticket > own.ticket:
    locks -= other.needed_locks
```

## Check on another fleet

`measure_partitions.py --loops 12000 --seed 90701 --partition-loops 4000` has ordinary halls and three partitions, and was not used for the choice. The limit is one planner.

| | sweep hours | held hours a loop | CPU seconds of the longest plan |
| --- | --- | --- | --- |
| One planner | 38.7 | 9.38 | 7.7 |
| One ring | 44.5, or 1.15 times | 9.44 | 2.9 |
| **Three rings** | **40.9, or 1.06 times** | 9.41 | 4.3 |

A fleet with more borders is more likely to have its slowest resource at one, so eight partitions may cost more.

## Times of day

The [spacing](round-spacing.md) could delay a round past the time of day that a pair needed. A bound for every round would disable the spacing, because a large partition nearly always has some window that is about to close.
So it applies only once the partition's other pairs are expected to end within a day, like the rule that shortens a round before a window.

## What remains

- The choice of a position ignores the remaining work, so the slowest resource may still lose 8 rounds.
- The real detector has not been compared before and after in partitions that are large enough for three rings.
- A partition that is too small for a second ring, or that is part of a dense mesh, has two positions as before.
