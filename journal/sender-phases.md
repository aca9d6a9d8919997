# The sender's neutral phases

Superseded by [one model for screening](screening-model.md).

## Problem

A lease is released at its last edge, because the next sender needs the locks one trial later. So `completed` said
nothing about the closing neutral phase. The agent made up for that by staying at neutral for one more trial, also
after a stop or a restart.

Fault schedule 9273 showed the gap: a step of the sender's monotonic clock cut that trial to 4 s, and a verdict cited
the experiment. Scripted faults found a second case that needs no clock error. One fleet-wide trial is too short for a
receiver with 60 s trials, so an abort or a crash of the sender was enough.

## Options

| design | result |
| --- | --- |
| Release after the closing phase | Not built. The next sender asks for the locks 0.3 trials after the last edge, so it would be denied and ask again. |
| A more careful wait in the agent | Not built. A process cannot tell a clock step from a suspension, and its cap takes precedence. |
| Receivers wait for the sender's observation | Lost 47 of 1,966 completed experiments, to faults later in the sender's hold. An analysis waited 230 s on average. |
| **The sender also reports its hold one trial after the last edge** | Lost 2 of 2,028. An analysis waited 42 s on average. Chosen. |

The counts are from three 100-loop fleets with `--faults`. The waits include those for active leases.

The report is stored in the lease's record, which receivers read anyway. A worker merges these writes every 0.5 s, and
grants and releases are unchanged. The agent's wait was removed, so a stop again ends a hold within the loop's own trial.

Both reports count only after a clock measurement. The last measurement of a hold used to precede its end by two
trials, which hid a step that ended the hold early. It now follows the end.

| mean held loop-hours of six 100-loop fleets | before | observation only | chosen |
| --- | --- | --- | --- |
| No faults | 435 | 436 | 434 |
| `--faults` | 592 | 644 | 645 |
| `--faults`, without the second fleet | 590 | 604 | 610 |
| One 400-loop fleet with `--faults` | 1,997 | 2,028 | 1,812 |

The rows with faults do not separate the designs. They predate the short experiments under frequent faults, so a sweep
took 22 to 249 hours, depending on how often faults hit its last confirmation.
