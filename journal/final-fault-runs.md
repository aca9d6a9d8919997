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

Among 285,757 reads, 10,342 acknowledged writes and 9,556 leases, nothing broke P1 to P7. The two runs that awaited their sweep decided
all 17,240 pairs, with 3 misses among 367 couplings and no false detection. The longest outages were 1.3 s for reads and 2.0 s for grants.

Seed 811 failed two timing checks: agents twice needed 5.5 s to reconnect, and 5 loops took up to three trials to resume after a stop. The causes are
not proven. Under `replace`, a healthy node's agents lost their sessions 5 s after the fault. Under `partition-inbound`,
2.4 s of heartbeat plus the 3 s before a second connection attempt would explain the 5.5 s.

All three runs and the upgrade check first failed "P3 acknowledged verdicts". The check was wrong: a version that
completes a coupling's effects keeps `decided_at`, and was attributed to the confirming observation. It now attributes
only the first such version, and the recorded histories pass. The later version's order and durability are still checked.

## Review of the changed checks

Each change since e847266 was checked separately, by planting the fault that it must catch.

| change | planted fault | result |
| --- | --- | --- |
| 5c44137 | The agent ignores a deviation within the read-back tolerance. | Caught in 2 of the 6 stored schedules. It is an exact revert. |
| c3d6607 | A false coupling, and a last sweep id of 20 | Caught. For one sweep, the bound is that of f012e28. |
| aaf6ba9 | A cleared pair is missing after the next observation, or precedes its evidence. | Caught. |
| 7929ca7 | A second version with the same `revised_at` is saved after the acknowledgment. | Missed; f804ca4 catches it. A `revised_at` that is wrongly late still postpones the check of that version. |
| f38c020 | A ramp goes from one target straight to another. | Missed; 8aa66d6 catches it. |
| 916f957 | The agent overwrites another writer within a phase, and keeps the evidence. | Missed; 8d95b95 catches it, and no longer takes its limit from the agent. |
| f296974 | An extra pulse to 97% of the target, beside another writer | Missed; 6c6c5e0 catches it. |
| eb01ef5 | A restore is refused although the clock is right. | Caught. |
| b303310 | Any proof is accepted; open leases are forgotten; a restore quarantines nothing. | Each fails the tests whose set-up changed. |
| ea9d8c4 | Its own: no token check | The half with the guard covers three times the plans. |

The status check rejected the documented HTTP 429. Since 9c555a7 it accepts one for a map read that has waited 0.4 s, and for nothing else.

## Runs before the last fixes

| commit | schedules | failures |
| --- | --- | --- |
| 3968735 | 2,000 from seed 800000 | None. |
| 6c6c5e0 | 4,000 from seed 802000 | 804259: `max_pushes_per_day`, after a lost state directory and a step of 5.3 h on all wall clocks; fixed in c53735f. 804061: one pair was undecided after 108 rounds, with no bound on a guardrail's channel. It passes at 5201772, but its cause was not traced. |
| 5201772 | 2,000 from seed 806000 | None. |

The upgrades from e847266 (seed 830) and f012e28 (seed 831) to 0c191ea passed. The sweep that spanned the second one took over 109 held
loop-hours, against 45 for the old release's sweep before it.

On separate machines, the fleet had seed 820 and `--equipment-limit-fraction 0.1`:

| commit | faults | result |
| --- | --- | --- |
| 0c191ea | All, and a power loss | Void: a mistake in the start script left the nodes down after the power loss. |
| 222d884 | All, and a power loss | P1 to P7 and failover passed. All 8,498 pairs were decided, with recall 0.981 and no false detection. It failed "HTTP statuses", by the error of the check above, and "emergency stops": 33 of 400 loops resumed late. |
| b30fae9, with markers saved by `_thread.start_new_thread` | Four stops | 59 of 1,600 receipts were late. |

The late loops were all pushing. They took 0.3 to 0.5 real seconds, or up to 1.3 s with a ramp. `Thread.start` blocks an agent's event loop
for 1.1 to 1.9 ms per marker, and 100 agents share a process, so that looked like the cause. Avoiding it did not help, and the change was dropped.

In the run at 222d884, `evidence_not_found` stayed at 0 through an emptied disk. It rose by 60 when a second node was partitioned
16 s after that node's restart, within one repair interval, and again after the restore.

