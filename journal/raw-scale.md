# A noise scale that confirms itself

## Problem

`tests/live/test_demo.py` failed in about one run of ten, which had been put down to a loaded machine. Its verdict called a coupling
of 100 noise units uncoupled. In virtual time, 25 of 300 seeds of that fleet did the same.

The fleet has two loops and `min_effect` 20, so its pulses last one trial and its holds a dozen readings. Half of the changes between readings
span an edge or the neighbour's exploration. The first scale was their median. Under it no look stood out, so the residuals kept the responses,
and the next pass confirmed the scale. The noise unit came out 12 to 500 times too large, and `min_effect` with it.

## Design

Changes that span no edge, taken while every neighbour holds, need no fit. Their median bounds the scale (`inference/raw_scale.py`).

The fleets below have 2 to 4 loops, half or all of the pairs coupled at 2 to 30 times `min_effect`, and `min_effect` from 3 to 20.
Each row adds to the one before. These seeds were used for tuning.

| change | missed of 1,534 | held loop-hours |
| --- | --- | --- |
| None | 54 | 1,354 |
| The noise model restarts if its scale exceeds the bound. | 14 | 1,277 |
| The bound also marks outlying edges, and caps a unit that is not calibrated yet. | 9, all on lagged channels | 1,267 |

A lagged response also lifts the changes after an edge. So the rank test that drops changes beside fitted responses now runs a second time, by the age
of the last edge. On 250 lagged fleets, misses fell from 15 to 2 of 1,106, and the cost from 1,710 to 1,654 loop-hours.

Elsewhere nothing changed: the 26 kinds of `benchmarks/false_alarms.py` (`--pairs 60000 --first-seed 31000`) missed 4.0% at 7.3 hours a loop
before and after. A fleet of 400 loops (`--exact-effects --seed 7301`) cost 1,848 and 1,851 loop-hours.

## What failed

A further bound from second differences, in which a response under the own lag cancels, left the same 9 misses. Where it would matter, the neighbours'
responses also hide the own lag.
