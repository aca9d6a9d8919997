# Independent check of lease batches, moving borders and the changed tests

The checker wrote none of this code. It read the changes, ran fault schedules on new seeds, and recorded clients' requests on real processes.
All runs were on three cores of one machine, partly shared by two runs.

## Small fleets skip the new code

Lease writes are merged only from 2,000 loops, and a partition gets further rings only if they add at most half of its receivers.
So ordinary fault schedules and campaigns reach neither. The runs below forced both: `Leases._merges_updates` returned true, and
`MAX_OVERLAP_FRACTION` was 100. The first row forced only the merging. The further faults came from a script that is not in the repository.

| run | commit | size | result |
| --- | --- | --- | --- |
| Fault schedules, scripted detector, from seed 4510000 | a85c3c67 | 150 schedules, 11,209 leases | No violation |
| `--partitions --groups --investigations`, from seed 4520000 | a59a0541 | 60 schedules, 232 owner failovers, 95 preempted rounds | No violation |
| Campaign with 2 groups and partitions of 12: 19 faults, 12 fleet changes (9 beside a failure), 3 changes of the partition size. Fleet seed 45901, 54 loops, `--resource-multiplier 16`. | a59a0541 | 35,158 reads, 891 grants | All checks passed except completion. |
| Partial campaign on saturated cores: 11 faults, 3 investigations with a node killed in each, 6 fleet changes and a removal. Fleet seed 45902, 48 loops. | de830d9e | 6,191 reads, 395 grants, only 16 verdicts | All 60 reported violations are the removed loop's pairs, which left every node's map as promised. It did not push again. |
| The five overload scripts | 74640c0a | 1,000 simultaneous violations | All passed. The stop took 0.7 s, the slowest read 0.3 s, and no quorum was lost. |
| A store and a backup of three nodes, written by f012e28, e847266, 7e6012e, 3c45936b, 87fea58a and cd92071e (2 groups). Each has 4 loops, a completed and a paused sweep and a stop, and all but the first a diagnosis. | 4ac33ee6 | Every response, on each node | All open whole. The paused sweep was resumed and completed in the store of f012e28 and the backup of 3c45936b. |

The first campaign was cancelled after 35 minutes, or 32 plant hours, to free its cores. Of 208 pairs, 4 were open shortly before, and 7 were undecided
as `fleet_changed`, because the script had narrowed one of their loops three times.

Release 0.4.0 and today's code both show a limit of e847266 as incomplete. No other stored value differed.

## The promises

| area | promise | result |
| --- | --- | --- |
| Lease batches | P1, P2 and the order of tokens hold while releases and renewals wait, and while a worker repeats a grant. | Held |
| Lease batches | A sender's hold is saved only on the record that its node completed. | Held; the write compares the revision. |
| Reconnection | Reads, grants and sessions return within 5 s after a node fails. | Held in both campaigns, at most 3.9 s. The handshake slots, the backoff and a busy worker's quorum need far more agents, and were only read. |
| Borders | No two rounds share a lock or a held loop, also while the borders move and owners fail. | Held |
| Preemption | An investigation overlaps a round only in the loops that it has preempted. | Held |
| Fleet changes | No version decreases, and no acknowledged change or verdict is lost. | Held |
| P6 | A late grant spends no aligned train's attempt. | Valid. The agent gives up at `lease_start`, which does not depend on the draw. The server's window does, but ends later. |
| P6 | Trains and passes above the held limit share one set of held loops. | Valid. The set is fixed before the draw, and the verdict names every loop without a reported hold. |

## Regression scripts that did not pass

| script | release 0.4.0 | cause | state |
| --- | --- | --- | --- |
| `slow_release_cleared` | Passes, with a sweep of 106 s | After one spike or mistimed edge, the readings between a confirmed pulse's end and its release passed for a recurring load. The other probe then waited for pulses that met it. | Fixed in fe4ff1a5. In 10 ideal sweeps with spikes, the held time fell from 116 to 51 hours. The script passes, with a sweep of 96 s. |
| `automatic_retest_ignores_fleet_change` | Passes | In 8 ideal sweeps of its fleet, the rounds grew from 92 to 125 and the held time from 53 to 68 hours. Since 74581f1c, a saturated lock defers fewer pulses, so fewer senders share a short hold. Without that limit it takes 106 rounds. Most of the rest came from 6111ee9e to 2273c4f2. | Open. It times out; an earlier run with a longer timeout had the right verdicts. |
| `ops_zeroed_backup_sector` | Passes in 205 s | It took 224 s at cd92071e on the same loaded cores. | The timeout did not recur. |
| `unconnected_duplicate_clears_coupling` | Fails too | The known violation of P5 | No regression |

The first guess for the retest was the doubling of repeated looks, and the second the short reference of a washout. Turning either off changed nothing.

## The short rest of schedule 9400268

At ce746a67, the loop held once, for 930 s. Its agent crashed in a push while the actuator's writes hung. The replacement's ramp repeated the pushed value four times
without a token, which the simulated plant logs as tuning. The fence then returned the loop to neutral, which it logs as a second hold.
The tuner wrote nothing in between, so no rest was shortened. The check is unchanged, and the seed passes at cd92071e.

