# Independent rules

## Problem

One function decided five guards together, and others overwrote its result. No guard could be tested alone, and an analysis took about 40 ms of CPU.

## Design

Each module of `detection/rules/` has a function `evaluate_rule`, which returns a `Bound`, a `MeasurementRequest` or `Undecidable` for a test.
[docs/detection.md](../docs/detection.md#screening) lists the rules. `updates/combination.py` intersects their bounds and takes the largest request.

- Each rule applies its own hysteresis to the test's earlier flags. The intersection equals that of the former shared function.
- The mean and the delay rule share the margins of the lag family, so `model/exclusions.py` computes those once, as a part of their input.
- Recurrence used to read whether the others had cleared a test. Its request now says that it waits for them, and the combination resolves that.
- The release and the effort rule run when a pair would close. The raw-readings rule reads the model's estimates, and whether a pair has had its washout.

Two import contracts keep the rules apart from each other and from the ledger. The release, effort and raw-readings rules receive a copy of the channel with read-only tests. That copy shares the neighbours' dictionaries, so a test still checks that no rule changes its arguments.
Results are written in `updates/`. The shape search there also requests looks, and the trains and the opening of pairs write their own fields.

`benchmarks/detector_replay.py` replays recorded analyses. Of 708, the split changed the demand of one. In 20 others it changed only a stored cause, flag or delay of a test.

## Held time of each rule

Whole simulations of 400 generated loops, seeds 7301 and 7302, at 5067cbb4. The first column has the changes of the next section turned off.

| rule | loop-hours without them | with them | without the rule, `tests/detection/test_rules.py` clears |
| --- | --- | --- | --- |
| `mean` | 383, 413 | 394, 398 | 0.8 times `min_effect` |
| `release` | 281, 259 | 223, 224 | 12 noise units that the sender's trials keep on |
| `event_rate` | 229, 219 | 115, 116 | A step of 12 that stays |
| `delay` | 61, 50 | 53, 46 | 14 times `min_effect` with a time constant of 40 trials |
| `raw_readings` | 2, 2 | 3, 5 | A compressor's duty cycle, in `test_raw_readings.py` |
| `calibration` | 5, 0 | 0, 0 | A test without a noise unit |
| `variance`, `recurrence` | Under 1 | Under 1 | A raised spread; a coupling outside its hours |
| The whole sweep | 3,068, 2,889 | 2,681, 2,819 | |

First looks, which serve all rules, take 1,250. The rules' own saving is 155 loop-hours, or 5%. The rest of the difference is in confirmations and sizing, and is within their scatter.
Four ideal sweeps of 100 loops (seeds 7201 to 7204) went from 742 to 724 on average, and one of them from 697 to 730.

## Requests that noise caused

A fifth of the generated channels have heavy tails, and most events were their single spikes of 5 to 9 standard deviations. Each took up to four more looks. One such spike is no response to a
pulse of three readings or more, so it is now ignored. Two spikes, a larger one or a level shift count as before.

A washout of its own costs about half a loop-hour. Many followed a fitted level shift of 2 to 3 noise units in one of the first holds, which was a random walk, and which made that hold unsteady for every sender.
Such a shift now counts only against the washouts that contain it. The noise of a washout's last 10 readings is also raised toward the channel's, by at most half.

| check on new seeds | without the changes | with them |
| --- | --- | --- |
| 210 irregular responses from seed 73000: coupled | 210 | 210 |
| 80 composed plants from seed 75000: coupled, cleared, right sizes of 132 | 74, 1, 119 | 74, 1, 117 |
| Steps of 12, 5 and 3.5 noise units that trials keep on, under drift, 30 loops: cleared of 60 each | 0, 0, 4 | 0, 0, 2 |
| The first 16 contract cases, seed 7600: missed of 960 at the smallest size and at three times that; false of 39,560 | Not run | 6, 0; 2 |

Replacing the coincidences by a view of the raw readings was not built. That rule starts at 10 noise units, and the coincidences also keep smaller steps and intermittent responses open.

## Speed

[detector-speed.md](detector-speed.md) continues this section and the next.

On an idle machine, the analyses of an ideal sweep of 100 loops (seed 7101) took a mean of 41 ms at 617e17e4 and 31 ms at fe4802b1, in three alternating runs each. The second version also has counters, step tests and aligned trains.
**The target of 20 ms is missed.**

The gains are in washouts, the check for a change of gain, exact values, events and excursions: early exits, caches and four kernels. What remains is spread widely. Fitting segments, noise and curves takes 23%, the estimates under the lag family 19%,
and no line more than 2%. An update fits about four holds of which one is new. Storing their normal equations would avoid that, but would add kilobytes for each sender to the evidence.

Kernels for the residuals of a segment's fit changed its rounding, and with it seeded tests of collinear logs. They would have gained about 3%, and were removed.

## Size

The detector has 17,100 lines, against 15,300 before and a target of 9,000. The split and the kernels added about 500 of them, and new kinds of channels and confirmations the rest. No special case was deleted.
Of nine that were examined, four have tests that name them. Removing the other five together failed four tests, two of which also failed for another reason at that time.
The failures were not attributed to single cases. One of the five, which keeps a single hold from doubling the noise unit, now has a test.

## Faults that showed

- A dozen readings before a change of gain reversed too seldom by chance, and passed for a decay. Three couplings were then cleared with a bound of 46 noise units. Changes at a constant level now need half as many reversals.
- Open: on a quantized sensor that is often stuck, one look had a response of the size of the loop's own. Its sender's confirmed effect of -2.3 was then sized at 23.8 ± 0.8. It showed once, in an intermediate version with other rounding.
- Open: a coupling of exactly `min_effect` that a quantum of 30 hides while all loops hold was cleared once among 27, and withdrawn when it showed. Exploring neighbours dither such a sensor in only a part of a hold, but the visible fraction is that of the whole hold. That may be the cause.
