# Estimating a sweep

## Problem

`vantra plan` must be within 25% of the measured cost from the fleet alone, and quick at 40,000 loops. Simulating
an assumed plant takes about a minute for 400 loops, so it was not used.

## Fitted factors, since replaced

The detector's own first request gives each channel's push time. A loop holds while the senders of its busiest
channel push in turn. Fitted factors cover retests, confirmations and idle time. They were fitted on generated
fleets, so they carry that generator's noise and coupling density, and need a check when the planner changes.

Each row is the ratio of estimated to measured held loop-hours over one fleet of each kind: several sizes, mixed
and single channels, `min_effect` 1 and 4, a 600 s cap, held fractions, mixed trial periods, equipment limits,
a harsh plant and a crowded resource.

| Model | Fleets | Ratio |
| --- | --- | --- |
| Experiments sized for their slowest channel | 15 | 0.84 to 3.31; mixed trial periods 2.30, harsh 3.31 |
| Sized for a power mean of their channels, as the planner does | The same | 0.55 to 1.47 |
| With factors for mixed channels, repeated pulses and held fractions | 16 new | 0.47 to 1.33 |
| The same, refitted for a later planner | 16 new | 0.76 to 1.18 |
| The same, after changes to the detector | 12, mostly of 400 loops | 0.60 to 1.02, and 0.32 with 30% of the pairs coupled |
| A constant mixed factor of 1.42; factors for crowded resources and loose held fractions | 4 new | 0.88 to 1.37 |
| The mixed factor grows with the number of neighbors | 5 new, of 20 to 200 loops | 0.74 to 1.06 |

The two lowest ratios of the third row were regressions of the planner at `min_effect` 1 and a held fraction
of 0.2, which the comparison exposed.

## A dry run, and the last sweep

Every change to the planner invalidated the factors. A first estimate now runs the planner and the detector on a
sample of the fleet with an assumed plant, and scales the cost by the opening demands.

| Loops, largest resource | Seconds on a busy machine | Estimate for one fleet of 400 loops | With mixed channels |
| --- | --- | --- | --- |
| 100, 40 | 37, profiled | 2,023 | |
| 36, 12 | 4.7 | 1,995 | 3,877 |
| 48, 8 (chosen) | 4.1 | 2,342 | 5,850 |
| 24, 8 | 2.7 | 2,893 | 4,260 |

A dense sample shares holds too well, which hides the cost of mixed channels. On varied seeds 101 to 110, the
estimate was 0.61 to 1.36 times the cost that a slightly earlier planner had measured.

For an unchanged fleet, the last sweep's cost is the estimate: 0.89 to 1.18 times the second sweep's on those ten
fleets. That left little for the learned channel models to add, so they are not used.

## The sample's lag policy

A sample has about as many couplings as it takes to show that neighbors are not slower, so its cost had two modes, 25% to 40% apart. The
assumed couplings of the rest of the fleet now count too.

| Fleet | Measured | Estimate before | After |
| --- | --- | --- | --- |
| 400 loops, seed 1 | 2,004 | 2,070 | 2,091 |
| 400 loops, seed 2 | 2,031 | 2,927 | 2,393 |
| 100 loops | 437 | 610 | 528 |

On 12 varied fleets, the ratio fell from 0.41 to 1.45 (7 within 25%) to 0.42 to 1.27 (3 within 25%). The error had been hiding part of the cost of
dense couplings and dirty signals, which no fleet file shows.

## The model's error and the plant's

We suspected that the dry run no longer described the planner. So we swept whole varied fleets twice at 8e78773 with `IdealSweep`: with their
own plant, and with the assumed one. `benchmarks/varied_fleets.py --assumed-plant` does the same with whole simulations.

| held loop-hours; seed | 201 | 202 | 203 | 204 | 205 | 206 | 207 | 208 | 209 | 212 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Estimate | 1,790 | 1,376 | 708 | 1,498 | 1,202 | 560 | 1,197 | 986 | 1,262 | 407 |
| Assumed plant | 1,867 | 1,365 | 588 | 1,456 | 1,138 | 454 | 994 | 956 | 1,079 | 305 |
| Own plant | 2,633 | 1,084 | 1,162 | 2,717 | 2,505 | 506 | 1,927 | 2,285 | 2,846 | not run |

On the assumed plant the estimate is 0.96 to 1.33 times the cost, and within 25% on 9 of 10. The same fleet file costs 0.8 to 2.6 times as much with
its own plant, so no estimate from that file can be within 25% of both. A harder assumed plant would only move the error to the 400-loop fleet,
which is already overestimated by a fifth. Sampled resources of 16 members gave 0.86 to 1.00 on three fleets in 2.5 times the time, and were not adopted.

## Bounds

A plan's bounds are enforced, so a tight one leaves pairs undecided. Hold time is bounded at 4 times the estimate
plus 1,000 trials, and pulses at 10 times plus 200.
