# Sizing trains without bystanders

## Problem

A confirmed effect that may have a slow part gets up to three trains of long pulses. They inherited the rule of confirmations that every loop on the resource holds.
At 100 loops, 22 such trains cost 173 loop-hours, of which 158 were bystanders, although that plant has no slow part.

A sizing train decides no verdict, so P6 does not need the bystanders. But a tuner that reacts to a long push looks exactly like a slow part.

## Options

| option | result |
| --- | --- |
| No bystander ever holds | Six relays of 0.9 noise units raised an effect of 16 to between 18.4 and 19.8, with errors of 0.5 to 0.8. |
| Test the bystanders' trial logs afterwards | Not built. Many relays that each react a little stay below what the logs can show. |
| Exposed trains count if they leave the size unchanged, for every response | A response with another lag has no precise size before its first long push. One of 8 was sized at 12.1 ± 1.2. |
| **The same, but only for responses at the channel's own lag** | Sizing costs 12 loop-hours instead of 105, and the sweep 804 instead of 901 (four fleets). The relayed plant is sized at 15.2 to 16.5. |
| Fewer suspicions | Not applied. The limit that prevents them also [misses real slow parts](bugs/detection/W4.md). Fewer washouts alone halved the requests, to about 10 per 100 loops. |

## Design

`detection/confirmation/relayed_sizes.py` stores the effects before the first sizing train. If a train during which another loop optimized moves one by more than two errors and an eighth,
its looks are discarded, it does not count toward the three, and the pair's later trains hold every loop. A relay can therefore change a size only within what the verdict tolerates anyway.
A real slow part costs one extra train of two or three loops.

What remains is a relay that cancels a real slow part to within that tolerance. The size is then the one from before the train, with a narrower error.

## One pulse instead of a train, on a busy lock

On one feed of 150 loops, 62 sizing trains took 19.5 of the lock's 106 hours, and the last 13 hours of the sweep. Nearly all refuted a slow part of 300 s. A train keeps its locks during its neutral cells,
so the planner tried one pulse of 1.5 cells, with other senders in its references. One pulse refutes less, so more were repeated, and as a screening request it also holds the noisy neighbours. It was rejected then, and [adopted](saturated-locks.md) once other jobs were left to fill its references.

| ideal sweeps from one state, one run each | sizing experiments | their hours of the lock | their held loop-hours | sweep hours |
| --- | --- | --- | --- | --- |
| **Trains** | 62 | 19.5 | 197 | 125 |
| A pulse for each first train | 66 | 15.1 | 320 | 121 |
| A pulse for every train that holds no bystander | 89 | 13.6 | 756 | 125 |

## Exposing a response with another lag, beside many senders

On one feed of 150 loops, the few sizing trains that hold every loop cost 215 to 420 loop-hours. [This diff](exposed-lag-sizing.diff) lets a receiver with over 40 senders try an exposed train for a response with another lag,
and counts it only if it refutes that lag. In one pair of whole simulations (seed 6151), sizing cost 277 loop-hours instead of 437, but the sweep 4,486 instead of 4,266, because its confirmations cost more.
One pair cannot separate either difference from chance, and the diff has no test, so it is not adopted.
