# The causes of wrong sizes

## Problem

The contract cases had more sizes off by over 25% than in release 0.4.0: 38 and 24 of 630, against 21 and 16. The stated errors were equal, so we had suspected noise.
Listing each coupling of both versions on the same seeds showed otherwise. Part of the excess consisted of a few sizes at a fifth to a third of the truth, all of slow or delayed responses.
We then replayed each such sweep and printed the pair's state after every round. The [infrastructure plants](../benchmarks/infrastructure/plants.py) were traced in the same way.

## Causes

| symptom | cause | change |
| --- | --- | --- |
| A lag of 240 or 600 s was listed as a rate. | One failed train made the response misdescribed. Within a step test of 300 s, such a lag resembles a ramp. | A lag beyond 10 trials may fail one train, like a shape. A fitted lag that settles and predicts the step tests overrides their ramp. |
| 16 was listed as 2.6, behind a delay of 300 s. | The step tests ended before the response began, and replaced its size. | Such a response gets none. |
| A mean of 30 was listed as a spread of 21. | Beside an unknown explorer, one look suggested a spread. Later fits then gave its readings little weight and fitted no mean, and the mean's edges sustained the spread. | A spread must remain after one constant mean is removed from all looks. Its evidence still prevents a clearance. The fit is repeated without it. |
| A counter's rate of -0.33 was listed as -0.077 ± 0.004. | Differences of readings near 48,000 varied in their last digits. That hid the quantum, so ordinary values passed for error codes, and only their rate was sized. | Differences are rounded to the digits that the readings determine. |
| A circuit breaker's mean of -60 was listed as -98.5 ± 0.1. | Step tests read the cycle at one phase, and all had the same. | A response that reverses three times has the mean of the pulse's second half. |
| A peak of -1.5 that a PI controller rejects was listed as +6.0 ± 0.5. | Pushes of 75 s were extrapolated to an opposite slow part, or the rebound was fitted as a delayed response. The error was too small to request longer pushes. | The error is at least a quarter of the part that no push has reached. A slow part is also fitted beside the own lag. |
| A confirmed 27 ± 4 was replaced by 20 ± 8, where the truth is 30. | A channel whose own lag proves unmeasurable discards its readings, and repeated the test only to 3 standard errors. | An agreeing repetition with half of the information leaves the confirmed size. |

## Rejected: sizing trains for weak effects

Shorter confirmations have raised the median error of an effect of `min_effect` from about 15% to 17%. [This diff](weak-sizing.diff) gives every confirmed effect with an error of over 15% up to three trains.
Their errors fell to 14%, but the seven weak cases of one seed held 10% longer. A quarter of a default fleet's couplings would get such trains, which we estimate at 3% of its held time.
The first change above seemed to have closed the gap without it: 21 of 630 against the release's 25. **That was chance.** The larger comparison below still has a gap, mostly in the weak cases, so this diff is the next thing to measure.

## The final comparison with release 0.4.0

Both ran the commands of [docs/error-rates.md](../docs/error-rates.md) on the same unseen seeds, once each. The new code is 1dd92f24 for the contract cases, and b5af1899 for the others.
The release's benchmark has no `--coupled-fraction`, so we set its constant.

| release, and now | couplings | missed | over 25% wrong | beyond two errors | held hours a loop |
| --- | --- | --- | --- | --- | --- |
| Seven cases at `min_effect` | 420 | 6, 10 | 30, 42 | 8, 12 | 5.8, 4.6 |
| Ten slow or delayed cases | 600 | 3, 3 | 3, 9 | 12, 16 | 6.1, 5.7 |
| Cancelled effects | 60 | 0, 0 | 0, 0 | 0, 0 | 3.0, 2.3 |
| Three cases of the spread | 180 | 0, 0 | 2, 3 | 8, 11 | 7.7, 10.3 |
| 12 recorded traces | 360 | 3, 1 | | | 2.9, 4.6 |

