# Costs of sweeps before washouts

These whole simulations are of commit 4746d02 unless they name another, with one run per seed. They include neither washouts nor that every loop on a resource holds for each of
its confirmations. With both, release 0.4.0 cost 2 to 3 times as much. [held-time.md](held-time.md) continues from there.

## Varied fleets

Each seed draws 120 to 200 loops with their limits, lags, noise and coupling. `DIR` has the recorded noise, as `*.dat` files
with one number per line. Without it, a seed draws another fleet.

```sh
python -m benchmarks.varied_fleets --first-seed 701 --count 32 --traces DIR
```

| seeds 701 to 732, one sweep each | result |
| --- | --- |
| Cost over the fair bound: geometric mean; range | **2.85**; 1.4 to 6.1 |
| Couplings not found, including those without a verdict | 68 of 15,094 (0.5%) |
| False detections | 6 among 196,914 pairs |
| Pairs without a verdict: pooled; worst fleet | 0.06%; 1.4% |
| Median duration; sweeps that reach the deadline of a week | 78 h; 2 |

The next sweep continues the open pairs. A fleet whose fair bound needs more than the deadline cannot finish in one sweep.
Even 14 loops need 7 to 9 days if they have a time constant of 90 s, strong correlated noise and many couplings at `min_effect`
(`benchmarks/signal_combinations.py`, combination 3115, five fleets at 8e78773).

## 400 loops

```sh
vantra scenario generate FLEET --seed 701 --exact-effects
vantra simulate FLEET --output RUN --seed 701
```

| options; seeds 701, 702 and 703 | held loop-hours | sweep hours | couplings not found |
| --- | --- | --- | --- |
| `--exact-effects` | 2,019; 2,015; 1,883 | 24; 28; 20 | 9 of 1,765 |
| `--exact-effects --mixed-channels` (d7f2197) | 4,054; 3,942; 3,871 | 91; 91; 87 | 5 of 1,730 |
| `--unavailable-fraction 0.03` (d7f2197) | 1,852; 1,904; 1,731 | 21; 28; 29 | 1 of 1,646 |

### Under constant faults

`--harsh --faults --traces DIR` adds slow channels, and six agent faults an hour that all hit the last loops of a sweep.
These runs are of commit 2f574d4, with the detector in the simulation's own process.

| seeds 821, 822 and 823 | result |
| --- | --- |
| Held loop-hours | 5,974; 6,111; 6,341 |
| Sweep hours | 128; 134; 107 |
| Pairs without a verdict | none |
| Couplings not found; false detections | 1 of 1,688; 1 |

One weak coupling on a slow channel can take the last day or two. A pair that needs a certain time of day gets one
chance a day, so such a sweep can still reach the deadline.

One sender pushes on a resource at a time, so the largest resource sets the duration. With `--crowded-resource 400`, a week
decided 97% of the pairs and found 80% of the couplings (measured at commit 36caad6).

## Cost against `min_effect`

![Held loop-hours against min_effect](../docs/images/hold-cost.png)

On these 100 loops at a `min_effect` of 2, Vantra holds for 496 hours and finds 100% of the marginal couplings. Fixed
blocks of 25 minutes hold for 2,667 and find 73%. `--plot` needs matplotlib.

```sh
python benchmarks/hold_cost.py --loops 100 --seeds 911 --min-effects 1 1.5 2 3 4 --baselines --plot docs/images/hold-cost.png
```
