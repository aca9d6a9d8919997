# Seeded fault schedules

## Problem

The promises must hold under combinations of faults that nobody would script. Faults at random times
mostly hit idle loops, and the service's own records cannot show that the service is wrong.

## Design

Each fault starts at a step of the protocol, and faults come in overlapping bursts. The checks read the
plant's writes and readings. Fleets of 4 to 9 loops keep a schedule near two CPU-seconds.

Batches of new seeds, each on the code of its time:

| schedules | failed |
| --- | --- |
| 240 | 59 |
| 700 | 21 |
| 800 | 6 |
| 3,700 | 15 |
| 2,000 | 5 |
| about 9,000 (seeds from 0 again, stopped early) | 9 |
| 10,000 (the same seeds) | 2 |
| 3,000 (from 20,000), f27f519 | 2 |
| 10,000 (from 0, with new plant noise), 00007e1 | 4 |
| 700 (from 50,000), with several guardrails per loop and more trial periods | 0 |
| 10,000 (from 0), c6e92fb | 0 |
| over 5,700 (from 30,000, stopped early), ee335d5 | 1 |
| over 5,100 (from 0, stopped early), bd9bff6 | 3 |
| 10,000 (from 0), d173bf3 | 2, of which 1 in the check |
| 4,000 (from 100,000), 83c09ee and aef8017 | 0 |
| 3,000 (from 104,000), 81ccc56 | 2 |
| 3,000 (from 107,000), 7401817 | 0 |
| 2,500 with more clock and actuator faults and more equipment limits, 7e0d191 | 2 |
| 3,000 (from 110,000), 5e5bc09 | 2 |
| 3,500 (from 113,000), 5878648 | 2 |
| 2,500 more of that harder mix, 5878648 | 0 |
| 10,000 (from 0), at 455af4a and again at 50ba36a | 0 |

Seeds 94 and 5123 ran out of experiments on a channel whose lag is only bounded, so that limit is now 120 instead
of 60. Seeds 9840 and 35736 left pairs undecided as `unknown_lag`. [lag-bound.md](lag-bound.md) has the cause.

## Defects that they found

| promise | defect |
| --- | --- |
| P1 | A watchdog ramped beside a slow agent, and its last step landed after the release. Seen once in about 20,000 schedules. |
| P5 | A clock step shortened a pulse that was then recorded as completed. |
| P5 | A stop just after the last edge removed the closing neutral phase. |
| P5 | A receiver's own stuck push ended 2 s before a neighbor's. A 15 s pulse was cited for a 30 s receiver. |
| P5 | A clock step cut the [sender's closing neutral phase](sender-phases.md) short. |
| P7 | A watchdog overwrote a recovered tuner. A restart waited out a dwell time beyond the cap. |
| Limits | A backward clock step reversed a ramp beyond the parameter's extremes. A restore ignored `max_concurrent_pushes`. |
| Guardrails | Readings paused for two trials at the start of a hold, and were not reported after a clock step. |
| Guardrails, stops | A cancelled or expired push that waited for its dwell time ignored both. |
| Stops | A stalled watch delayed a stop by 130 s; workers now also poll. A reordered message overrode a newer stop state. Refused rounds used up the retry limit in minutes. |
| P2 | A node whose clock had stepped forward granted 133 s instead of 90. The agent now also bounds the lease on its own clock. |
| P5 | A reading taken 50 ms before the write, within the clock error, was a push's only reading. |
| P7 | A watchdog moved a partly restored loop back to neutral. A delayed ramp step split a hold in two. |
| Limits, stops | A backward clock step stalled a ramp during a stop. A ramp resumed with a double step beside the watchdog's. |
| Stops | A loop confirmed a partial stop, moved to a node that lacked it, and pushed again. Agents now carry their stops. Listing no loop as confirmed would have passed the check, but left the push. |
| Completion | A node missed the deletion of its presence record, because the write and the deletion were compacted together. Its loops stayed offline. Seen once in 3,000 schedules. |
| Verdicts | An uncoupled verdict had a NaN threshold. Several retry loops never converged. |

Some failures were errors in the checks: they counted a delayed write or one ramp step as a hold,
ignored the error injected into a clock, or applied the dwell time to urgent returns. A review of those
corrections found two that had become too weak, and both were replaced. Later, in seed 2565, a delayed ramp step
counted as a new pulse, so the dwell check did not excuse the emergency stop that had ended the push. The first
correction would also have excused a real pulse; a second review narrowed it.

## The end of a sweep under constant faults

A scenario's faults wait for an eligible target, so the last sender of a sweep receives all of them.
Two of three 400-loop fleets were decided by hour 35 except for one weak pair each, and took 291 and
384 hours. That pair had one train of 600 to 900 s per round.

| option | sweep hours of four 12-loop fleets with `--faults` |
| --- | --- |
| Retry at once | 47, 480, 209, 54 |
| Repeat the round within its holds; split long trains into two pulses | 276, 18, 23, 22 |
| Repeat; split long trains into screening pulses (chosen) | 28, 24, 33, 19 |

With `--harsh --faults`, a confirmation needs a train of about an hour, and three faults an hour hit its
sender. No option solved that:

| option | sweep hours of 12-loop fleets | of 400-loop fleets |
| --- | --- | --- |
| The chosen one | 43, 61, 159, 251, 547 | 749 |
| Also split into trains of six cells that carry their level | 44, 117, 156, 207, 423, 1,260 | 281, 1,103 |
| Also shorten the holds to 2,100 s | 120, 216, 345, 426, 508; one run stopped | |

The fleets of the last column differ between rows. Neither variant was clearly better, so neither was
kept. What solved it is in [sweep-tail.md](sweep-tail.md).
