# A benchmark of plants that the detector did not shape

## Problem

After hundreds of fixes, the first new plants that were tried were again saved as uncoupled. Every benchmark had grown beside the
detector, so its figures showed only that known cases stayed fixed. `benchmarks/composed_plants` was written from the detection contract alone, without reading the
detector's code, tests or design, and no block or range has changed since its first sweep.

## Design

- **A seed draws one to four blocks** of twelve types. Process blocks (curves, lags, delays, integrators, thermostats, hysteresis, queues, changing gains) come in a random
  order before the noise. Sensor blocks (moving median and maximum, counter, quantizer) come after it. The receiver's own parameter enters the chain in 40% of the plants.
- **The seed fixes one block's type, and the rest is redrawn** until the response is in range. Plain rejection would leave out thermostats,
  whose switching makes their noise unit large.
- **The truth comes from paired runs** that start after tuning and 60 to 900 s at neutral, as a real hold does. A relay that tuning has latched is thus part of the truth.
  Two standard errors are subtracted from the peak, so that a shifted phase of a cycle does not count as an effect.
- **The noise unit is the documented one**, measured at neutral. A counter is unwrapped for it and for the truth, since its wraps would otherwise hide any effect.
- **Sizes have two true values**, after the stated longest push and after 1,800 s, because an integrator has no steady state within a hold. The runs for them take
  place at the times of the verdict's evidence, and the truth's own standard error is added to the stated one. Changes of the spread are not scored.
- **One plant for each simulation.** Several in a fleet would share the cost of heartbeats, but a sweep learns across resources, so a seed could not be rerun alone.
  One coordinator instead of three, together with a larger sample, took the estimate from 14 to 8 CPU-seconds a plant.

## Results

| code | seeds | coupled | undecided | cleared | hidden harms | right sizes | held loop-hours | CPU-minutes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Release 3c45936b | 0 to 299 | 220 | 53 | 27 | 3 | 296 of 370 | 37.2 | 40 |
| 112bd4b1, before the rule on raw readings | 0 to 299 | 218 | 57 | 25 | 3 | 313 of 372 | 38.1 | 45 |
| Release 3c45936b | 10000 to 10299 | 215 | 52 | 33 | 4 | 276 of 347 | 38.9 | 36 |
| 84a8d3c9, with that rule | 10000 to 10299 | 251 | 33 | 16 | 3 | 323 of 429 | 46.6 | 53 |
| The same | 10000 to 10143 | 118 | 12 | 14 | 1 | 153 of 205 | 46.2 | 24 |
| 5c516552, with later changes of the rule | 10000 to 10143 | 122 | 9 | 13 | 0 | 173 of 216 | 44.7 | 21 |
| fea08a65, with [counters, levels and step tests](counters-and-levels.md) | 11000 to 11299 | 275 | 14 | 11 | 2 | 420 of 481 | 35.9 | 33 |
| 87fea58a | 31000 to 31299 | 282 | 8 | 10 | 1 | 432 of 489 | 43.9 | 35 |
| 84d9645a, with [the saturation rule](saturated-channels.md) and [single pulses](single-pulses.md) | 31000 to 31299 | 282 | 13 | 5 | 0 | 454 of 494 | 38.4 | 38 |
| cd92071e | 36000 to 36299 | 280 | 10 | 10 | 1 | 453 of 489 | 37.9 | 31 |
| 0998c6e1, with [long pushes](long-pushes.md) and [level changes](level-changes.md) | 39000 to 39299 | 279 | 16 | 5 | 1 | 447 of 493 | 40.9 | 37 |

No run had a false detection among its five uncoupled pairs for each plant. Seeds below 10000, from 11000 to 12299, and from 31000 to 39299 have been used for debugging. A later figure needs new ones.
The last two rows have different seeds, so their difference is only suggestive. The row of 84d9645a includes other changes of the detector and the planner. Its sizes within 25%, whatever their errors, are 388 against 372, and 69 errors exceed 25% in both rows.
The block from 11000 has 43 integrators and the one from 10000 has 64, so part of the difference between their rows is the draw.

The release, on seeds 10000 to 10299 (`docs/error-rates.md` has the current table):

| block | plants | coupled | undecided | cleared | hidden harms | right sizes |
| --- | --- | --- | --- | --- | --- | --- |
| nonlinearity | 60 | 50 (83%) | 4 (7%) | 6 (10%) | 0 | 61 of 69 (88%) |
| lag | 65 | 46 (71%) | 9 (14%) | 10 (15%) | 2 | 64 of 78 (82%) |
| delay | 63 | 53 (84%) | 7 (11%) | 3 (5%) | 1 | 67 of 86 (78%) |
| integrator | 64 | 34 (53%) | 17 (27%) | 13 (20%) | 2 | 28 of 56 (50%) |
| thermostat | 34 | 22 (65%) | 5 (15%) | 7 (21%) | 0 | 22 of 41 (54%) |
| hysteresis | 49 | 26 (53%) | 15 (31%) | 8 (16%) | 0 | 31 of 34 (91%) |
| queue | 45 | 29 (64%) | 6 (13%) | 10 (22%) | 0 | 20 of 31 (65%) |
| gain | 51 | 35 (69%) | 10 (20%) | 6 (12%) | 2 | 50 of 55 (91%) |
| median | 69 | 52 (75%) | 13 (19%) | 4 (6%) | 0 | 67 of 85 (79%) |
| maximum | 58 | 40 (69%) | 16 (28%) | 2 (3%) | 1 | 49 of 61 (80%) |
| counter | 70 | 33 (47%) | 18 (26%) | 19 (27%) | 0 | 48 of 55 (87%) |
| quantizer | 64 | 51 (80%) | 10 (16%) | 3 (5%) | 1 | 71 of 85 (84%) |
| one block | 61 | 54 (89%) | 6 (10%) | 1 (2%) | 0 | 77 of 94 (82%) |
| all | 300 | 215 (72%) | 52 (17%) | 33 (11%) | 4 | 276 of 347 (80%) |

Plants with one block are rarely cleared: the release cleared 1 of 132. That is why cases added one at a time did not find these. The rule on raw readings
mostly fixed counters (19 cleared, then 4). It left integrators (13, then 12) and thermostats (7, then 6).

## Limits

- One seed's outcome changes with any change of the random stream, so compare counts, not seeds.
- A chain can delay a response by minutes, and some of these plants are outside the detection contract. They count, because an operator would read their clearance like any other.
- A counter's rate is 10,000 times its noise, which is more precise than most meters.
- No channel declares its kind or lag. Weak responses (`--effects 3 10`) have not been measured.
