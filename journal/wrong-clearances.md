# Causes of wrong clearances

Figures are from tuning seeds, one change at a time against e1d12f9, unless they say otherwise. A combination is one of
`benchmarks/signal_combinations.py`, with 36 couplings of exactly `min_effect` per fleet.

Two measurements separated the causes: each channel's noise unit divided by the plant's, and the error of each test's first
estimate in its stated standard errors. Without disturbances, the deviation of that error is 0.8 to 0.9.

## Weak level shifts

In combination 5113 the unit was right, but the deviation of the error was 1.3. The strong neighbours and the converged tuners were
not the cause: without the shifts, 4 of 216 were cleared, and without the neighbours 19.

The spectrum is fitted without shifts. The tests were then measured on a second fit that could select no shift below 7 standard errors,
so that a slow response could claim it. The greedy search of that fit also lost larger shifts, and assigned parts of them to any pulse.

Now the first fit's shifts stay. A weak one becomes a column that every sender may claim at any lag but the own one. At the own lag,
only the sender of the nearest pulse edge may.

| who may claim a weak shift | 5113, of 432 | held hours | shifts of 4 units, of 432 | four slow contract cases, of 1,440 |
| --- | --- | --- | --- | --- |
| Before: it is not selected | 35 | 1,110 | 51 | 19 |
| The sender of the last pulse | 7 of 216 (20 before) | | | 40 |
| Senders within 20 trials, except at the own lag (weak-shift-window.diff) | 18 | 843 | | 25 without the exception |
| All senders, at all lags | 15 | 955 | 35 | |
| All senders, except at the own lag | 10 | 956 | | |
| The same, and the nearest edge at the own lag (chosen) | 16 | 905 | 23 | |

The last pulse is not the cause of a delayed response. The window failed the test of a slow response's edge (27 of 150 cleared, where 15
are allowed), partly because a shift is often fitted a few readings before its pulse. Without the nearest edge, marginal couplings on a random
walk were underestimated by 0.15 standard errors, against 0.07 with it and 0.02 before.

The window was cheaper. On 16 fleets of 12 loops with shifts of 8 units and a quarter of the pairs coupled, it held 425 hours, the
chosen rule 515 (with other changes of that day), and e1d12f9 423. A window that starts a few trials earlier was not tried.

In one of those fleets, two shifts at the end of a hold passed for a response after 300 s, and a confirmed effect of 2 units was
sized at -100. A confirmed sender is now offered no response much later than its own.

## Quantized sensors that seem stuck

Any slowly varying level makes consecutive readings agree more often than distant ones, so transients, correlated noise and
shifts all set `is_often_stuck`. Runs of over three equal readings were then dropped. That kept the changes and raised the unit by 10 to 40%,
also on sensors that were stuck.

The classification stays, but a wrong one no longer matters. A reading is dropped if the three before it are equal, which does not depend
on the reading itself. Segments keep those readings.

| rule | unit: 3173; `stuck_quantized` | cleared: 3173, of 36; `stuck_quantized` |
| --- | --- | --- |
| Whole runs | 1.22; 1.11 | 5; 2 of 108 |
| Nothing is dropped, and effects are discounted | 0.92; 0.82 | 0; 52 of 108 |
| After three equal readings (chosen) | 1.02; 0.99 | 2; 10 of 216 |

A live sensor that seems stuck still loses about a third of its readings, and its effects are overestimated by about half a standard error.

## Neighbours that oscillate

Reactive tuners with a high gain alternate between their limits. Their logs are then nearly equal up to a sign, so no curve was found, and
the spectrum took their sum for a peak or a line. The survey gives most weight to the calmest holds, in which they cancel.
Above the held limit, no hold is free of them, and units were up to 2.1 times too large.

If most changes behind a unit are from times when neighbours optimized, it is now compared with the changes over 2 to 6 readings. A cycle
cancels over its period, and a value that is smaller by 3 standard errors replaces the unit. On 12 fleets of 16 loops with 40% held, 43 of 432
couplings were cleared before and 16 after, for 8% more held time. A channel's own cycle of up to 6 trials is left out too, which costs only time.

