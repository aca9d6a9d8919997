# Fleet changes in simulations

## Problem

Every simulation froze its fleet, so nothing showed what changes do to a sweep. Once scenarios could change it, 12 loops with
1% replaced an hour took 167 hours (scripted detector, with faults). On a real cluster with 100 loops, 716 of 926 experiments
were void after 9 plant hours, most of them cancelled by changes.

## Design

- **One operator for virtual and real time.** `FleetEditor` talks to the service and `ChangeOperator` follows the schedule. Each
  kind of run supplies only the calls to the service and to the tuners. The fault schedules use the same editor.
- **Tuners follow the clock, not the service.** A new tuner waits at most 30 s for its registration, and each loop has its own task.
  A single queue would let a coordinator's fault of 200 s make unrelated tuners late.
- **A tuner under a fault ends after it.** Otherwise a crashed sender could never prove neutral. If a quarantine still remains,
  the operator releases it, and the score counts that, so that it cannot hide a service that loses releases.
- **Live tuners start inside running processes.** At speed 60 a tuner has 2 real seconds to start, which is less than an import. The plant keeps
  a log of starts and ends, and a process that restarts replays it.
- **A live record's time starts with the sweep.** Starting 100 processes takes about an hour of plant time.
- **Changes go on until the last hold ends.** If they stopped with the sweep, a retest would extend the record past changes that were never made.

## Options for sending a change

| option | result |
| --- | --- |
| The whole fleet, with the expected version | Built first. Each request repairs any change that the service has lost, so the operator had to search the returned difference for unrelated loops. Its cost grows with the fleet. |
| `PATCH /v1/fleet` | Chosen. A repeated request is harmless, and the expected versions fence off a late one. A lost change shows in the next difference of that loop, or in a comparison of the whole fleet at the end. |

## Fault schedules

The checks used one topology. They now read a timeline of the fleets that the store had in force, and a push holds the locks of every fleet
during it. The other option was to leave changed loops out of the checks, which would skip the pushes that matter.
A move changes only the configuration, so it takes a loop only from a resource without its couplings. A plant whose couplings move is not covered.

| coordinator | seeds | detector | failed |
| --- | --- | --- | --- |
| Cancels the affected rounds (40bda779) | 0 to 111 | scripted | 0 |
| Changes loop by loop (939c5c04) | 1000 to 1149 | scripted | 1, without a link to a change (below) |
| The same, with `PATCH` in the service (112bd4b1) | 2000 to 2079 | real | 0 |
| The same, and the operator uses it (1b65ab94) | 3000 to 3119 | real | 0 |
| With batches of new loops (4ba3b88f) | 4000 to 4299 | scripted | 2 (below) |

In the last run, 17 planted couplings of at least `min_effect` were cleared. Sixteen had a sender whose range or amplitude had been halved, and the
other had 2.2 noise units. So `--changes` does not check the miss rate.

Seed 1068 reported a short rest. A fenced actuator had rejected a write, so its agent ramped back without the token, and the plant
recorded those 21 s as tuning between two holds. The agent's steps were within its limits. The check now counts such a ramp as part of its push, if it follows a rejected write and only approaches neutral.
Seed 4015 found a defect: just after a removal, an export showed an outdated clearance of the removed sender as current (fixed in e9d55601).
In seed 4138 an emergency stop stayed in force. The simulated operator was at fault. Its release had committed without an answer, and it then repeated both the creation and the release.
A node that could not read the store acknowledged that creation, and an acknowledged request that follows a release rightly stays in force. The next attempt got
the conflict of a cleared id, which the operator took for success. It now creates the stop until the store has it, and then repeats only the release.

The check of a scoped stop skipped every loop that moved during the stop. It now applies to each interval in which the loop is on a stopped resource.

## On a real cluster

Four runs on three nodes with 8 to 12 loops (a0024c50 and ef2f066b) made 51 changes in pulses, trains, quarantines and failovers, at least 11 of them in trains.
No push overlapped, and no verdict was wrong or contaminated. The runs produced only 147 verdicts, 5 of them coupled, so a rare defect would not have shown.
One change was reported as lost, because the operator compared the text of a difference, in which 2 and 2.0 differ. It now compares values.

Of 28 malformed or unusual requests, 24 were refused and changed nothing. Three removals of unknown ids were answered with 200, and a cycle of `replaces` was accepted.
A stale file that also had an edit of its own silently reverted a newer change of that loop (fixed in 549a3c73). A late repeat of an addition adds a removed loop again.

## Bursts and short lives

With the scripted detector and 60 loops at 1b65ab94, a sweep under bursts of 20 replacements took 14.9 hours, and all 80 changes were in force within 2 s (seed 21).
With faults and four loops an hour that live for five minutes, it took 29.8 hours, and 258 changes took at most 81 s (seed 22). Neither had a violation.

## What failed

No demo with a partition fault could form its cluster: the members' proxy passed an option that uvloop rejects. The tests ran that
proxy only on the standard event loop. The demo's test with fleet changes now has partitions.
