# Fixed bugs: sweeps

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [corrupt_archive_blocks_sweeps](corrupt_archive_blocks_sweeps.md) | A corrupt archived map kept every later sweep from ending |
| [corrupt_records_drop_pairs](corrupt_records_drop_pairs.md) | With several corrupt records, a sweep completed with 0 pairs |
| [endless_blackout_breaks_status](endless_blackout_breaks_status.md) | A blackout until the year 9999 broke the status and the metrics |
| [local_hold_cap_voids_every_hold](local_hold_cap_voids_every_hold.md) | An agent's own `max_hold_seconds` voided every hold |
| [N1](N1.md) | A later sweep under faults left a removed coupling undecided |
| [no_retest_after_long_veto](no_retest_after_long_veto.md) | No retest started after a long veto had ended |
| [partitioned_holds_exceed_fraction](partitioned_holds_exceed_fraction.md) | Partitioned loops did not count toward `max_held_fraction` |
| [pending_fleet_change_lost](pending_fleet_change_lost.md) | An update with a matching `expected_version` discarded a saved change |
| [planned_hold_end_cancels_round](planned_hold_end_cancels_round.md) | A hold that ends as planned can cancel its round |
| [restart_erases_hold_time](restart_erases_hold_time.md) | A tuner's restart erased its hold from the budget |
| [rollback_ignores_pending_fleet](rollback_ignores_pending_fleet.md) | Applying the previous file did not withdraw a pending fleet |
| [short_cap_receiver_starves_sweep](short_cap_receiver_starves_sweep.md) | A receiver with a short hold cap took every round while other pairs waited |
| [veto_retries_extend_wait](veto_retries_extend_wait.md) | Retried rounds extended the wait for a vetoing loop to 40 hours |
| [veto_wait_exceeds_day](veto_wait_exceeds_day.md) | With long trials, a sweep waited up to 83 hours for a vetoing loop |
| [vetoed_washout_blocks_clearance](vetoed_washout_blocks_clearance.md) | An owner's periodic veto delayed the clearance of uncoupled pairs |
