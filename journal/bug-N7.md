# Some kinds of sensor leave pairs without a verdict

Status: open

**Found by** simulations of [idle channels](idle-channels.md) and [error codes](error-codes.md).

| signal | reason | why it stays undecided |
| --- | --- | --- |
| A constant second channel | `stuck_sensor` | A count that never leaves 0 cannot be told from a dead sensor. |
| Bounds of histogram buckets | `coarse_sensor` | An effect of `min_effect` within one bucket changes no reading. |
| A dead band | `stuck_sensor` | The same, within the band. |
| Equipment that switches off, and trips to 0 | `missing_readings` | A 0 says nothing about the level. Counting it cleared 22 of 23 couplings. |

**Tried.** The first two repeat with two loops. Two small fleets in which pushes and exploration trip a channel to 0 got every verdict, so that case has no test. The dead band and the off state were not run again.
Clearing any of these pairs would claim a bound that the readings do not give, so no change was made.

**Tests.** Two in `tests/detection/test_undecided_pairs.py`, expected to fail.
