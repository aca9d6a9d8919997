# Runs behind the error rates

[Error rates](../docs/error-rates.md) summarizes these runs.

These figures come from the real planner and [detector](../docs/detection.md) on simulated plants, with default
settings, at commit c69db13 unless another is named. The allowed rates are 0.001 for false alarms and 10% for misses. A coupling without a verdict counts as missed.

## The covered couplings

```sh
vantra simulate FLEET --output RUN --seed 9801
```

The fleets and scores came from the reference generator and scorer, which are not in the repository. Each fleet has 30 couplings of its case, and 20 or more ordinary ones, which only the last column includes. `benchmarks/contract_cases.py` has similar cases.

| cases | seeds | missed | worst case | effects within two stated errors |
|---|---|---|---|---|
| 13 at the smallest covered size | 9801 to 9810 | 71 of 3,900 | 4.7% | 97%; 95% in the worst case |
| The same at 3 times that size | 9801 and 9802 | 0 of 780 | | 98%; 96% |
| The same at 10 times | 9801 and 9802 | 0 of 780 | | 97%; 91% |
| `random-lag` | 9801 to 9820 | 16 of 600 | | 98% |
| The same with reactive tuners | 9821 to 9840 | 16 of 600 | | 96% |
| `beside-random-excluded` | 9801 to 9820 | 23 of 600 | | 99% |
| The same with reactive tuners | 9821 to 9840 | 47 of 600 | | 98% |

None of these 262 runs has a violation, a false alarm or a pair without a verdict. At 10 times the size, a case costs at most 1.12 times as much.
At three times the size, 99% of the slow and delayed effects were within 25%. At the smallest size it was 95%, and 79% for `twice-own-lag`.
Four sweeps found every coupling with `--active-hours`, and resolved none (`control --factor 3`, seed 9801).

| 400 loops of `generate_scenario.py` | missed | `harm_recall` | `effect_precision` | sweep hours |
|---|---|---|---|---|
| Seed 701 (4746d02) | 0 of 666 | 0.998 | 0.999 | 23 |
| `--mixed-channels`, seed 701 (4746d02) | 1 of 580 | 1.000 | 0.999 | 92 |
| `--unavailable`, seed 9801 | 0 of 588 | 0.998 | 0.997 | 26 |

## Kinds of signal

Each fleet has 30 loops on one resource. 3% of the pairs are coupled at exactly `min_effect`, under only one probe.

```sh
python benchmarks/false_alarms.py --rates 0.001 --pairs 87000 --first-seed 980000
```

Of 85,752 uncoupled pairs, 2 were flagged. Expect [longer holds](../docs/hold-cost.md) than the table's. Each kind has 104 couplings, so a standard error is 2 to 3 points.
`slower_neighbor` and `strong_lagged_neighbors` exceed the allowed 10%, but by less than that error. On new seeds, the first missed 4 of 216 and the second 2 of 120 (d895263 and 3392a10; fleets of 14 and 12 loops, with 15% of the pairs coupled).

| signal | missed | held hours per loop |
|---|---|---|
| `white` | 8.7% | 2.0 |
| `heavy_tails` | 6.7% | 1.9 |
| `autocorrelated` | 3.8% | 8.0 |
| `random_walk` | 5.8% | 10.7 |
| `ramp_and_cycle` | 5.8% | 2.4 |
| `periodic_job` | 5.8% | 2.0 |
| `bursts` | 2.9% | 3.0 |
| `level_shifts` | 2.9% | 2.3 |
| `quantized` | 2.9% | 2.3 |
| `coarsely_quantized` | 1.9% | 31.6 |
| `missing_readings` | 4.8% | 3.4 |
| `stuck_sensor` | 6.7% | 4.5 |
| `stuck_quantized` | 1.9% | 9.4 |
| `slow` | 1.9% | 9.4 |
| `slower_neighbor` | 10.6% | 5.2 |
| `short_lag` | 2.9% | 2.7 |
| `lagged_autocorrelated` | 8.7% | 8.7 |
| `undeclared_lag` | 0.0% | 13.3 |
| `unmeasurable_lag` | 0.0% | 15.1 |
| `long_unmeasurable_lag` | 4.8% | 17.4 |
| `mixed_trial_periods` | 4.8% | 3.3 |
| `delay_and_mixed_periods` | 3.8% | 4.4 |
| `tight_hold_cap` | 1.9% | 4.1 |
| `held_fraction` | 1.9% | 3.6 |
| `strong_neighbors` | 3.8% | 8.1 |
| `strong_lagged_neighbors` | 11.5% | 12.9 |
| **all** | 4.5% | 7.4 |

`coarsely_quantized`, whose quantum is 7 times its noise, left 1.5% of its pairs without a verdict. All other kinds together left one pair.

