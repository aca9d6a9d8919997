# A long push for every probe

## Problem

A response that starts after a minute of load leaves no trace in a screening pulse ([W9](bugs/detection/W9.md)). [An earlier attempt](long-pushes.diff) lengthened every first push.

## Options

[duration-rule.diff](duration-rule.diff) instead adds a rule that runs last: before a pair closes, each full probe needs one pulse of 150 s, and its later looks are as long. It applies to channels with at most six senders.

| | without | with the rule |
| --- | --- | --- |
| 50 noise units after 8 trials of load, 6 loops: cleared of 12 | 12 | 1 |
| A coupling that is inactive in the first round ([W5](bugs/detection/W5.md)): cleared of 48 | 1 | 0 |
| [Timeouts after 16 trials](bugs/detection/delayed_first_timeouts_cleared.md): cleared of 30 | 1 | 1 |
| A small slow part; a backlog ([W4](bugs/detection/W4.md)): beyond two errors, of 16 each | 4; 7 | 3; 9 |
| [A late release of 3 noise units](bugs/detection/small_late_release_cleared.md): cleared of 60 | 9 | 9 |
| Composed plants from seed 12000 that were cleared without it, of 8 | 8 | 6 |
| 15 fleets of 6 loops: loop-hours; only those with white noise | 302; 26 | 301; 33 |
| 100 generated loops, seed 8801, without the limit of six senders: loop-hours | 696 | 887 |

## What failed

| attempt | result |
| --- | --- |
| One look serves as the long push and as the one after a washout | The late release was cleared in 22 of 60. The cause was not traced. |
| Later looks have their usual width | The long push showed two outliers, and 22 short pulses refuted them. |
| The rule for all channels | It costs 27% more held time. |

## Why it is not applied

For small resources it is nearly free, and removes W9. But it changes the rounds of every small fleet, and 9 of about 780 detection tests then failed, while two expected failures passed. Three of the nine count on a clearance by other rules or within some rounds.
One was traced to an older weakness: after two failed trains, the raw readings replace a precise rate of timeouts by a rough size. The other five were not traced, and the remaining tests were not run.

The next step is to trace those five. Large resources need another design, such as long pushes only on kinds of resources that have shown such a response.
