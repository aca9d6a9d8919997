# An independent check of partitions and the shared false-alarm budget

The check was made at commit eb7c6f31, without a part in writing [partitions](partitions.md), the [shared budget](false-alarm-pool.md) or the
[sizing trains](sizing-trains.md). It changed no code.

## Partitions on real processes

Each run had three nodes on one machine, at speed 60. The fleet was a ring of resources, each with two loops of its own and one that it shares with the next.
The plant was linear, with 12% of the pairs coupled at 8 noise units, and `max_cut_fraction` was 1. The leader was alternately killed, and paused for 8 s.
Every 10 to 25 s, a loop on two resources was added or removed. All checks use the plant's writes, the agents' messages and exports from random nodes.

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| Loops; `partition_loop_count` | 36; 9 | 48; 16 | 108; 30 |
| Leader faults | 9 | 9 | 5 |
| Loops added; removed | 18; 6 | 20; 10 | 8; 4 |
| Pushes; overlaps on a resource | 404; 0 | 439; 0 | 474; 0 |
| Pairs of concurrent rounds; those that share a resource | 60; 0 | 9; 0 | 57; 0 |
| Most concurrent pushes; the limit | 6; none | 4; 4 | 4; 6 |
| Largest held fraction; the limit | 0.63; none | 0.59; 0.75 | 0.44; 0.6 |
| Coupled; uncoupled; wrong verdicts | 19; 125; 0 | 21; 135; 0 | 5; 157; 0 |
| The sweep | Completed | Completed | Stopped after 3.7 plant hours |

No export lost a verdict or returned an older one, apart from the pairs of removed loops. No loop was held past its cap, and no node logged an error.
When the third run was stopped, the receivers of 31 of its 36 resources had verdicts. The held fraction never came close to its limit, so these runs test that quota only weakly.
They had no network partition, no relaying tuner and no slow response.

## The shared budget

The argument was compared with the code. In addition, 1,500 random histories of 400 steps drove `FalseAlarmPool` and `detection/confirmation/budget.py` with concurrent rounds,
failed saves, unanalyzed holds, repeated finishes, stale demands, failovers and departures. The lost grants never exceeded what cleared pairs had supplied.

If a departure also resets `last_round_id`, 3 of those histories overspend, by up to 13%, because a hold then adds its grant to `granted` twice.
The product keeps that id in a removed loop's tombstone (`reconcile_receiver`), so **P6 depends on that field of the tombstone**.

No path was found on which a train's level depends on its own draw. Lost readings keep the account and forfeit the attempt. A retest is a new sweep with an empty account.
Two flaws remain:

1. **Reopening a pair within a sweep creates credit once its receiver's pool is spent.** `opening._rebuild_pairs` takes the new budget from the pool, and stops at 0.
   A receiver of 10 pairs owns 0.010. If it clears them and loses its pool each time, it has lost 0.009, 0.018 and 0.027 after 0, 1 and 2 reopenings.
   The argument names this as an assumption, and `MAX_RESTART_COUNT` bounds it for each edited loop. So the rate holds for each measurement of a pair, and not for each pair.
   Recording the shortfall as debt would close it, but the credit can then be negative, which a departure would erase.
2. **An aborted train can return its grant.** `charge_aborted_train` debits nothing if the pair has a started attempt, even if the train was for another channel or probe
   and had a grant. It is rare, because a started attempt is selected first while its test is a candidate.

## Sizing trains

A sizing train cannot make a coupled verdict; this follows from the code, and was not run. `Decisions.add_coupling` is the detector's only source of one, and needs a suspect.
`Ledger.select_suspects` omits confirmed pairs, and only those get sizing trains. If a pair restarts between the plan and the analysis, its tests are reset.
A confirmation also checks the reported holds itself, and is void or names each loop that did not hold.

## Existing checks that became weaker since 3c45936b

| check | change |
| --- | --- |
| `test_longer_cap_confirms_a_later_release` | It now sets `max_release_seconds`. Without that, both of its cases (50 noise units, released after 100 and 120 trials, with caps of 3,600 and 7,200 s) are cleared, with a `release_seconds` of 1,016. The manual states this. |
| `test_next_sweep_takes_the_unfinished_pairs_first` | The carried pairs had to be decided before all others. Now up to 119 of the 240 verdicts may precede them. |
| `test_check_fails_only_without_its_guard` | It searches 20 seeds for a failure, instead of 5. |
| `test_resource_above_the_held_limit_is_measured_in_the_same_parts_by_all_senders` | It skips washouts, so it no longer covers a sweep's real first round. |
| `test_record_layouts_only_extend_those_of_each_release` | It exempts `_StateRecord` and `Heartbeat`. The releases' fixtures are still opened. |

No invariant of the fault schedules is weaker for a fixed fleet. With changes, the check of a stop on some resources skips a loop that moves onto or off them during the stop.