| `--tuners` | kinds | options | missed | flagged |
|---|---|---|---|---|
| `converged` | Eight | `--pairs 6700 --first-seed 981000` | 4.3% of 208 | 0 of 6,752 |
| `non_reporting` | Eight | The same | 3.4% of 208 | 0 of 6,752 |
| `reactive` | Eight | The same | 6.2% of 208 | 0 of 6,752 |
| `reactive` (4746d02) | `strong_lagged_neighbors` | `--pairs 13500 --first-seed 970000` | 8.9% of 416 | 1 of 9,456 |

The eight are `--kinds white heavy_tails ramp_and_cycle periodic_job level_shifts quantized stuck_sensor slower_neighbor`.

With `--kinds --traces DIR --pairs 25000 --first-seed 982000` and 15 CloudWatch series of the Numenta Anomaly Benchmark, 6.7% of 780 were missed, and 1 of 25,320 flagged (037785f).
The couplings are sized by a series' average noise, whereas `min_effect` follows the noise during the sweep, so compare an effect with the verdict's bound.
On the two series `cc0c53` and `5f5533`, whose noise varies by a factor of 3 to 4, the same seeds miss 2 of the 65 couplings that reach `min_effect` during the sweep, and 11 of the 39 below it.

With `--null-confirmations --pairs 2000 --loops 6 --rates 0.05`, every pair is a suspect and no train reaches the plant.
Then 2.2% were confirmed, where 5% are allowed (ace29f1).

On channels with a rejected, inverse, two-part or oscillating step response, 7 of 396 effects were beyond two stated errors
(`python -m benchmarks.step_responses --first-seed 8500`, 6 fleets each, 037785f). With `--gains 2 2`, none of 396 was cleared (62f0f31).

## Reactive relays