**The contract cases still have more wrong sizes than in the release**: 54 against 35, where it was 62 against 37 on earlier seeds. The weak cases hold a fifth less, which probably explains theirs. We did not trace the nine slow ones.

On the traces, 17 of 1,440 uncoupled pairs have no verdict, against none. All nine that we looked at ended as `irregular_response`. Shortly before a310d33b, which added long pushes for small fleets, it was 2, with 8 misses. [The held time](#the-held-time-on-recorded-traces) is explained below.

The 210 irregular responses held 2,543 loop-hours in the release, and 3,223 shortly before a310d33b. The release had 12 effects beyond two errors, lacked one, and listed no false one.

The changes of this entry cost the default fleet nothing that we could measure. Those for cycles, counters and rejected responses left two ideal sweeps of 100 loops identical, at 603 and 604 loop-hours (seeds 4102 and 4104).
The first three were not measured alone there. On 49 composed plants with an integrator, a queue or a thermostat, the changes to the sizing gave 66 right sizes of 74 instead of 64 of 75. One plant with a wrong size became undecided.

## The held time on recorded traces

**Of the 61% above the release, 27 points were present at cd92071e, and the `duration` rule adds 34.** All other changes since cd92071e add 1% together, so we did not bisect them.
Each entry sums 60 ideal sweeps of six loops, five for each trace. The final code is b5af1899. The rule was disabled with `MAX_SENDER_COUNT = 0`, and the accounts are the rounds' `planned_seconds`.

| seeds from 46000; from 47000 | loop-hours | median run | largest run | missed of 360 | undecided of 1,800 |
| --- | --- | --- | --- | --- | --- |
| Release 0.4.0 | 1,037; 1,013 | 14.8; 16.2 | 45; 53 | 3; 1 | 0; 0 |
| cd92071e | 1,307; 1,289 | 19.4; 17.0 | 89; 66 | 8; 5 | 1; 0 |
| 3be7b279, the parent of a310d33b | 1,666 | 19.4 | 440 | 8 | 2 |
| Final, without `duration` | 1,358; 1,264 | 19.4; 16.9 | 114; 58 | 5; 5 | 4; 3 |
| Final | 1,666; 1,644 | 21.9; 22.3 | 120; 214 | 1; 0 | 17; 13 |

**The wrong guess.** The totals before and after a310d33b were equal, so the rule had seemed to cost nothing. That was a coincidence: at 3be7b279, seed 46036 held 440 loop-hours, against 61 at cd92071e and 32 in the final code.
Its other 59 runs held 1,226, against 1,246 at cd92071e. The earlier figures of 10% to 20% above the release came from only 36 runs each, on other seeds and commits.

**The rule.** It lengthened 89 of the 120 runs, and the median difference is 5 loop-hours, so outliers do not explain its cost. Its own account has 295 of the 688 additional loop-hours, and the rest appears under other rules.
Later looks keep the long width, and fewer trains are aligned: 43 of 120 against 63 of 112, on `53ea38`, `5f5533` and `e47b3b` from seed 46000. We did not trace why.
With the rule, 1 of 720 couplings was missed instead of 10, and 30 pairs were undecided instead of 7.

| loop-hours from seed 46000 | `duration` | `confirmation` | `raw_readings` | `saturation` | `release` | `event_rate` | other rules |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cd92071e | 0 | 143 | 228 | 2 | 364 | 135 | 435 |
| Final, without `duration` | 0 | 146 | 217 | 16 | 406 | 111 | 462 |
| Final | 149 | 246 | 275 | 20 | 358 | 132 | 486 |

| trace, from seed 46000 | release | cd92071e | final, without `duration` | final | largest changes from cd92071e to final |
| --- | --- | --- | --- | --- | --- |
| `53ea38` | 55 | 56 | 56 | 73 | `duration` 0 to 21, `sizing` 12 to 2, `confirmation` 10 to 14 |
| `5f5533` | 39 | 40 | 40 | 66 | `duration` 0 to 19, `confirmation` 7 to 11, `further_effects` 1 to 1 |
| `825cc2` | 101 | 69 | 79 | 125 | `duration` 0 to 17, `sizing` 2 to 17, `confirmation` 6 to 19 |
| `ac20cd` | 65 | 86 | 95 | 116 | `duration` 0 to 15, `confirmation` 13 to 18, `event_rate` 4 to 8 |
| `fe7f93` | 110 | 140 | 131 | 172 | `confirmation` 10 to 19, `further_effects` 4 to 11, `event_rate` 22 to 28 |
| `1ef3de` | 132 | 136 | 152 | 168 | `raw_readings` 32 to 50, `duration` 0 to 8, `confirmation` 4 to 8 |
| `c0d644` | 121 | 189 | 282 | 174 | `confirmation` 21 to 10, `calibration` 1 to 8, `sizing` 7 to 0 |
| `257a54` | 106 | 236 | 161 | 240 | `raw_readings` 73 to 57, `event_rate` 39 to 28, `confirmation` 35 to 46 |
| `5abac7` | 120 | 169 | 173 | 275 | `confirmation` 13 to 68, `raw_readings` 54 to 77, `sizing` 5 to 22 |
| `8c0756` | 76 | 77 | 74 | 87 | `duration` 0 to 21, `sizing` 15 to 3, `release` 26 to 21 |
| `cc0c53` | 68 | 68 | 74 | 85 | `duration` 0 to 18, `sizing` 16 to 5, `confirmation` 5 to 10 |
| `e47b3b` | 44 | 41 | 41 | 86 | `duration` 0 to 21, `raw_readings` 0 to 14, `confirmation` 7 to 10 |

**The older part** is on five traces, `fe7f93` to `5abac7` in the table: 870 loop-hours at cd92071e against 589. The other seven held 437 against 448.
The release has no account by rule, but the [rule on raw readings](raw-readings-rule.md) was already known to cost more on bursts.

**Open: single runs of 4 to 15 times their trace's usual time.** They occur with and without the rule, and a change of timing moves them to other seeds. We have their accounts, but not their causes.

| commit | trace and seed | loop-hours | rounds | largest accounts |
| --- | --- | --- | --- | --- |
| 3be7b279 | `257a54`, 46036 | 440 | 201 | `event_rate`, `confirmation` |
| Final | `257a54`, 46039 | 120 | 75 | `confirmation` |
| Final | `c0d644`, 47032 | 214 | 103 | `release`, with 143 loop-hours, mostly for pushes of one sender |

**The irregular responses** divide similarly: 2,543 loop-hours in the release, 3,265 at cd92071e, 3,223 shortly before a310d33b, and 3,916 after it. Timeouts account for 426 of the first 722. We did not run these with only the rule disabled.

## Not changed

**The heaters.** A slow effect of 1.50 was once sized as 1.94 ± 0.14. The fit had a lag of 224 s, where the plant has 174. The response is of third order, and decays of the own loop of ten times its size overlap it, so the readings determine its slope better than its level.
Over 43 seeds, the 172 effects are 4.5% too large on average, and 9% off, with stated errors of 8%. Ten lie beyond two errors, and four beyond 25%. So that run is the tail of a nearly calibrated estimate.
Pushes of over 600 s were no better than shorter ones. Two of the four had an oscillation as their own shape, and improved without it, but the reported run had none.

**Slow falls.** With a fall of 60 trials, 1 of 60 responses was listed at half of its size, and the others were within 22%. Two failed trains had led to step tests, which began before the response to the sender's trials had decayed.
They measured the change from that level, and listed its further decay as an effect of the other probe. Discarding them would leave the raw estimate, which was a quarter of the size.

**A probe with its own shape has no slow part.** Behind the PI controller, such a probe was listed as 1.89 ± 0.05, where its peak is 1.5 and its steady state 1.0.
