# Deciding a test from its looks

This entry supersedes the lag family, the clearing rules and the sizing in screening-model.md. Its rules for weak level shifts
and stuck sensors are superseded by wrong-clearances.md.

## Problem

At e847266 the detector cleared couplings that the readings showed. An immediate response on a slow channel was fitted as
spikes or level shifts. A time constant plus a delay fell between the family's members. An intermittent response was averaged
with looks that lacked it, or inflated the noise estimate. Stated errors ignored the lag: 11 of 40 heater effects were over 25% wrong.

## Design

`measurement.py` turns a channel's fit into looks, `clearing.decide_tests` decides from them and the history without
writing anything, and `estimation.py` writes the result. Figures are from tuning seeds, one change at a time;
docs/error-rates.md has those on unseen seeds.

| change | gain |
| --- | --- |
| Time constants of 4 and 40 trials above the bound, at every second trial of delay | The worst projection of a covered response onto the family rose from 0.31 to 0.91. Sharp members must stay one trial apart. |
| Responses compete with spikes and level shifts, edge by edge (`competition.py`) | `immediate_coupling_on_slow_channel.py` clears 3 of 168. |
| An isolated shift below 7 standard errors stays in the test's fit | One-sided responses with a lag of 600 s: 20% cleared, now 7.5%. |
| Lags that fit alike are all pursued, and the shortest delay is preferred | 60 s plus a delay of 130 s: 41 of 60 cleared, now about 3%. |
| A look with a response is weighed against the channel's other disturbances (`recurrence.py`, `imitation.py`) | Intermittent responses: 27% cleared, now 4 to 5%. |
| Lag ranges that were not planned get the largest margin | Couplings at twice the own lag: 10% missed, now 4.6%. |
| Effects are averaged over the posterior of lags, with a slow part at odds 0.02 (`sizing.py`) | Heaters: 1 of 40 over 25% wrong, and 3 beyond two errors. |

Outside the contract, of 60 couplings each: two lags in series are found 48 times (32 before), an immediate rise with a slow
decay 52 (7), an integrator 57 (46), and a trip after 60 s of load never.

## Tried and rejected

- Accepting a response only if it improves the whole fit missed 20% of delays of 300 s. The rule is now local to its edges.
- Candidate odds of 3 instead of 0.01 raised the held time of `level_shifts` from 41 to 48 h and did not help slow responses.
- A floor on the disturbance rate from the whole channel cleared 11 of 99 intermittent couplings, which raised that floor themselves.
- Pursuing every large look doubled the trains on bursty fleets (1,285 to 2,403 h). A second look must now support the first.
- One reference spread for the whole sweep took 240 h beside a neighbour that reports nothing; a local reference takes 70 h.
- Using a former coupling's largest look as its reference let one disturbance resolve it.
- Widening the delay range after one late response spread false delays; the delay must now replicate.
- Removing the margin's floor of a quarter of the size to exclude broke the miss budget.

## Cost

- The 100-loop fleet is held for 465 to 471 h, against 475 h. `bursts` rose from 45 to 51 h.
- The wider family and the competition add 12 to 15% to a sweep's CPU time.
- Resolving a coupling can take two days, because it needs looks around one time of day.
- The noise has a floor of 1e-4 of the channel's largest response, which raises `min_effect` beside a neighbour of over 10,000 noise units.
- `coarsely_quantized` leaves 20% of its pairs undecided, against 11%. The cause was not isolated.

## Combined signals

Combinations 4000 to 4079 with reactive tuners, and those of 3000 to 3199 with a time constant of 90 s, showed these failures at cb7086f.

| combinations | cause |
| --- | --- |
| 3096, 3173: 5 and 4 of 36 cleared | Slow transients on a quantized sensor set `is_often_stuck`. Dropping its repeated readings raised the noise unit by 20 to 40%. |
| 4062, 4066: no verdict | No pulse that fits the hold cap serves a request. `choose_pulses` then takes one cell, and defers the rest to a wide pulse that never fits. It now takes the width with the most gain per cell if the cheapest serves under 5%. With exploring tuners, both then decide all 182 pairs in about 370 held hours, and `white` and `lagged_autocorrelated` are unchanged (one seed each). |
| 4030: 94 of 182 pairs open | In the traced pairs, looks of the first day began to count as responses after two more days, and later looks could not outweigh them. The suspected cause is that a line's frequency is fitted to the newest 8,000 trials only. |
| 3109, 3115, 3134, 3188: 124, 173, 48 and 126 pairs open | Not traced. All have correlated noise as slow as the response. |

Requiring that a stuck sensor's changes also cluster (stuck-clusters.diff) was rejected. A first version cut the held time of 3096, 3173
and 3185 by 17 to 51%, but the final one missed 16 of 104 couplings in `stuck_quantized`, against 4 without it (seeds 940004 to 940007).

The second sweep of `test_later_sweep_uses_only_fresh_evidence` completed on 7 of seeds 0 to 7. In the other, two former couplings
needed a look at their time of day, and got none before the deadline; see sweep-time-of-day.md.

A response of 4 noise units at once and 12 over 300 s was within two stated errors in 48 of 90 cases, and one five times as large in 72
(the fleet of `test_slow_part_of_a_response_is_sized_with_longer_pushes`, seeds 500 to 529). Most of the 42 had no push above 60 s.

## Guard

The pooled miss rate test misses 39 of 924 couplings, with a bound of 6.6%. With `FIRST_MISS_SHARE` multiplied by 2.2 it misses 107 and fails.
