# Checking the promises from outside

## Problem

The simulation's checks share code and assumptions with the product, and its store has one copy of the data. They
cannot show that real etcd, TCP, disks and clocks keep the promises. The scorer sees only the final map, so it
misses a verdict that was read and then lost.

## Design

The checks were written from the promises, the manual and recorded messages, before reading the coordinator, the
agent or the detector.

| Choice | Rejected | Why |
| --- | --- | --- |
| Order reads by each pair's version in real time. | A general linearizability search. | Versions are totally ordered, so sorting suffices: 36,000 reads and 4,500 holds were checked in 7 s. |
| Start requests at a fixed rate. | A fixed number of readers. | All of them would soon wait on the one silent node, which hides the others' availability. |
| Add 6 uniquely named writes a second. | Verdicts as the only writes. | Verdicts come in a burst per round, so most power losses would hit no recent write. |
| Compare reads with the agents' acknowledgments. | Reads against reads only. | That misses an acknowledgment that precedes its save. |
| Drop packets in a router namespace. | TCP proxies. | A proxy acknowledges packets, and would have hidden the TCP backoff below. |
| Hit every node in turn. | Ask which node leads. | It needs no trust in the answer, and covers both kinds of leader. |
| Apply the 5 s limit also to each agent's session. | The fleet's first grant only. | The other nodes keep granting while the failed node's senders get nothing. |

As a test of the checker on real data, a 12-loop cluster was restored twice from one backup in mid-sweep. It reported
436 lost writes and 1,760 reads that went back, as it should. Tokens kept increasing, no pushes overlapped, and the
sweep completed with a clean score. It also reported one lease as never closed, because it does not know the proof
of neutral that follows a restore.

## Findings

No run broke P1 to P7, a token rule or an emergency stop. The failover limit was broken repeatedly.
All runs have 400 loops and 3 nodes; times are the longest outage after one node's failure, in seconds.

