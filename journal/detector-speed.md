# The detector's speed and size

## Problem

Analyses limit a large sweep: one took 55 ms in a [cluster](full-size-150000.md#analyses-a-second). The targets were 20 ms in `benchmarks/detector_replay.py`, and 9,000 lines.
**Both are missed.** An analysis takes 15% less CPU than at 87fea58a, and the detector has 18,400 lines.

## Method

The benchmark now also records whole jobs of a simulated coordinator, and replays them with their decoding and encoding. A sweep of 100 loops has about 2,200.
Those of its first 30% take 1.6 times the mean, because they fit the noise and the own lag of every channel. A cluster run of a few rounds has mostly those.

The machine (32 AMD EPYC cores, CPython 3.11 without profile-guided optimization) had a load average of 25 to 45. The same replay took 18.5 to 34 ms at 87fea58a within an hour.
Consecutive runs therefore showed gains from -4% to 35%. The figures below are from processes that took turns on one core, four analyses at a time. Their ratios scatter by about 2%.

| ms of CPU, three runs | 87fea58a | 5c1de658 |
| --- | --- | --- |
| Detector, ideal sweep of seed 7101 | 32.2, 34.2, 30.1 | 27.0, 29.0, 25.6 |
| Detector, ideal sweep of seed 91001 | 29.8, 28.7, 29.0 | 25.5, 24.4, 24.5 |
| Whole jobs, seed 91101, which was not profiled | 39.8, 43.8, 42.9 | 33.6, 36.1, 36.4 |

The second column includes the rules and reviews that were added in between. Without them, the first two commits of this work gave 21%.

## Where the time goes

A job updates 1.9 channels and fits about 10 segments, each of 94 readings and 14 columns. At 87fea58a, `perf` attributed 48% to the interpreter, 25% to numpy's core and 6% each to libc and zlib.
Kernels and BLAS had 10%, so the arithmetic needs about 3 ms of 33. The rest is the overhead of small calls, most of which run once or twice in a job.

| part of a job of 32 ms, near a1a55135 | ms |
| --- | --- |
| Fitting segments, noise and curves | 6.9 |
| Estimates under the lag family, of which the look equations have 2.1 | 5.3 |
| Shapes, sizes, coincidences and rules | 6.1 |
| Readings, washouts and other updates of a channel | 5.5 |
| Decisions, demand and the decoded evidence | 5.2 |
| The stored form and the job's inputs | 3.4 |

No line has more than 2.5%. The worker's encoding of a job's inputs takes 0.4 ms.

## What each change gains alone

These are whole jobs of seed 91002, with one change on top of 87fea58a.

| change | gain |
| --- | --- |
| The checks for a counter and for a change of gain return early on an ordinary gauge. | 5.8% |
| Kernels list the inputs of the look equations and scale their results. | 5.1% |
| Kernels fit a shape's amplitudes, and a test without abrupt changes skips its spread. | 3.4% |
| Kernels measure a washout's residuals and steps. This includes the next row, which they need. | 3.8% |
| Kernels solve a segment's fit. The turns showed no gain, so this is its share of the time within one process. | 1.7% |
| A save reuses unchanged compressed items, and does not decode the washouts for the durable evidence. | 2.0% |
| Fewer array operations in the design, the looks and the imitation probability | 1.4% |
| The whitening skips the states of an absent spectral peak. | None measurable |
| All of these (db634135) | 18% |
| Spreads only of the measured looks, no search for exact values without repeats, reuse of decoded verdicts (c858079d) | 3% more |
| The cache of pulses holds 256 segments. With 32, a longer history missed on every lookup (5c1de658). | 5% on seed 7101 |

The new kernels raise the compilation at a node's first start from 21 to 29 s under load. `test_kernels.py` checks that a small sweep compiles no further one.

### Rounding

Of 1,165 replayed analyses, db634135 changed 35 by more than 1e-4, and 18 by more than 2%. Those 18 are composed, irregular or varied plants.
As a control, 87fea58a with another BLAS kernel (`OPENBLAS_CORETYPE=SANDYBRIDGE`) changed 40 and 19, mostly the same ones. The fits of those plants are that sensitive to rounding, which can change whether a test is cleared.

## What did not help

- Unrolling the noise filter for 3 and 5 states saved about 0.5%, and added over 2 s of compilation. bcadce04 removes it.
- Solving the look equations for 8 senders at a time, so that they fit the cache, saved a tenth of them, or under 1% of a job.
- Huge pages for the heap, and AVX-512 kernels in OpenBLAS, changed nothing. Debian's optimized interpreter was 3% to 10% faster.
- zlib's level 4 for the record would save 0.2 ms, and add 6% to its bytes in etcd.
- The guess that a few hot loops remained was wrong. A kernel call costs 5 to 10 µs with cold caches, so it pays only where it replaces about six numpy calls.

## What stands in the way

Another 20% needs some twenty further kernels, of which each saves about 1% and adds lines and compilation time. Keeping the equations of earlier holds would avoid at most 14% of a job.
It would also change results, because every new hold changes the model under which the earlier ones are fitted.

## Size

Two thirds of the lines are code, and the rest are imports, comments and blank lines. At db634135, the detector's tests of under 3 s and the replays executed all but 132 of its 9,994 statements outside kernels.
Those 132 serve migrations, reconfigurations, shortfalls and rare plants. No function or constant is unused, and a search for repeated statements found only single lines.
So 9,000 lines would mean removing about half of the behaviour. The work on speed added about 400.

Twenty-one special cases were disabled one at a time, under the tests nearest to them. Eleven that passed those were then disabled together, under the 863 detection tests of at most 15 s.

| result | special cases |
| --- | --- |
| A test fails without it. | `_list_untested_explorers`, `_bound_exploration_variances`, `_has_irregular_response`, `_refit_weak_shifts`, `_measure_reference`, `_compute_delayed_variances`, `_mark_late_extremes`, `_estimate_drift`, `drop_transients`, `find_corroborated_tests` |
| Its own tests pass, but it has a [measured gain](raw-scale.md#design). | `_compute_edge_activity`, `_drop_misfits` |
| Its test passed, but the largest noise unit of 24 seeds rose from 1.08 to 1.91. It now has a test. | `_estimate_acyclic_fraction` |
| No test that was run fails without it alone. | `_mark_spread_changes`, `_mark_outlying_misfits`, `is_unverified_lattice`, `bound_operating_unit`, `_has_equal_responses`, `_has_calm_interval`, `compute_local_noise`, `_score_absorbed_responses` |

The last eight have about 100 lines, and were kept. The eleven together failed nine tests, three of which no single case fails, so they cover for each other.
Most came with the fix of a wrong result, and the 61 slowest tests were not run without them.
