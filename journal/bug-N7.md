# Some kinds of sensor leave pairs without a verdict

Status: open

**Found by** simulations of [idle channels](idle-channels.md) and [error codes](error-codes.md).

| signal | reason | why it stays undecided |
| --- | --- | --- |
| A constant second channel | `stuck_sensor` | A count that never leaves 0 cannot be told from a dead sensor. |
| Bounds of histogram buckets | `coarse_sensor` | An effect of `min_effect` within one bucket changes no reading. |
| A dead band | `stuck_sensor` | The same, within the band. |
| Equipment that switches off, and trips to 0 | `missing_readings` | A 0 says nothing about the level. Counting it cleared 22 of 23 couplings. |

**Tried.** The first two repeat with two loops. Two small fleets in which pushes and exploration trip a channel to 0 got every verdict, so that case has no test. Three fleets of three loops each got every verdict, and their coupling, with equipment that is off half of the time, and with a dead band of one standard deviation.
With a band of five, all 18 pairs ended as `stuck_sensor`, including the couplings of 12, which do change the readings and could be confirmed.
A constant channel cannot be decided: a live sensor without a coupling and a dead one with a coupling give the same readings.
Clearing any of these pairs would claim a bound that the readings do not give, so no change was made.

**Tests.** Two in `tests/detection/test_undecided_pairs.py`, expected to fail.