| Run | Faults | Reads | Grants | Agent sessions | Over 5 s |
| --- | --- | --- | --- | --- | --- |
| One machine, first version | 27 | 3.4 | 5.0 | 6.3 | 8 |
| One machine at load average 50 on 32 cores, after fix 1 | 9 | 3.2 | 4.8 | 9.5 | 9 |
| Separate machines, d4b7d3d, before fix 1 | 25 | 10.0 | 11.7 | 15.2 | 4 |
| Separate machines, 0fc18eb, after fixes 1 and 2 | 24 | 3.8 | 3.8 | 6.0 | 5 |
| Separate machines, 48b29b5, with the node's half of fix 3 | 24 | 3.0 | 3.4 | 4.5 | 0 |
| Separate machines, 33aff1c, after fixes 1 to 4 | 24 | 5.8 | 8.4 | 8.4 | 1 |
| One machine at load average 55, 33aff1c, without the two double failures below | 28 | 2.6 | 3.7 | 8.0 | 12 |
| Separate machines, 9ab55b1, after fix 5 | 24 | 3.4 | 3.3 | 4.2 | 0 (1 before the checker's last change, below) |
| Separate machines, 086fac8, with a planner process; abandoned in mid-sweep for a detector fix | 16 | 4.95 | 2.7 | 4.94 | 0 |
| Separate machines, 690481d | 24 | 4.89 | 3.2 | 5.02 | 1 (finding 6) |
| Separate machines, 455af4a, after fix 6; ended after the last fault, for a detector fix | 24 | 1.7 | 3.0 | 3.3 | 0 |
| Separate machines, 50ba36a | 24 | 1.9 | 3.3 | 3.4 | 0 |

1. **Reconnections were spread over 2 s.** The spread is now 0.4 s. That this was the whole cause was a wrong guess:
   320 TLS sessions take up to 1.9 s anyway, and 5 s on an overloaded machine.
2. **A healed member stayed cut off.** After an 8 s partition, a partition of another node 12 s later stopped all
   writes for 14 s, in 2 of 9 cases. etcd's peer streams survived the partition and waited in TCP backoff, while the
   node looked ready because its workers used other members. The supervisor now sets TCP timeouts on those sockets.
   `--fault partition-successive` reproduced it on one machine (6.7 s without reads).
3. **Detection took 3.75 to 4.2 s**, which left no time for the handshakes. A node without a quorum now closes its
   sessions after 2.7 s, and an agent leaves a silent node after 3 s.
4. **One wrong wall clock moved the calendar for good.** After a power loss of all nodes, the one that was a day ahead
   set the service time, which blackouts then read as Unix time. A new timeline now starts from the median clock, and
   calendars follow the leader's current wall clock. No check covers this; it showed in the progress display.
5. **A resumed member received gigabytes of duplicates.** Finding 2's symptom came back, now 12 s after a pause, so
   TCP backoff was not its only cause, and the clean run before it was partly luck. On plain etcd under 8 s leader
   pauses and constant reads, the member received 0.9 to 1.6 GB for a 1 MB backlog in 3 of 17 cases. This fits a
   leader that answers each queued heartbeat response with another copy of the entries. The failed run itself had no
   traffic capture. The supervisor now resets the streams of a member that lags behind a quorum, which makes the
   leader drop its queue. At 800 Mbit/s, over 38 pauses each, the longest catch-up fell from 6.1 s (2 bursts) to 3.3 s
   (7 bursts). The reset bounds a burst; it does not prevent one.
6. **A starting node accepts agents that it cannot serve.** The schedule cuts a node's power 12 s after the
   previous one restarts. That was enough at 9ab55b1 with 2 workers. At 690481d with 3 workers and a planner, on other
   machines, the member voted after 4 s, the workers started after 7 to 9 s and listened after 11.5 to 15 s. The next
   power loss took the leader, and the starting node answered 503 for 4.8 s more, probably until a new leader gave it the
   service time. The third node served reads again after about 1 s. Agents that chose it had a session within 2.5 s; those
   that chose the starting node waited there for 2.7 to 3.4 s. The check and the schedule were left unchanged. The fix is in
   [failover.md](failover.md).

At 690481d service time also jumped by 200 hours when all coordinators restarted: above speed 1, the outage is the
difference of two wall clocks times the speed, and the last leader's was 2 hours behind. No check depends on it.
Both later runs had the same jump, after a power loss of all nodes.

The last two runs repeat the schedule of 690481d, rebuilt from its records. Those did not show the direction of the one-way
partitions, so two drop a node's outbound packets and one its inbound packets. The read rate was inferred from the request times.
The second half of the schedule starts when the replaced node is ready, which was about 30 s earlier.

Filling all disks within 0.1 s races with the check for free space. At 690481d writes were refused with status 507. In both later
runs etcd members exited, and at 455af4a the answer was 503 until about 3.5 s after space was freed. No write was lost.

No loop's round was cancelled in the last four runs. That check was exercised on one machine: a complete 12-loop sweep with 18
crashes and pauses of tuners had 23 cancellation receipts and no violation. An attempt before it was lost, because a paused
tuner process was killed by SIGHUP when the shell that had started the campaign exited.

## The level that a confirmation carries

The drawn schedule and its alternatives are exchangeable, and their detections plus next levels sum to at most the level
times their count. So an attempt detects with at most its initial level, however many trains it has, if voids do not
select trains. Measured on uncoupled channels, as detections over the sum of the initial levels:

| Experiment | Ratio |
| --- | --- |
| `evaluate_edges` at level 0.04, 5 kinds of noise, 4 and 12 cells, 4,000 attempts each (standard error 0.08) | 0.58 to 1.04 |
| The same with 47% to 87% of the trains voided, long leases more often | 0.61 to 1.22 |
| The two highest of those, with 30,000 attempts (standard error 0.03) | 0.96 and **1.09** |
| Planner and detector on trains that never reach the plant, with and without such voids, 10 cases | 0.19 to 0.97 |
| A burst of noise during the lease voids the train, which is retried at no cost | **3.7** |
| The same if the void ends the attempt, as it does since 7b94ab1 | 0.09 |

The 1.09 (periodic noise, 4 cells, 79% voided) was a real excess: until 9c60e4b a lease spanned only the first to the last pulse, so faults favored
compact schedules. The levels of whole sweeps summed to at most 0.87 of the budget, which covers it in these cases.

## Review of changed fault tests

Every committed change that removed a line from a fault test, or touched a simulation check, was compared with the
version before it.

| Commit | Change | Judgment |
| --- | --- | --- |
| cdefefb | Rests ignore exactly the delayed writes, not every write fault. | Stricter. |
| cdefefb | The dwell check skipped pulses shorter than two ramps. | Weaker: empty for long ramps. Replaced in 5892e25 by a check at each target. A ramp may be reversed before it arrives. |
| 0dfdd8c | 30 more minutes before counting held loops. | Weaker. Reverted in 5892e25. |
| 0dfdd8c, 5e55685 | Slew and lease durations allow the error injected into the clock that measures them. | Weaker by that error. A process cannot tell a step of its monotonic clock from a suspension. Now stated assumptions. |
| 934b0fc | After a stop, a hold may last one fleet-wide trial instead of the loop's own. | Weaker for loops with short trials; reverted in cc29d8b. |
| dde1b9e | A hung guardrail read gets one trial of the receiver. | Weaker for a sender with a shorter trial. Reverted in fd92bac. |
| 738f084, 5e55685 | Urgent revocations and owner aborts override the dwell time. | The same documented rule; the check had missed those whose release was lost. |
| 934b0fc, 738f084 | Guard-removal tests have new workloads and 5 seeds. | Stricter with the guard (all seeds pass). Without it, one seed must fail, which still shows that the check can. |
| 0dfdd8c | A new fault kind changed every seed's schedule. | As strict. Restores are never combined with stops. |
| 3b98d40 | A replacement agent's ramp carries no token. | As strict: it pins a fix. |
| 555022e | Scheduled starts are timed by the wall clock. | As strict: still within 5 s. |
| 0082c43 | A ramp step of under a quarter trial at neutral is not a hold. Any active stop exempts the dwell time. | The first is as strict in effect. The second is a little wider than the rule, since the stop may be on other resources. |
| 78093af | The export's read-ahead test has a larger map. | As strict: the map still exceeds the read-ahead, which grew, and the assertions are the same. |
| 7e3a815 | An effect below one quantum of an undithered sensor may stay undecided. | Weaker: it no longer has to be found. Wrongly cleared pairs are still bounded by the miss rate. Reverted in 175c33d. |
| cc29d8b | An interrupted closing phase must not be reported as held; before, the agent had to complete it. | As strict: the receiver now rejects that experiment, which new tests check at the plant. |
| 7bfc500 | Every seed yields other noise, from the same distributions. | As strict. The test that it made fail was kept, and the planner fixed in ae34fc5. |
| 38af8df | The shared test fleets declared `max_lag_seconds=0`, and one lag test went from 12 to 8 loops. | Weaker: four tests failed on the old fleets. The defaults and the 12 loops are restored. |
| 4ce0cf8 | Those four keep the declaration. Two also run without it, and accept undecided pairs. | Weaker in completion: a 300 s cap or frequent level shifts now leave pairs with an unmeasurable lag undecided, and one sweep takes 27.6 h against the test's 24. None gives a wrong verdict. |
| 07a333b | A delayed ramp step after a stop is not a later pulse, unless a target follows. | As strict. |
| 68f1bd3 | The message log records a connection at its first message. | As strict: an outage still ends at the next `Welcome`. |
| 6d590e6 | Session shedding is tested with and without hints. | Stricter. For some commits before it, only agents with hints were tested. |
| a4f1c52 | The miss rate at a held fraction of 0.4 is tested on 20 loops. On the old 12, a receiver with four or more couplings may leave them undecided. | Weaker, but the old test was wrong: at 83c09ee it failed on 13 of 15 seeds. The new one accepts a change: of 495 couplings on those seeds, 259 are found instead of 294, and 36 wrongly cleared instead of 54. On 20 loops, 4.6% are missed. |

The history checker changed three times after a failure. Healthy workers began to shed sessions, and it had counted those
from the failure of another node. It now counts them from their own disconnection. None of the traced failures
above came from that. And the campaign filled a second node's disk while the first was still a learner, which is a
failure of two nodes: 12 s and then 32 s without reads. It now waits until the member votes (42d9f76, reviewed
independently as equally strict). `/readyz` now shows that, and the campaign relies on it alone.

Last, at 9ab55b1 it reported 6.7 s for 9 agents of a node with a full disk. That node had acknowledged a write every
0.5 s throughout, and shed those sessions when a round started; the traced ones were without a session for at most 0.41 s.
A node now counts as serving until its last acknowledged write. The same history was checked again, not recorded again.
Three earlier histories still fail with the same 4, 5 and 14 violations.
