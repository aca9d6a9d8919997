# Couplings first, when not everything fits

## Problem

With a hold budget of 2% of the week, a sweep of 24 loops confirmed 0 to 3 of 17 couplings of three times `min_effect`, and the next added none.
Trains waited for their channel's screening, which is cheapest if everything finishes. The budget ended first.

## Design

`planning/rounds/rationing.py` compares each lock's open work with the time that the budgets, the held limit and the deadline leave. A first look
counts four times, for what follows it. A lock that needs under half of its capacity is not rationed, so an unconstrained sweep keeps the cheapest order.
Otherwise its capacity goes to the senders' requests by rank. Each receiver reports a priority per pair, so the planner still knows no rule.

## What each change gained

One run per cell, in virtual time. "100 loops" is `generate_scenario.py --loops 100 --seed 5201`, with 5,136 pairs and 152 couplings of at least
`min_effect`. A cell has those couplings found, and in brackets the pairs decided. Each row includes the rows above it.

| change | 24 loops, three plants | 100 loops, budget 3.36 h | 100 loops, deadline 8 h |
| --- | --- | --- | --- |
| Trains are requested before the first looks end, but still wait | 0 of 17 (one plant, without even that) | 2 (2,664) | 103 (4,007) |
| Suspects before all else in every round; work that does not fit is withheld | | 15 (166) | |
| First looks shrink to as little as a quarter of their information | 16; 14; 15 | 39 (237) | 50 (616) |
| Trains wait while another round of first looks fits, and then run alone | 16; 16 (two plants) | 73 (437) | 108 (1,349) |
| Before a deadline nothing is withheld or shortened. Jobs are worth their progress per cell. | 17 (one plant) | 80 (748) | 101 (3,225) |

| other limit | without rationing | with it |
| --- | --- | --- |
| 100 loops, `max_held_fraction` 0.3, deadline 48 h | 56 (2,965) | 137 (2,473) |
| 80 loops on one feed (seed 5232; 213 couplings), deadline 27 h; half of those found by | 151 (4,664); hour 17 | 160 (4,170); hour 13 |
| Another 100 loops (seed 5203; 123 couplings), budget 3.36 h, at 74581f1c | 2 (3,018) | 78 (505) |
| A third plant of 24 loops, budget 1.7 h | | 8 of 17 |
| 24 loops on a real node, two sweeps | 0 to 3, and no more | 14, then 16; with another seed 16 and 16 |

## Wrong guesses

- **Confirming each suspect at once** was the obvious design, and the worst under a deadline. A round of first looks holds everyone and serves 4,000 tests.
  With a few trains in it, it served 1,000, while the same loops held. Each train also had one suspect, as its sender's other probes had not been seen.
- **Withholding work before a deadline** only idles locks. Shorter first looks found no more couplings there either: 150 against 160 on the single feed, and 102 against 101 at 100 loops.
- **An equal bonus per cell for every suspect's job** made a train of 100 cells for one weak suspect as attractive as ten short ones: 126 couplings on the single feed.
- Under a deadline alone, the existing lateness already did nearly as well. The gain is under budgets and held limits.

## Rotation

A pair's priority is its verdict's sweep, so the oldest go first. The 24 loops show three faults that only a series of weekly sweeps reveals.

| fault | evidence | change |
| --- | --- | --- |
| Each hold that left the rolling week was spent at once. | Rounds per sweep grew from 10 to 69, and pairs decided fell from 460 to 195. | Loops with budgets wait until 90% have a whole hold again. |
| The train of a known coupling waited for screening that was withheld. | None was confirmed again from week 5 on. | An admitted train does not wait. |
| A sweep that began 6.x days after the last found no budget within a day, and ended. | Week 7 used 4 of 80 loop-hours. | It waits for 3 days. |

Afterwards, weeks 2 to 7 took 12 to 18 rounds, decided 338 to 511 of 552 pairs each, and confirmed 2 to 15 of the 17 couplings again. By week 3, 499 pairs had a verdict, by
week 5 all but one, and by week 7 all. On a second plant, at 74581f1c, all had one after week 3.

## Left

- Under a budget, couplings cost clearances: the 100 loops get 748 verdicts instead of 2,664 in their first week. The readings of the others carry over.
- A retest that joins a sweep gets rounds of its own if there is a reserve, so a large one delays the sweep.
- `vantra plan` and the forecast do not know the rationing.

## Checked again

At 507ed4dc, the 24 loops on a real node confirmed 17 of their 17 couplings in the first sweep under the budget of 2%, and 15 at 87fea58a with another seed. In seven weekly sweeps in virtual time, 165, 539 and then all 552 pairs
had a verdict, and all 17 couplings from the second week on. After the sixth and the seventh, no verdict was older than the previous sweep.
