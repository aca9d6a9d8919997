# Counters, levels and step tests

## Problem

The model assumes a gauge that settles. On a counter or a level it fitted a lag without end, and listed a steady state that no push had reached. It also missized latches and
tap changers, attributed the end of one probe's response to the next probe, and absorbed a change of a periodic load's size in its periodic terms.

## Design

- **A counter becomes a rate at ingestion** (`detection/readings/counters.py`), so no rule knows about wraps. An undeclared one is recognized by its increases and resets.
  A source that is published on its own clock shows a varying number of its periods in each reading. That period is fitted from the times, so it absorbs no push.
- **A rate is stored as the change within `horizon_seconds`**, in the channel's unit. Every comparison with `min_effect` or a tolerance stays valid, and views derive `rate_per_hour`.
- **A level keeps its readings.** Its effects are converted to rates when the verdict is built.
- **Step tests size whatever the model does not describe** (`model/step_tests.py`, `effect_review.py`): one long pulse after a long neutral time, measured without a model.
  This one mechanism serves levels, latches, two-level channels and tap changers. Only confirmed pairs that are `is_misdescribed`, or that list only helpful shaped effects, pay for it.
- **The sizes of a load's excursions are a view of the raw rule** (`rules/excursion_sizes.py`).

## Results

| benchmark | before | after |
| --- | --- | --- |
| [Composed plants](composed-plants.md), held-out seeds from 10000 before and from 11000 after: coupled, cleared | 84%, 5.3% | 92%, 3.7% |
| The same: right sizes, hidden harms, loop-hours | 75%, 3, 46.6 | 87%, 2, 35.9 |
| Checks of `integrating_channels.py`, one run each at 0f30af08 and 46771574 | 6 of 8 | 8 of 8 |
| Tap changer, 16 seeds: wrong sizes | 14 | 1 |
| Two generated fleets of 100 loops in ideal sweeps, seeds 5101 and 5102: loop-hours, missed of 344 (46771574, with other changes) | 1,457, 39 | 1,377, 36 |
| 70 irregular responses from seed 91000: coupled, beyond two errors, loop-hours | 70, 8, 912 | 70, 6, 876 |
| 12 real traces, 6 loops, seeds 11 to 13: missed of 180, loop-hours | 3, 905 | 3, 890 |
| 21 contract cases at the smallest size, 630 couplings, seed 9500, release against 074afe5b: missed, missized, false of 12,600, summed hours per loop | 4, 21, 0, 129 | 3, 31, 2, 128 |

The rows on the tap changer, irregular responses and traces were measured during the work, not on its last commit. The contract cases include other changes of the detector.
The release misses 3 on those traces too, in 562 loop-hours. The three other traces (`24ae8d`, `c6585a`, `77c1ca`) were left out, because their sweeps hardly finish.
The sweep of `integrating_channels.py` was still running at its limit of 14 hours, so that check has little margin. The tap changer's wrong sign did not recur in 16 seeds of the earlier code.

## What failed

| attempt | result |
| --- | --- |
| Differencing a level like a counter | It amplifies the sensor's noise. |
| Dividing a counter's change by the interval between readings | A source published every 10 s and read every 15 s gave alternating noise, and was cleared in 8 of 8 runs. |
| Testing a load's size on the series that the model restores | The model had fitted its terms to the load. The test uses the stored readings. |
| A step test's shape alone shows a ramp | A heater with a lag of 190 s was listed as a rate in 3 of 10 seeds, and then in 0 of 11 once a slow own lag overrode the shape. |
| No other measurement of a sender while it has step tests | It broke the tests of late releases. |
| Trains that fill a hold on counters and sticky sensors | They lost their only reference reading. Repeated empty experiments now get more of them. |

## What remains

[Saturated channels](saturated-channels.md) and [single pulses](single-pulses.md) have later work on the first, second and fourth items. A counter with frequent regular wraps is now recognized.

- A latch or a tank that the sender's own trials have left at its limit shows no response to any later push, and is cleared. A tank at one limit can hide the harmful probe.
- Two step tests on a cycling channel can agree by their phase, and then list a size that is far too large with a small error. That is the likely cause of the worst sizes behind thermostats.
- A slow gauge that its own loop does not move can still be listed as a rate.
- A gain that changes between the step tests and the other evidence gives a wrong size.
- An undeclared counter that wraps within three trials is treated as a gauge and can be cleared. A level whose jumps do not end near 0 has no handling. Jumps that are locked to the rounds can look like responses, or hide one.
- A change of a load's size below 25%, or of a load in under 5% of the readings, can be cleared.
- `repeated_voids` does not tell an operator what to declare.
