# Some kinds of sensor leave pairs without a verdict

Status: open

**Found by** simulations of [idle channels](../../idle-channels.md) and [error codes](../../error-codes.md).

| signal | reason | why it stays undecided |
| --- | --- | --- |
| A constant second channel | `stuck_sensor` | A count that never leaves 0 cannot be told from a dead sensor. |
| Bounds of histogram buckets | `coarse_sensor` | An effect of `min_effect` within one bucket changes no reading. |
| A dead band | `stuck_sensor` | The same, within the band. |
| Equipment that switches off, and trips to 0 | `missing_readings` | A 0 says nothing about the level. Counting it cleared 22 of 23 couplings. |

**Tried.** The first two repeat with two loops. Two small fleets in which pushes and exploration trip a channel to 0 got every verdict, so that case has no test. Three fleets of three loops each got every verdict, and their coupling, with equipment that is off half of the time, and with a dead band of one standard deviation.
A constant channel cannot be decided: a live sensor without a coupling and a dead one with a coupling give the same readings.
Clearing any of these pairs would claim a bound that the readings do not give, so they stay open.

**Fixed: couplings beyond a dead band.** With a band of five, repeated readings were dropped as stuck, so most pushes lacked a phase, and 2 of 4 couplings of 12 ended as `stuck_sensor`.
When a pair would end that way on a sensor that has moved, the channel is measured again with its repeated readings, as a coarse sensor whose quantum is its smallest change.
It confirms as usual and clears nothing, because the readings may really be stuck. The state ends when most readings of a hold change, and by any amount.
Eight fleets with bands of 3 and 5 confirmed 16 of 16 couplings of 8 to 50. It costs ten more experiments for each pair that stays undecided, and two more fields of the stored sensor.
With half of the smallest change as the quantum, noise passed for responses, and an uncoupled pair was still measured after 80 rounds.

Couplings that cross a histogram bound needed no change: 10 of 10 were confirmed.

**Tests.** `tests/detection/test_dead_bands.py`. Two in `tests/detection/test_undecided_pairs.py` are expected to fail.