These test [aligned trains](../docs/detection.md#aligned-trains). An uncoupled pair is made a suspect, and ten tuners then relay its sender's pushes at once, by 6 noise units together. They follow the push, oppose it, or bet on the next cell.
A run is one attempt, with the real planner, detector and agent's alignment. Each 50 runs share a screening. The rate is set to 0.02, and "allowed" is the sum of the attempts' levels.

```sh
python benchmarks/false_alarms.py --relays 3600 --modes aligned --first-seed 61000 \
  --kinds white heavy_tails autocorrelated random_walk bursts level_shifts missing_readings short_lag
python benchmarks/false_alarms.py --relays 2250 --modes aligned --first-seed 64000 --kinds --traces DIR   # Its first row.
python benchmarks/false_alarms.py --relays 450 --modes unchecked late --first-seed 62000 --kinds white heavy_tails autocorrelated
python benchmarks/relayed_sweeps.py --runs 100 --first-seed 6400   # Add --control for the last line.
```

| bystanders | runs | false | allowed |
|---|---|---|---|
| Aligned, on eight kinds of signal (dbd2453f) | 3,600 | 114 | 193 |
| Aligned and following, on 15 recorded traces, where 37% of the trains are aligned (b822eee7) | 750 | 11 | 32 |
| They ignore the cells, and their records show it (d3148042) | 450 | 0 | 25 |
| Control: they ignore the cells and follow the push, and no record is checked (d3148042) | 150 | **53** | 8 |
| Whole sweeps of 8 loops, with real agents and six reactive tuners (a044fad8) | 100 | 4 | 7 |
| The same control in such sweeps (365ec9c8) | 40 | **12** | 2 |

With `--coupled`, all 900 direct effects of 4 noise units were confirmed beside such relays. Beside following ones they were 7% too large, as with trains for which all hold (d3148042).
On fleets of 14 loops with 12% of the pairs coupled at `min_effect`, 18 of 1,100 couplings were missed with alignment and 14 without (365ec9c8). With reactive tuners it was 28 and 24 of 792 (b822eee7).

## Combined signals

A combination draws a lag, noise, sensor faults and limits. Its fleet has 182 pairs, of which 36 are coupled at `min_effect`.

```sh
python benchmarks/signal_combinations.py --count 0 --fleets 2 --tuners reactive   # 1146 and 1224.
python benchmarks/signal_combinations.py --count 0 --include 6081 --fleets 3 --tuners converged
python benchmarks/signal_combinations.py --include --first 7000 --count 30 --tuners converged
```

| combinations | tuners | fleets | couplings cleared | without a verdict: couplings; pairs | flagged |
|---|---|---|---|---|---|
| 1146 | Those of the next three rows | 5 | 0 of 180 | 0; 0 | 0 of 730 |
| 1224 | `reactive` | 2 | 0 of 72 | 4; 14 | 0 of 262 |
| 1224 | `converged` | 2 | 3 of 72 | 1; 14 | 0 of 262 |
| 1224 | `non_reporting` | 1 | 0 of 36 | 0; 1 | 0 of 131 |
| 6081 | `converged` | 3 | 4 of 108 | 0; 0 | 0 of 438 |
| 7000 to 7029 (9720fa6) | `converged` | 30 | 2.2% of 1,080 | 0; 0 | 1 of 4,365 |

## Limits

| signal | result | remedy |
|---|---|---|
| A channel that its own loop does not move has an undeclared lag of 300 s. | 41% of 32 are cleared. | Set [`max_lag_seconds`](../docs/detection.md#lag). |
| Drift hides an effect at the default bound. | Pairs end as `unknown_lag`. | Set `max_lag_seconds`. |
| A response starts only after a minute of continuous load. | 60 of 60 are cleared. | Set `max_lag_seconds` for longer pushes. |
| A response has a slow part of a quarter of its size or less, or of 3 noise units, with a time constant of 150 to 450 s. | It is found, but 16 of 48 are off by over two stated errors, sized at the immediate part (before washouts). | Compare the effect's `longest_push_seconds` with the plant's time constants, and set `max_lag_seconds`. |
| A backlog fills in 8 trials and drains in 2. | It is found, but 9 of 16 are off by over two stated errors (before washouts). | The same. |
| A coupling is active in only some experiments, at no fixed time of day. | About 5% are cleared, although they are large. | Repeat the sweep. |
| A channel's noise grows while a coupled neighbour stays excluded. | The noise unit does not follow, so its pairs take longer. | Set `min_effect_absolute`. |
| `min_effect` is far below a sensor's quantum. | Pairs end as `coarse_sensor`. | Set `min_effect_absolute` to a quantum. |
| A time constant of 90 s meets strong correlated noise, and a fifth of the pairs are coupled at `min_effect`. | After a week, 21% and 22% of the pairs have no verdict (combinations 3109 and 3115, one fleet each, 8e78773). With a delay and mixed trial periods too, it is 74% (3188). With a cycle of 600 s instead and reactive tuners, it was 52% (4030, cb7086f). | The next sweep [continues](../docs/sweeps.md#unfinished-pairs) them. |
| `min_effect` is 10 to 200 on a lagged channel, every neighbour is coupled at 4 to 100 times that, and the hold cap is below 107 trials. | No [washout](../docs/detection.md#neighbours) measures the noise. Without one, 53 of 336 channels ended with over twice their true noise unit (4746d02), and with a delay of 20 s, 4 of 100 fleets cleared 9 couplings (67e9a15). | Set `min_effect_absolute`. |
| The same under the default cap, with a delay of 20 s. | None of 220 couplings is cleared, but 2 of 64 channels end with 7 and 24 times their true noise unit (3392a10). | Set `min_effect_absolute`. |
| The sender's trials keep a response of 3 to 5 noise units on, and it is released 10 to 45 trials late. | 14 of 192 are cleared, nearly all with a `release_effect` above their size. At 2.2 noise units, it is half. | Compare `release_effect` with the size that matters, and lower `min_effect`. |
| One push has an immediate part of 8 noise units and a late release of 50. | The harm is listed in 47 of 48 pairs, but with a size of 41 to 59 and an error of about 0.5. 30 also list a spread of about 2, and 5 an effect of the other probe. | Run `vantra diagnose`. |
| The sender's trials keep a response on, and it is released later than a [washout](../docs/detection.md#washouts) lasts. | It can be cleared, with a bound whose `release_seconds` is shorter. | Set `max_release_seconds` to the release, and `max_hold_seconds` to twice that. |
| An error code, such as -9999, comes in runs about as long as a pulse. | None of 72 couplings is cleared, but the sweep holds for three times as long, and 4 of 336 pairs are open after 60 rounds (037785f). | Report them as missing readings. |
| A sensor reports only changes beyond a dead band. | With a band of one standard deviation, 18 of 18 pairs get a verdict (f6f5339). With three to five, 16 of 16 couplings of 8 to 50 noise units are confirmed, and most other pairs end as `stuck_sensor`. | Report every reading. |
| Error codes replace a third or more of the readings of a sensor whose quantum is several times its noise, and lie on its lattice. | They are recognized only in a hold in which they interrupt a pushed level twice. Until then they raise the noise unit, and a clearance states a large bound. None of 4 couplings of 2 quanta was cleared. | Report them as missing readings. |
| A channel is a moving average over 20 trials, noise included (`rate_5m` of `benchmarks/step_responses.py`). | After a week, 73 of 112 pairs have no verdict, because `min_effect` is a tenth of the raw noise (62f0f31). | [Shorten the window](../docs/fleet.md#averaged-channels), or set `min_effect_absolute`. |
| A response falls with a time constant near the hold cap. | It is found, but its error can be over half of it (badbebc). | Raise `max_hold_seconds`. |
| Timeouts appear more than 4 trials after a push, on a channel that has shown none. | They can fall after the end of the hold, and be cleared: 4 of 50 at a rate of 60% and a delay of 16 trials, and 4 of 20 at 40% and 12 trials among four loops. | Set `max_lag_seconds`. |
| Three equal lags are in series (`third_order`). | 9 of 99 effects are off by over two stated errors (62f0f31). | None is measured. |