Reactive tuners with strong lagged neighbours are not fixed. Fleets of 16 and 20 loops missed 16 of 288 marginal couplings before these changes
and 21 of 360 after them, with right units, so the reported 13% was wrongly taken for chance. Four fleets of 30 loops at 9720fa6 then
had 15 misses per 104 marginal couplings (seeds 960000 to 960003). In the first two, the units were right, and the first estimates
of the marginal couplings had an error with a deviation of 1.17, against 0.90 for uncoupled tests. "Refits" below has the cause.

## Silent neighbours above the held limit

An uncalibrated channel asked all neighbours that report nothing to hold. The planner ignores such a request if it exceeds the limit,
so the two or three coupled ones never held together, and the channel got no unit. Three of five fleets of 20 loops then took minutes of CPU
instead of 10 s. Such a request now names only the neighbours with a response: the six fleets that were tried decide every pair in 110 to 135 held hours.

## Cost

Five fleets of `generate_scenario.py --exact-effects` in `IdealSweep` (seeds 811 to 815), with and without the first three changes
(before the rule of the nearest edge): 1,938 and 1,929 held hours, and 17 and 8 of 2,732 couplings missed, all at exactly `min_effect`.
On 5,040 such couplings in fleets without shifts, 230 and 206 were missed.

Eight contract cases at their smallest size (five slow or delayed ones, `control`, `beside_excluded` and `variance`; seeds 100 to 105)
missed 45 of 2,880 at e1d12f9 and 46 at 9720fa6, which held them for 2% longer.

## Refits

These figures are against 8e78773. Five fleets of `strong_lagged_neighbors`, with reactive tuners and a tenth of the pairs marginal, cleared 53 of 435.

We first suspected a bias. Injecting `min_effect` into 3,708 recorded first looks put 6.0% of the estimates over 1.6 standard errors too low, partly because
the response caused a level shift that another sender claimed. Letting any sender claim a shift that a response could replace
([replaceable-shifts.diff](replaceable-shifts.diff)) left 5.1%. But 3.2% were cleared either way, because the other lags already claim such a shift. It was dropped.

The excess was in later decisions. The margins spend nearly the whole budget, and assume that each decision adds a quarter of the information. Here a marginal test
is decided 13 times, mostly after a refit of the curves or the unit, or in another receiver's retest. Such decisions moved the estimate without lowering
its error, and made 29 of the 45 later clearances.

| rule | cleared, of 435 | held time of sparse fleets |
| --- | --- | --- |
| Before | 53 | |
| An estimate must be nearer to 0 than to `min_effect` | not run | +8% (7 fleets of 400 loops) |
| The last margin is 2.8, not 2.4 | 45 | +5% (6 fleets of 100 loops) |
| **A decision without that information needs half a standard error more** | 36 | +1% (the same) |

The two rejected rows also had an early form of the change to the shifts, which by itself cost nothing. The chosen row held the five dense fleets 10% longer.
Three limits were added to it after these runs, each prompted by a test that failed:

- The added margin falls linearly as the information grows by up to a quarter.
- It does not apply to a coarse sensor, whose retests add what its level allows. On 12 fleets of 8 loops, it cleared 9 of 132 there instead of 15, but left 46 pairs undecided instead of 27.
- It keeps no estimate open that is within one standard error of 0.

On 16 new fleets with 3% marginal pairs, the final rule missed 37 of 416 (4746d02), and 12 of 104 on four with exploring tuners. It still leaves little slack.

Three failed trains discard a test's looks, and its next look then had the first margin again. That cleared a coupling measured at 13 standard errors. It now has the last margin.

## Transients that pass for spectral lines

Combination 6081 has a cycle of 600 s, and holds as long. A converged tuner starts every hold with the same transient, so the search found the rounds' period of 1,450 s and
its harmonics. They took all six lines, and displaced the cycle. When lines vanished, the spectrum was not fitted again, so nothing described the cycle for up to two days.

The search now omits transients, and losing half of the lines refits the noise. With only that, three fleets cleared 7 of 108 couplings instead of 11, left no pair undecided instead of 26,
and took 1,275 held hours instead of 1,995.

## Left

- In 6081, first estimates still have a deviation of 1.35 stated errors.
- With spectral lines and holds of under ten readings, the scale can be half the unit, which understates errors.