## Review of the checks that lost lines since 3c45936b

| file | as strict? |
| --- | --- |
| `faults/history.py`, `runner.py`, `schedule.py`, `safety_faults.py` | Yes. They add faults and checks. A loop that joins now needs a retest, which the fault requests. |
| `faults/invariants.py`, `plant_safety.py` | Yes. With a constant fleet, the checks are equal, apart from one bounded ramp after a rejected write. |
| `faults/injection.py` | **Restored.** The operator again repeats a stop together with its release. It releases the stop once more only for each request that followed a release. |
| `verification/checks/evidence.py`, `records.py` | Stricter: a train is balanced for each probe. |
| `verification/__main__.py`, `deployment.py`, `machines.py`, `runner.py` | Yes; new options only |
| `verification/campaign/upgrade.py`, `test_rollback.py`, `test_backup.py`, `test_space.py`, `test_paged_reads.py` | The removed parts tested clusters of mixed releases, and were deleted with them. |
| `harness.py`, `test_commands.py`, `test_copy_space.py`, `test_slow_leader.py`, `test_check_exemptions.py`, `test_guard_removal.py`, `test_shortcuts.py`, `test_fault_schedules.py` | Yes; changed interfaces |
| `test_known_failures.py` | Stricter: a short cap must now leave no pair open. |
| `test_safety_schedules.py` | Yes for the product. Its control searches 20 seeds instead of 5. |
| `test_dirty_signals.py` | **Restored.** Seed 0 runs again and passes. Seed 1 remains an expected failure. |
| `test_coarse_sensor...` | **Restored.** The first three seeds must keep the old bound again, and do: 7 open pairs against 13. |
| `test_changed_clearances.py` | **Restored.** The flat plant runs beside the steep one, and passes. |
| The wrapping counter | **Restored** to three seeds. Declared as a gauge it is cleared, which is a known issue and now a strict expected failure. |
| The control of `test_pulse_review.py` | Tightened from 2 seeds of 4 to 1. The old 0 fails because the product also lists that harm without the rule, which is no wrong answer. |

## Review of the checks that lost lines since cd92071e

A second reviewer read every such change, and ran the looser tests without their relaxation.

| check | finding | state |
| --- | --- | --- |
| `faults/round_overlaps.py` | The exemptions for preempted loops and an investigation's neighbors are intended, but had no control. They are also wider than the product needs: they cover unexpired leases, the preempted loops of a round with priority, and a neutral hold in a sweep. | `test_round_overlaps.py` adds seven cases. A checker without those three exemptions found no violation in 25 schedules with 45 preempted rounds (from seeds 4610000 and 4620000). |
| `test_owners.py` | Looser. It bounded only the sum of two owners, with the product's own constant. | Each owner is bounded again, at 48 of 79 loops. They load 46 and 48, so the old 60% (47) cannot return; it holds for their mean. |
| `test_guard_removal.py` | Looser. Only the control needs the `duration` rule switched off. | The guarded runs pass with and without the rule. |
| `test_sizing.py`, `test_washout_cost.py` | Looser: the default rules were untested. With them, 10 of 30 effects on six loops have a long push, and no receiver on two or five loops skips most of a washout. | The old assertions pass with the default rules on eight loops. The minimum lead is checked at every size. |
| `test_washouts.py` | Looser. With the default rules, the fleet with a dwell time holds for 4.9 loop-hours against the bound of 4. | A second case bounds the default rules at 6. |
| `test_admission.py` | Looser for one node, where the patched cluster limit could mask the worker's own. | The original case runs unpatched. |
| `test_open_bugs.py`, `test_open_releases.py` | The fixes cover at most six senders, so two open bugs lost their tests. | W5 is an expected failure on eight loops (4 of 48 cleared). The delayed timeouts have no such test. |
| `benchmarks/estimates.py` | Looser. The total omits investigations, and an unconfirmed one is compared with the course with a cause. | docs/costs.md lists them separately. With them, 53 of 90 estimates (59%) are within a factor of 1.5, against 61%. |
| `test_large_fleet.py`, `test_data_groups.py`, `test_round_passes.py` | Intended changes: a release waits up to 0.1 s, `/readyz` stays 200 without a group's quorum, and passes run above the held limit. | Each has assertions for the new behavior. |
| All others | As strict or stricter | |

A search for six or more repeated lines since 3c45936b found one new copy of logic in the source: `register_socket` and its groups, in `api/silent_agents.py` and `api/keepalives.py`.
The other matches that were read are imports, parameter lists, constructors and field lists.

## Not checked

- A completed sweep under faults, separate machines, a real power loss, or over 54 loops in a history.
- The other paths for fleets of 2,000 loops or more, and the feedback loops of workers with thousands of agents.
- Fault schedules on code after a59a0541. A run of 90 had reported no violation when it was ended unfinished.
- Added and moved loops on real processes. Fault schedules cover them.
