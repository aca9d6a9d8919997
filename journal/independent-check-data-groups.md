# Independent check of data groups, the screening and the spacing of rounds

The checker wrote none of this code. It read the code for races, reproduced each suspect in virtual time, and recorded clients' requests on real processes.
All runs were on one machine, on cores that other jobs shared.

## The promises

| area | promise | result |
| --- | --- | --- |
| Groups | P1 to P7 hold while members of one group are killed, paused or wiped. | Held |
| Groups | A read has every acknowledged save, on any node and page. | Held for verdicts. The `revision` of `/v1/pair` decreased. |
| Groups | No save commits for a finished round, or an earlier leader or sweep control. | Broke at the opening of a sweep |
| Groups | Without a group's quorum, stops, leases, cancellations and fleet changes work, and reads that need it give 503 with its name. | Held. A lowered budget was ignored. |
| Backups | A backup during a sweep has what was read before it, in any number of groups. A store and a backup of 3c45936b open whole. | Held. Offline backups from a stale disk broke. |
| Partitions | No two rounds' reservations overlap. | Held, except that an investigation by design reserves no resources of the neighbours that it only holds. |
| Fleet changes | A removed loop's pairs leave the map, and no other verdict goes back. | Held |
| Screening | Caps, rests, budgets, blackouts, exclusions and stops apply, also during a failover. | Held |
| Screening | It withdraws only the verdicts that a finding contradicts, and readers see that. | No wrong withdrawal. Two routes did not show one. |
| Teams | A team reads no other team's findings or costs. | One filter leaked an id. |
| Spacing | A delayed round keeps blackouts, the deadline, budgets and times of day. | Held, except for times of day. |

## What ran

| run | commit | size | result |
| --- | --- | --- | --- |
| `verification campaign`, all 42 faults, 2 groups, partitions, 24 minutes | 33bfebe2 | 48 loops, 31,527 reads, 541 grants | Only the check of `revision` failed. |
| The same with 15 faults and 3 groups, 14 minutes | ce746a67 | 17,016 reads, 254 grants | All passed. The longest outage was 4.2 s. |
| 13 faults of single groups and a completed sweep, 17 minutes | 5514fd7f | 24 loops, 17,130 reads, 346 grants, 72 of them during outages | Only the check of `revision` failed. |
| The same without the end of the sweep, 8 minutes | 27e273b4 | 6,892 reads, 180 grants | All passed. |
| A store of 3c45936b; its backup into 3 groups; 4 fleet changes without a group's quorum; a backup during the sweep into 2 groups; a leader killed in the screening. 16 minutes | 5514fd7f | 10 loops, 1,859 paged scans | No value differed, and no version decreased. |
| Fault schedules moved into the screening, with planted harms, groups, partitions and changes, in virtual time | 11fcd10e, ce746a67 | Seeds 45000 to 45021 and 45100 to 45129: 900 faults, 338 screens | 67 withdrawals, none wrong. Two schedules had the overlap that the table above excepts. |
| 7 operator actions during a screen's push, each with and without a group's outage and a failover, in virtual time | 11fcd10e | 28 cases | The hold ended within 3 s, or with the simulated election. |

The campaigns were `--partial` unless stated. The faults of single groups, the restores and the moved schedules came from scripts that are not in the repository.

## What broke

| bug | state |
| --- | --- |
| After a withdrawal, `/v1/changes` still listed the pair as `resolved`, and `/v1/coverage` of over 2,048 loops counted it as uncoupled. Both read the archive. | Fixed; `test_withdrawals.py` |
| During an election, nodes opened a sweep before any revocation of fences. A delayed request of the last cancellation closed its pairs. | Fixed; `test_delayed_cancellation.py` |
| After the restore of an offline backup from a group's stale disk, no sweep could finish, because an archive lacked its shard. | Fixed; `test_offline_restores.py` |
| With a stale control etcd instead, a sweep id repeated, and that sweep completed without a measurement. | Fixed in ffb38feb |
| The `revision` of `/v1/pair` decreased between pairs of different groups. | Fixed in 9cfef0be |
| A lowered hold budget did not end a round during a group's outage. | Fixed; `test_data_groups.py` |
| `/v1/findings?loop=` revealed the redacted sender of a joint finding. | Fixed; `test_owner_findings.py` |
| The spacing can delay a round past the end of its time of day. With every round delayed by 2.25 hours, a retest took 114 hours instead of 36, and its verdict was right. | [Fixed](moving-borders.md#times-of-day) |
| Without a group's quorum, `/readyz` fails on its healthy member too, so a load balancer can drop nodes that still deliver stops. | Open |

## Review of changed tests and checks since a0281605

| change | as strict? |
| --- | --- |
| A tokenless ramp back counts as part of its push. | Yes. It exempts only a bounded, monotonic ramp after a rejected write from the rests, and lengthens the push for P1 and P7. |
| Stops are checked in each interval on the resource; trains are checked by probe. | Stricter |
| `test_slow_store` | Yes. The old range still runs, and must grant nothing. |
| `test_frequent_codes` | Stricter: 4 seeds, and only undecided pairs are excused. |
| `test_evidence_copies`, `test_loading`, `test_routes`, `test_round_planner`, `test_washouts`, renamed patch targets | Yes |
| `test_coarse_sensor...`, 8 seeds instead of 3 | No. By the change's own counts the old seeds fail (15 against 13.4), and 8 was chosen knowing that. The mean rate is about equal. |
| `test_dirty_signals[None-step]`, seed 1 instead of 0 | Nearly. The expected failure moved, and seed 0 is no longer checked. |
| `test_changed_clearances`, a steeper plant | The limit's accuracy is easier, and the unchanged range is checked exactly. |
| `test_raw_readings` without a wrapping counter that is declared as a gauge | No. That case is now a known issue. |
| `reports_objective=False` in `changing_plant.py` | No. It restored a noise stream after a wrong size had shown. The test passes without it near 27e273b4, which does not show that the cause is gone. |
| The simulated operator repeats only a stop's release. | The checks are, but the workload is narrower: a repeated request can put a released stop in force again. |

## Not checked

- Separate machines, a real power loss, or over 48 loops. The spacing and the shared cancellation ran only with forced delays and lowered thresholds, and the relay of heads was only read.
- Error budgets, which no client sees: only the code was read.
- The rate of wrong withdrawals beyond these 338 screens; vetoes and measurement hours during a screen; a finding on real processes.
- Teams' costs and estimates were only read in the code. The real restore ended before the batch for its rejoined loop did.
