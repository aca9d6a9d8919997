# Fault runs on unseen seeds

The findings of the fault schedules are superseded by [their fixes](remaining-promise-holes.md).

The fault schedules had passed on the seeds that were used to debug them. New seeds showed what that hid.

## Schedules 200000 to 209999, at commit 8b831d6

22 failed. There was no false detection in 270,908 uncoupled pairs, and recall was 0.980.

| seeds | failure | finding |
| --- | --- | --- |
| 201848, 204056, 204958 | Undecided pairs | They pass after e5622d0. |
| 200591, 203382, 204963 | Undecided pairs | Open. |
| 202122 | A diagnosis was saved twice, which raised an error. | Fixed in e5622d0. |
| 204469, 205860, 209319, 209726, 200940 | `max_pushes_per_day` | Open. The first three loops had a duplicate process or lost their state, and the fourth had late writes. The last was not traced. |
| 200703, 201985, 202420, 203905, 204241 | P5 phases | A second writer wrote 93% to 99% of the push, which the read-back accepts as noise or rounding. |
| 209128 | Guardrail reaction | Open. A node's clock stepped back 38 s, and the receiver took no reading in the push's first 46 s. The sender also renewed its lease 26,105 times in 200 s; after 93c8a26, 764 times. |
| 208487, 209175 | Short rest | Open. Neutral was in force for 10 s after a failing actuator recovered. |
| 205764 | A restore refused a wall clock behind the last token. | The schedule does not expect that refusal. |
| 205630 | Dwell time | A guardrail rightly ended the push. The check takes a step of the ramp back for another pulse's target. |

## Schedules 300000 to 309999, at commit 93c8a26

10 failed, and none of them is fixed. There was no false detection in 270,639 uncoupled pairs, and recall was 0.980.

| seeds | failure | finding |
| --- | --- | --- |
| 301078, 302719, 304644 | `max_pushes_per_day` | Each loop had a duplicate process or lost its state. |
| 305119, 305364, 301927 | Short rest | The first two follow rejected writes. The last was not traced. |
| 303478 | P5 phases | A second writer wrote 95% of the push. |
| 303739 | P5 phases | A second writer left neutral 0.14 s before the push, unnoticed. |
| 309407 | P7 hold cap | A delayed write of neutral landed after the agent's recovery, during a trial of 30 minutes. A second writer followed. The loop was held for 2,502 s. |
| 303173 | A restore refused a wall clock behind the last token. | As for 205764. |

## Separate machines, at commit 8b831d6

Every fleet had `--resource-multiplier 3 --readback-fraction 0.5 --guardrail-fraction 0.05`.

| seed | further options of the fleet | faults |
| --- | --- | --- |
| 810 | `--equipment-limit-fraction 0.1` | All, with `--partial` |
| 811 | | pause-tuners, replace-tuners, second-writer, kill, partition, partition-inbound, replace, full-disk, kill-all, restore, stop |
| 812 | `--converged-fraction 0.1 --non-reporting-fraction 0.1` | kill-tuners, duplicate-tuners, pause, partition-peers, partition-outbound, partition-inbound, rollback, replace-minority, kill-all-rollback, full-disk-all, stop-without-quorum |

Seed 811 failed the timing checks in [the promises](../docs/promises.md#measured-on-separate-machines). The causes are
not proven. Under `replace`, a healthy node's agents lost their sessions 5 s after the fault. Under `partition-inbound`,
2.4 s of heartbeat plus the 3 s before a second connection attempt would explain the 5.5 s.

All three runs and the upgrade check first failed "P3 acknowledged verdicts". The check was wrong: a version that
completes a coupling's effects keeps `decided_at`, and was attributed to the confirming observation. It now attributes
only the first such version, and the recorded histories pass. The later version's order and durability are still checked.