At `--speed 20` (commit 1a99c9b), a stop of 399 held loops made none late. The slowest without a ramp took 10 plant seconds, again 0.5 real
seconds. So the delay is real time in a process of 100 agents, and not a wait in the agent's logic. That run then aborted, because the driver killed
a node 4 s after a stop without a quorum, whose response takes 4.1 s. Every agent had that stop within 0.25 s. Both machines now kill it after 8 s.

## Schedules from seed 900000

4 of 10,000 failed; [all are addressed](remaining-promise-holes.md#the-four-failures-from-seed-900000). Seeds 900000 to 905999 ran at d7f2197, and the later ones at 84f5a49.
Recall was 0.980, with 0 false detections in 270,958 uncoupled pairs.

The three failures at d7f2197 repeat at 84f5a49. The findings come from the plant's log, and were not traced in the agent's code.

| seed | failure | finding |
| --- | --- | --- |
| 902390 | P7 hold cap | A delayed write of neutral landed while the agent was paused and had a duplicate process. The agent resumed 563 s later and pushed without a rest, so the loop was held for 1,823 s. It resembles 309407. |
| 902992 | Short rest | The agent restarted after a crash, and its actuator rejected writes for 110 s. Neutral was applied 7 s after the tuner had resumed, and was in force for 1.3 s. It resembles 208487. |
| 904117 | `max_pushes_per_day` | The agent was paused in a pulse and got a duplicate process. The plant logged two more pushes under that token, one of them during the pause. A later push came 47 minutes too early for the limit. |
| 909279 | `hold_over_cap_with_watchdog` | Not traced. |

## Upgrades to d7f2197

Both passed every check, with `--loops 16` and `--speed 120`, on an overloaded machine. The stored map and the old backup opened whole, and each sweep decided all 240 pairs.

| from | seed | map reads | acknowledged writes | leases | longest outage of reads | of agent sessions |
| --- | --- | --- | --- | --- | --- | --- |
| f012e28 | 833 | 64,720 | 2,595 | 351 | 0.30 s | 0.51 s |
| e847266 | 832 | 72,394 | 2,880 | 450 | 0.14 s | 0.43 s |

## Separate machines, at commit d7f2197: no result

The run with seed 820 and `--speed 100 --workers 3` was repeated on three nodes of 4 cores and a load machine of 8, with etcd 3.4.23.
A power loss of all nodes and all 23 scheduled faults were injected. The machines were released before the history was copied, so
**no check's result is known**, and the changes for "emergency stops" (1486412, 09d2d10) are not verified on separate machines.

At the last status, 14 minutes after the last fault, all 400 loops were online, with no stop or quarantine. The first sweep was still running
after 42.4 plant hours and 2,832 held loop-hours, with 424 of 8,498 pairs open. It counted 13,088 experiments, with 2,777 voids for `late_push`
and 1,942 for `late_grant`. It listed 66 blocking loops, some with `late_push` in 6 consecutive rounds, so these voids continued without faults.

Their cause is unknown. A trial lasts 0.15 real seconds at this speed, so the nodes may have had too few cores. But 1486412 also saves the markers
of a process's 100 agents in series, which may delay pushes on a slow disk. Comparing `late_push` before and after that commit on such machines would tell.

## Review of the checks and tests changed since e1d12f9

A separate review planted the fault that each of these changes must catch.

| change | planted fault | result |
| --- | --- | --- |
| 5e9e7e8, a ramp back from another writer's values | An extra pulse of 60 s to just inside those values | Missed, and the older check caught it. Both missed one just inside the agent's own last step. A ramp back must now end within the ramp time and one trial, unless the agent could not write. |
| bdb7a82, such values outlast their writer's fault | An excursion after that fault, and after the agent's own neutral | Missed, and the older check caught it. 7bb26e8 catches it. |
| f6fe7ee, three new tests | Its fix is reverted. | All three fail. |
| b16b294, the order of marker saves | All saves are urgent; none is. | The rewritten test fails for both. |
| 2f574d4, which replaces `test_frequent_faults_narrow_pulses_but_leave_half_of_their_information` | No block is divided; pulses get half their width. | Four new tests fail, and one. The old test's floor of 71% on the width is gone by design. |

The other edits to existing tests, among them `test_slow_part_of_a_response_is_sized_with_longer_pushes`, were only read. They keep their inputs and bounds.

Schedule 904117 is indeed an error of the check: a resumed agent took one step from its tuner's values toward neutral, and was then killed. It passes the stricter check at 5e9e7e8.
The time limit rejected none of 45 interrupted ramps in 250 schedules with two loops and dense faults of tuners.

With `PYTHONPATH` set to a checkout, the upgrade check's old environment imported the new release, and so upgraded it to itself. c4c6f4a refuses that.
Whether an earlier run was affected is unknown.

No check covers that an idle lock repeats experiments or that a train is divided; the promises do not depend on it. Each part of a divided train has its own
lease, so the checks of P5 and P6 apply to it unchanged.

## Schedules from seed 930000

| commit | seeds | failures | recall | false detections |
| --- | --- | --- | --- | --- |
| b66ed9b | 930000 to 936999 | 930814: `max_pushes_per_day`. 936936: an undecided pair. | 0.982 of 35,385 | 2 of 188,951 |
| a910318 | 940000 to 941499 | None. | 0.981 of 7,296 | 0 of 40,829 |

10,000 were planned at b66ed9b, but the machine was overloaded and the run was ended early, at the end of a batch.

In 930814, a second writer overwrote the first step of a rise while the agent paused for 26 s. The agent read those values back, continued the rise from them,
and lost its state. The plant saw two pushes and the planner counted one, so a day had 49 against a limit of 48. f102559 voids such a push.
The schedule still failed, because the check left a first step of zero duration out of its token's pulses. Since 390dffc it passes, and it still fails without f102559.

936936 repeats at a910318. After a restore and 35 rounds, the sweep gave up qos-4 -> batch-8, whose true effect is 1.7 noise units.
Its receiver has three other couplings, of 1.6 to 9.5 units. It [passes since d670ea8](sweep-completion.md).

## One machine, at commit b66ed9b

The run with seed 840 had 45 faults, 116,746 reads and 3,621 leases, and broke none of P1 to P7. Its 8 cores were reserved, and the other 24 were overloaded.
Of the 216 couplings above `min_effect`, 21 were still open at the end, and 3 of 2.2 to 2.6 noise units were cleared.

**Failover failed under `partition-inbound`, on each of the three nodes**, with 6.6 to 6.8 s until the last agent had a new session. On node 1, 106 of 231 agents took
over 5 s. They closed the old connection after 0.9 to 6.7 s, and had a new one about 0.1 s later, so the delay is in the detection.
Since 19887d4 an idle agent waits 4.4 s after the last frame, which matches the 4.55 s after a pause. The difference of 2.3 s suggests that the node
sends for that long after it stops receiving; the frames were not examined. f5ed358 [fixes it](failover.md#a-node-that-sends-but-does-not-receive).

| voids | `late_push` | `late_grant` |
| --- | --- | --- |
| Of the sweep's 4,485 experiments | 12 (0.3%) | 378 (8.4%) |
| Of 3,267 lease requests during a fault or its recovery, as the agents reported them | 10 (0.3%) | 374 (11.4%) |
| Of the other 780 | 4 (0.5%) | 12 (1.5%) |
| Of the 1,499 experiments of seed 841, at a910318 | 0 | 1 |

At d7f2197 on separate machines, these shares were 21% and 15%. The machines differ, so this does not isolate the gain of b16b294.

The five stops of seed 840 passed, but found only 17 to 41 loops held. Seed 841 was added for that reason. Its four stops found 398 to 400 held, and the slowest loops
took 24% to 75% of their limit.

## Upgrades to b66ed9b and a910318

Each had `--loops 16` and `--speed 120`, on four overloaded cores.

| from | to | seed | result | map reads | acknowledged writes | leases | longest outage of reads | of agent sessions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f012e28 | b66ed9b | 842 | Passed | 80,458 | 3,516 | 395 | 0.17 s | 0.56 s |
| e847266 | b66ed9b | 843 | Aborted | | | | | |
| e847266 | a910318 | 843 | Passed | 68,074 | 2,743 | 398 | 0.13 s | 0.43 s |

In the aborted run, the upgraded node refused an operator's read with HTTP 503 after 4 s, while it answered 71 later reads. Each operator's read went to the front
of the admission queue, so the oldest one starved while the limit was binding. a910318 admits them in order, and the run was repeated with the same seed and load.

## Real processes, at commit c69db13

The results are [below](#figures-at-b2c61ec-and-c69db13). Every check passed in both campaigns.

The run at d7f2197 had asked too much of its machines, and lost its history. This time the fleet had 120 loops at speed 50, the run ended with its last fault, and
the driver saves the history after an error. A rehearsal in network namespaces (795b47a, seed 850, speed 40) passed, but showed two gaps: no coupling was confirmed in its 7.6 plant hours,
and two partitions hit a node that had no agents. So the fleet got fewer neighbours per loop, and the schedule was the first from seed 861 in which no node fails twice in a row.
That kind of fleet also passed all 42 faults on one machine (01ad25d, seed 851).

| voids | `late_push` | `late_grant` |
| --- | --- | --- |
| Separate machines, of the sweep's 2,447 experiments | 3 (0.1%) | 230 (9.4%) |
| The same, of 1,372 lease requests outside faults | 1 | 4 |
| One machine, of the sweep's 4,410 experiments | 7 (0.2%) | 378 (8.6%) |
| The same, of 889 lease requests outside faults | 5 | 1 |

The power loss followed 590 acknowledged writes and 247 verdicts, and lost none. The first read succeeded 14 s after the restart, and all agents were back after 20 s.
It was not entered as an injection, so no check made an exception for it.

The run on separate machines left three things untested there. The paused node had no agents, no lease was granted while one disk was full, and the stops found only 0 and 56 loops held.
On one machine they found 12 and 23, so a run with only stops was added.

Both upgrades passed every check, with `--loops 16` and `--speed 120`. The stored map and the old backup opened whole, and each sweep decided all 240 pairs without a miss or a false detection.

| from | seed | map reads | acknowledged writes | leases | longest outage of reads | of agent sessions |
| --- | --- | --- | --- | --- | --- | --- |
| f012e28 | 862 | 117,542 | 4,791 | 393 | 0.28 s | 0.50 s |
| e847266 | 863 | 71,839 | 3,133 | 463 | 0.31 s | 0.45 s |

## Review of withdrawn clearances

`IdealSweep.run_rounds` and `convert_verdicts` omit a withdrawn clearance. Checks of recall and completion thereby count its pair as missed or undecided, and P5 is still checked on each
earlier version that was read. But a test that a pair is never cleared now accepts a clearance that the same sweep withdraws. At c69db13, the 188 tests in eight files of
error rates, contract cases and reopened pairs also pass without that omission in `run_rounds`, so none of them relies on it.

The history checker counts a withdrawn clearance as an incomplete sweep, and does not attribute the withdrawal to the observation that cleared the pair (df6a3b0).

## Schedules from seed 960000

One of 1,500 failed at fb39bb8. In 960221, a hung restore landed 2 s into the next hold and split it. An agent now refuses a hold while such a write may take effect (c69db13).

At c69db13, two of 10,000 seeds from 970000 failed, and none of the first 1,077 from 980000. [Both are fixed](remaining-promise-holes.md#outdated-read-backs).

- 973051: a second writer changed the sender during its ramp back, and again 1 s after it had reached neutral. A stop ended the hold 9 s later. The experiment still counted, although its last phase was not neutral.
- 976083: a duplicate process's tuner wrote during a hold. The first process then ramped from its last known position, so its first step exceeded the slew limit.

## Review of the changes from 67e9a15 to b2c61ec

A separate review planted 27 faults, and the changed tests caught each one.

| change | planted faults | other findings |
| --- | --- | --- |
| a0e5c31 and 6512bdc, expiring read-backs | 8 | A pause during a read hid another writer for 0.76 trials, and varying latency voided 3 of 20 experiments. 6512bdc fixes both. |
| 2a34659, the undo log | 7 | A scan ends too soon for a history to read a compacted revision. Since 20a2e9c the recorder repeats old pages, and a test compacts a real etcd between all pages. That test fails if the log returns a later value. |
| 2b4d521, frequent pongs | 3 | |
| 2125ad3, the admission of reads | 5 | The test of even spacing now exempts a burst, by design. It fails for a burst of 1.5 times the limit. |
| bf19343, 304be5e and 037785f, the detector | 4 | An error code is learned from runs outside the drawn pulses, and dropped from the same hold. So in that hold, a train's readings depend on its draw. The off state did so before. This is not fixed. |

The detector's tests of error rates and contract cases now use `StrictSweep`, which fails on any withdrawn clearance. The 245 tests in the affected files passed at 2a34659.
`convert_verdicts` still omits a withdrawn clearance, so a simulation counts its pair as undecided.

## Real processes, at commit b2c61ec

The campaign (seed 870) and both upgrades ran beside a sweep of 20,000 loops, on 32 cores with 92 runnable threads on average. That was too much for speed 100.
Of 13,399 experiments, 6,314 were void for `late_grant`, 914 for `late_push` and 409 for `actuator_error`, and 40,857 reads got HTTP 429.

**The campaign passed P1 to P7, and failed the checks of failover, guardrails and emergency stops.** The figures are [below](#figures-at-b2c61ec-and-c69db13).
No failure was traced, and the run was not repeated. The agent's timeout (2b4d521) and its read-backs (a0e5c31) have changed since c69db13, so the same seed should be run on idle cores.

Of the repeated pages, 216 were answered, all unchanged and up to 302 s after their first read. 379 got HTTP 410, and 503 another error or no response.
The history does not show which of them came from the undo log.

The check of statuses took quadratic time in the refusals. The result is from an equivalent, indexed version, on the same history.

Both upgrades first aborted, after their first node: the driver's own comparison got a documented HTTP 429, after 0.44 and 0.50 s. It now repeats such a read, and
records the refusal for the check of statuses (d232a66). With the same seeds and load, both then passed every check and decided all 240 pairs.

| from | seed | map reads | acknowledged writes | leases | longest outage of reads | of agent sessions |
| --- | --- | --- | --- | --- | --- | --- |
| f012e28 | 872 | 68,286 | 3,247 | 366 | 0.30 s | 0.88 s |
| e847266 | 873 | 74,499 | 3,480 | 445 | 0.14 s | 0.42 s |

No upgrade from 67e9a15 was run.

## Figures at b2c61ec and c69db13

| Failed at b2c61ec | Violations | Worst, in real time | Limit |
| --- | --- | --- | --- |
| Failover | Agent sessions in 11 of 30 faults, and writes in one of them | 9.4 s and 5.5 s | 5 s |
| Guardrails | 6 | 0.76 s until neutral | A trial of 0.15 s, plus any ramp |
| Emergency stops | 1 of 800 receipts | 0.32 s | Two trials, plus any ramps |

That run shared its cores with a sweep of 20,000 loops, and voided 84% of its experiments. So it confirmed few couplings, and is weak evidence for P6.
Overload is the likely cause of the failures, but no run on idle cores has excluded a regression.

| | One machine, b2c61ec | One machine, c69db13 | Separate machines, c69db13 |
| --- | --- | --- | --- |
| AMD EPYC cores | 32, with 92 runnable threads on average | 6 | Virtual machines: 2 per node, and 3 for the load |
| Loops, and `--speed` | 400, 100 | 400, 100 | 120, 50 |
| Faults | 42 | 42 | 22, and a power loss of all nodes during 14 pushes |
| Map reads | 100,953 | 108,653 | 69,445 |
| Acknowledged writes | 7,811 | 4,179 | 4,495 |
| Leases | 6,283 | 3,534 | 1,786 |
| Pairs with a verdict | 4,871 of 8,460 | 8,753 of 8,796 | 806 of 1,004 |
| Couplings above `min_effect`: found, cleared, still open | 7, 1, 210 | 180, 2, 25 | 22, 0, 20 |
| False detections | 0 | 0 | 0 |

All runs ended with their last fault, so they do not show that a sweep completes; the [upgrades](../docs/verification.md#upgrades) and the
[fault schedules](../docs/simulation.md#fault-schedules) do. The three cleared couplings had been pushed at half amplitude, which their verdicts state.

| Longest outage in both runs at c69db13, after one node's | Reads | Lease grants | Agent sessions |
| --- | --- | --- | --- |
| Crash | 1.9 s | 2.0 s | 1.1 s |
| Pause | 0.8 s | 2.3 s | 4.6 s |
| Partition | 1.4 s | 2.2 s | 4.7 s |
| Inbound partition | 1.5 s | 2.1 s | 4.2 s |
| Full disk | 1.5 s | 0.1 s | 0.8 s |
| Lost or rolled-back disk | 1.4 s | 1.6 s | 1.3 s |

At b2c61ec, reads were out for at most 4.1 s, and grants for 2.1 s. An outage of grants counts only while leases are requested. The virtual machines' network is tunnelled, and their speed varies between runs.

A further run on one machine at c69db13 sent four emergency stops while 368 to 385 loops were held. No loop resumed late: the slowest took 69% of its limit.

## Runs for 0.4.0

| run | commit | result |
| --- | --- | --- |
| 150 schedules from seed 3200000, and 587 from 3300000 | 338d499 | 3300401 failed: [a fence reverted a ramp](bugs/agent/fence_reverts_ramp_beyond_neutral.md). The second batch was stopped, with 8 unfinished. |
| 172 from 3500000, `--readback`; 200 from 3400000, `--safety` | 338d499 | None failed. Two seeds [gave no schedule](bugs/simulation/safety_schedule_without_unfenced_loop.md). |
| 400 from 3600000, `--safety` | 397f88e2 | None failed. |
| [N1](bugs/sweeps/N1.md)'s scenario, seeds 9201 to 9260 | 397f88e2 | 59 decided every pair. Seed 9236 left one pair at its deadline, under 758 faults; it was not traced. |
| Campaign of 400 loops with all 42 faults, seed 8831, 9 cores | ef3978a0 | [Passed](../docs/promises.md#measured-on-real-processes), and its sweep completed. |
| Separate machines in namespaces, 120 loops, seed 8841, 7 cores | ef3978a0 | Failed: see below. |
| 400 loops of `generate_scenario.py --seed 9101` | 397f88e2 | 3,988 held loop-hours in 39 hours, against 2,030 in 23 at 7e6012e. |
| 617 schedules from seed 4100000 | 64285497 | 4100438 failed: [a replacement waited for its dwell time](bugs/agent/replacement_waits_a_dwell_time_past_the_cap.md). The batch was stopped, with 7 unfinished. |
| 155 from 4200000, `--readback` | 55326dea | None failed. The batch was stopped, with 4 unfinished. |
| Separate machines again, seed 8841, 8 cores | dc990491 | All 22 faults kept their slots. One hold exceeded its cap, for that same cause; every other check passed. |
| An independent checker of requests, 8 minutes of faults, seed 4401 | dc990491 | No violation among 3,801 requests, 129 leases and 17 verdicts. |
| The 15 contract cases at their smallest size, seed 9851 | dc990491 | No violation, false detection or open pair; 5 of 780 couplings missed. |
| The 400 loops of seed 9101 again | dc990491 | 4,780 held loop-hours in 42 hours. The washouts of coupled pairs are the main addition. |

**Slow schedules.** Seed 3200112 seemed to hang, and took 1,072 core-seconds. Its diagnosis has a sender with 21 targets, and each round repeats the fits of all earlier sustained holds.
Those fits are about half of the time of all schedules. Before these runs, none of 5,250 schedules from seed 1000000 had failed at 8b98225 and the four commits before it, and
one of 280 from seed 3100000 at aaaa884, because [a released stop returned](bugs/safety/released_stop_returns.md).

**Separate machines.** After `stop-without-quorum`, the nodes and agents took 21 s to return. The stop's release then came 2 s after the next fault had killed every node, and failed.
Whether that restart is slower than at 7e6012e was not measured. `check` passed everything but completion, which a partial run does not reach. The stop may have stayed in force,
so the later faults are weak evidence. After one node's fault, reads and writes were out for at most 1.5 s, and agents for 3.2 s; at c69db13 agents took up to 4.7 s.

**Upgrades.** A first attempt on two cores each was overloaded: one run voided 170 of 429 experiments for late grants, and another aborted on a read that timed out. They were repeated on more cores.

## Schedules with partitions

With `--partitions` and the scripted detector, none of 160 schedules failed (seeds 9600 to 9759), and with the real detector none of 12 (9800 to 9811).

## Runs for 0.5.0

The source was that of b5af1899. The schedules ran on separate machines, and the other checks on their own cores of one busy machine.

| check | result |
| --- | --- |
| 2,000 schedules from seed 9600000, in blocks: 850 plain, 680 with `--changes`, 210 with `--partitions`, 130 with `--investigations` and 130 with `--safety`. 660 had data groups. | No invariant was broken. Seeds 9602165 and 9604061 each left one pair without a verdict, and were not traced. |
| The five overload scripts | All passed. |
| Stores and backups that f012e28, e847266, 7e6012e, 3c45936b, 87fea58a and cd92071e wrote | All opened without a difference. |
| 2,100 runs beside reactive relays, with aligned trains and white noise | 61 false detections, where the levels allow 115 |
| The scripts of earlier bugs | Of 131, 124 passed, and four need an earlier release or etcd 3.5. **Three timed out.** A sweep of a few loops now takes more rounds. They are `automatic_retest_ignores_fleet_change`, `unit_change_clears_coupling` and `strong_neighbor_inflates_noise_unit`. Copies with a longer timeout passed, in 423, 213 and 71 s. So the last two may have been slow by chance. |
