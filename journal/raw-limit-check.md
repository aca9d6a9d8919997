# Checking a limit against the raw readings

## The problem

A diagnosis fitted a response that settles, under Gaussian noise, and stated its limit as complete whatever that fit had left out.

- A battery drained by 17 points under a complete limit for a tolerance of 3. The fit removes a linear drift from each hold, and a ramp under a push that fills the hold looks the same.
- A harm of rare spikes lay inside 8 of 20 complete ranges, and unrelated spikes halved a range ([bug](bugs/diagnosis/spikes_collapse_complete_limit.md)).
- A stage with hysteresis makes every later pulse of its hold look harmless.

## The design

`outliers.py` splits each recording into what the fit uses and what it leaves out. After the sustained checks, `raw_check.py` examines the rest. A part that is not ruled out
is measured in further holds, becomes samples of a curve, and is added to the fitted curve. The limit then follows from the same probabilities as any other.

| part | sign in the raw readings | measurement |
| --- | --- | --- |
| Ramp (`ramps.py`) | A harmful slope at the end of a sustained push, beyond the slopes under other pushes; or a fitted lag above the hold cap | The change of slope after a reference of 40% of the hold, times the horizon |
| Shift (`latches.py`) | A step that starts with a pulse and does not return | A candidate limit and then the extreme, in one hold. It counts only if one of them shifts the level. |
| Excursions (`excursions.py`) | Any spike or error code | Their sum in units of their typical size, as a Poisson count, so that frequency and size are one quantity |

The clearances' rule (`detection/rules/raw_readings.py`) has the same thresholds, 10 noise units and a fifth of the readings. Its statistics were not reused: they bound one
effect for each probe from a sweep's fits, and a limit needs a posterior over the levels of a side, at a tolerance that is a fifth of that threshold.

## Results

`python -m benchmarks.irregular_limits --first-seed 200`, 20 seeds that were not used for tuning, at 4bfcbb9a. "Before" has the diagnosis of 84a8d3c9's parent. "Kept" is the share of the harmful side's safe range.

| plant | complete and unsafe, before | now | complete now | kept before | kept now | sustained holds before | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ordinary | 0 | 0 | 20 | 0.97 | 0.97 | 3.5 | 3.4 |
| drift | 0 | 0 | 20 | 0.97 | 0.97 | 3.5 | 3.5 |
| small_unrelated_spikes | 0 | 0 | 20 | 0.94 | 0.96 | 9.2 | 3.4 |
| large_unrelated_spikes | 0 | 0 | 4 | 0.50 | 0.92 | 3.9 | 24.6 |
| rare_spikes | 8 | 0 | 20 | | 0.35 | 3.4 | 19.5 |
| doubled_spikes | 0 | 1 | 3 | 0.42 | 0.41 | 2.5 | 32.6 |
| larger_spikes | 7 of 10 (seeds from 0) | 3 | 19 | | 0.59 | 14.2 | 16.1 |
| frequent_spikes | 0 | 0 | 20 | 0.09 | 0.69 | 4.8 | 11.3 |
| battery | no round could be planned | 0 | 20 | | 0.84 | | 14.4 |
| tank | not run | 0 | 20 | | 0.72 | | 18.1 |
| counter | not run | 0 | 20 | | 0.62 | | 4.0 |
| tank_and_dead_zone | 20 | 0 | 20 | | 0.81 | 3.5 | 10.8 |
| latch | not run | 0 | 20 | | 0.66 | | 18.4 |
| latch_and_dead_zone | did not finish in time | 1 | 20 | | 0.91 | | 11.1 |

Five of the 220 limits on the harmful plants are complete and unsafe, three of them for spikes that grow fourfold. On seeds from 100, which were used for tuning, rare_spikes had 1 and latch_and_dead_zone 2.
Where unrelated spikes hide the tolerance, the result is `inconclusive`, and 4 of the 17 such ranges of doubled_spikes include the harm.

On a real cluster, the battery's limit is 0.44 of a safe 0.5, after 7.7 hours, and it loses nothing. It was 0.56, after 8.6.

Generated fleets of 30 loops, one run each from the same sweep. All harms were removed in every run.

| seed | kept before | now | held loop-hours before | now |
| --- | --- | --- | --- | --- |
| 1 (used for tuning) | 0.75 | 0.83 | 148 | 129 |
| 2 | 0.82 | 0.81 | 365 | 304 |
| 3 | 0.83 | 0.87 | 374 | 338 |

## What each change gained, and what failed

- **Any final slope of three standard errors as a suspect.** Daily cycles move a generated channel by 5 to 10 noise units in a hold. Seed 1 then cost 190 loop-hours, and one false level took the kept range to 0.59.
  The slope must now exceed those under other pushes, and one hold dismisses it if it was there before the push.
- **A drift for each hold.** The battery's rate was then too imprecise to tell a dead zone from a parabola, and 0.10 of its range was kept; on the real cluster the limit was 0.04 after 22 hours. With a drift that the holds share as far as their slopes agree, it is 0.83.
- **The slow parts of the sustained test, on a level.** They assume that it settles, and put the limits of a tank at 0.11 of a safe 0.3. A level now starts from its short pulses.
- **Counting every reading.** Near a large edge, or where spikes had inflated the scale, none could be seen, and those readings counted as evidence of absence: 60 readings with 20% of spikes passed. Only readings with a low threshold count now.
- **Checking excursions only at the limit.** One error code in a single short pulse then kept a peak plausible for 16 holds. The next hold now goes to the level with the most expected harm.
- **Narrowing for each lone peak.** A spike in a pulse of one reading gave an irregular curve, and a range of 0.02. Such a push is now repeated.

### The simulated diagnosis that kept 78% of its range

`tests/diagnosis/test_simulate.py` needs 80%, and failed after a change of random streams. The points were calibrated: 382 of them had errors of 1.06 standard errors. The loss came from two imprecise stages, and the expected share was only about 0.82.

- Short pulses stopped at an expected loss of 7% of a side. At half of that, 200 modelled responses keep 0.93 instead of 0.91, for 13% more short pulses.
- A sustained push that fills its hold is nearly confounded with drift. From a sixth to three quarters of the hold, the error of a slow part with a time constant of half the push falls from 2.25 to 1.34 noise units. Repetitions are now placed so; the first hold of each push stays the longest, for late responses.
  That saves 10% to 20% of the sustained holds on weak responses. It also confirms small slow parts more often, whose curves are then fitted from few points: the response "1.5+2" kept 0.33 instead of 0.49 in 24 runs, and keeps 0.43 once those points are centered too.

A fleet of 30 loops has few limits, so its kept share still varies by about 0.04 between streams, and the test's margin is small.

Each assessment repeated all fits of the one before. They now share them, and the test takes 82 CPU-seconds instead of 206.

## Open

- A harm that never shows in a diagnosis is not found: spikes below about 1%, a stage that is on at the start of every hold, or a small ramp beside an immediate harm. The sweep's raw readings could tell the diagnosis what to look for.
- The parameters of a level are measured one at a time, with no joint check of their rates.
- The expected cost of a diagnosis omits these holds.
