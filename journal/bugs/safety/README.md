# Fixed bugs: safety

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [acknowledged_stop_vanishes](acknowledged_stop_vanishes.md) | An acknowledged stop with a released id vanished |
| [cancelled_push_is_blamed](cancelled_push_is_blamed.md) | A violation halved senders whose pushes had been cancelled |
| [corrupt_record_disables_stop](corrupt_record_disables_stop.md) | A corrupt epoch record disabled emergency stops |
| [crash_loop_disables_guardrail](crash_loop_disables_guardrail.md) | A tuner in a crash loop counted as guarding, although it never read |
| [declared_max_lag_lifts_reduction](declared_max_lag_lifts_reduction.md) | The tail of a push's own violation counted as an outside cause |
| [delay_masks_closing_phase_of_ramp](delay_masks_closing_phase_of_ramp.md) | A receiver with a delay voided every push of a slew-limited sender |
| [delayed_violation_blames_next_sender](delayed_violation_blames_next_sender.md) | A delayed violation was charged to the next sender, and its cause kept full amplitude |
| [delayed_violation_keeps_amplitude](delayed_violation_keeps_amplitude.md) | After a delayed violation, the sender kept its full amplitude for the rest of the round |
| [deposed_leader_reduces_amplitude](deposed_leader_reduces_amplitude.md) | A deposed leader could undo the reset of an amplitude |
| [diagnosis_violation_ends_pushes](diagnosis_violation_ends_pushes.md) | One unrelated violation during a diagnosis stopped a sender for good |
| [exclusion_groups_disconnect_agents](exclusion_groups_disconnect_agents.md) | Large exclusion groups kept every agent from connecting |
| [expiry_hides_own_violation](expiry_hides_own_violation.md) | A sender's own violation was forgotten if its lease expired |
| [exploring_sender_blocks_guarded_hold](exploring_sender_blocks_guarded_hold.md) | A sender whose trials violate a neighbour's guardrail kept that neighbour from holding |
| [frozen_guardrail_allows_grant](frozen_guardrail_allows_grant.md) | A paused guardrail loop did not prevent a grant |
| [full_store_drops_guardrail](full_store_drops_guardrail.md) | On a full store, a guardrail violation did not reach the sender |
| [full_store_hides_second_process](full_store_hides_second_process.md) | On a full store, other workers did not see a loop's second process |
| [full_store_loses_amplitude_reduction](full_store_loses_amplitude_reduction.md) | A violation on a full store was forgotten after the documented restart |
| [invalid_stop_crashes_workers](invalid_stop_crashes_workers.md) | A refused stop put a node's workers into a crash loop |
| [late_report_keeps_amplitude](late_report_keeps_amplitude.md) | A violation that was reported after its round reduced nothing |
| [lost_close_releases_later_quarantine](lost_close_releases_later_quarantine.md) | A paused node executed an old release whose client's close was lost |
| [lost_violation_is_not_repeated](lost_violation_is_not_repeated.md) | A violation that was sent during a failover was lost |
| [mixed_upgrade_stalls_sweep](mixed_upgrade_stalls_sweep.md) | A leader of 7e6012e planned no round for a sender with 8 parameters during an upgrade |
| [N8](N8.md) | A brief outside violation left an innocent sender at half amplitude |
| [old_clearance_restores_violating_push](old_clearance_restores_violating_push.md) | An earlier clearance restored the full push of a sender that violated a guardrail at 6% |
| [old_node_drops_provisional_flag](old_node_drops_provisional_flag.md) | An old node turned a provisional verdict into a final one with the same version |
| [ops_restore_added_loop](ops_restore_added_loop.md) | After a restore, two senders pushed beside a loop that the backup lacked |
| [outside_violation_halves_strong_sender](outside_violation_halves_strong_sender.md) | A brief outside violation left a strongly coupled sender at half amplitude |
| [own_violation_halves_predecessor](own_violation_halves_predecessor.md) | A loop's own violation left its uncoupled predecessor at half amplitude |
| [partial_stop_confirms_open_push](partial_stop_confirms_open_push.md) | Without a quorum, a stop counted a loop as confirmed while its push was in force |
| [paused_node_releases_later_quarantine](paused_node_releases_later_quarantine.md) | A timed-out release freed a later quarantine, and two senders pushed |
| [paused_node_replays_violation](paused_node_replays_violation.md) | A resumed node took an old violation for a new one, and halved an innocent sender |
| [paused_node_revives_released_stop](paused_node_revives_released_stop.md) | A resumed node brought back a released stop |
| [push_ended_as_preexisting_is_not_blamed](push_ended_as_preexisting_is_not_blamed.md) | A push that ended as `guardrail_preexisting` was no suspect of the violation that it caused |
| [push_limit_ignores_quarantine](push_limit_ignores_quarantine.md) | A new `max_concurrent_pushes` ignored a quarantined push |
| [quarantine_blocks_other_resources](quarantine_blocks_other_resources.md) | With `max_concurrent_pushes`, a quarantine denied leases on unrelated resources |
| [raised_amplitude_loses_dead_zone_coupling](raised_amplitude_loses_dead_zone_coupling.md) | A violation at a raised amplitude halved it to below the one that was safe |
| [reconnect_clears_standing_violation](reconnect_clears_standing_violation.md) | A reconnection erased a standing violation |
| [reconnected_duplicate_keeps_verdict](reconnected_duplicate_keeps_verdict.md) | A partitioned duplicate that connected again caused no retest |
| [reduced_senders_cancel_each_other](reduced_senders_cancel_each_other.md) | After one violation with two suspects, most experiments were cancelled |
| [released_stop_returns](released_stop_returns.md) | A stop that nodes accepted without service time returned after its release |
| [removed_probe_lifts_reduction](removed_probe_lifts_reduction.md) | Removing a harmless probe lifted an amplitude reduction |
| [repeated_report_undoes_reset](repeated_report_undoes_reset.md) | A repeated report of an old violation undid an amplitude reset |
| [repeated_restore_confirmation_fails](repeated_restore_confirmation_fails.md) | A repeated confirm-restore exited with 1 |
| [reset_halves_innocent_sender_for_weeks](reset_halves_innocent_sender_for_weeks.md) | After `amplitude reset` of a violation's cause, an innocent sender stayed halved for three weeks |
| [restore_frees_paused_sender](restore_frees_paused_sender.md) | A restore freed the resource of a paused sender with a second state directory |
| [slow_read_lapses_standing_violation](slow_read_lapses_standing_violation.md) | One slow read let a sender push into a standing violation |
| [stop_id_collision_loses_scope](stop_id_collision_loses_scope.md) | Of two acknowledged stops with one id, one scope was lost |
| [stop_misses_reconnecting_agents](stop_misses_reconnecting_agents.md) | The last live node disconnected its agents, so its stop reached them 12 s late |
| [suspended_node_releases_later_quarantine](suspended_node_releases_later_quarantine.md) | A node whose clock had stopped executed an old release |
| [U6](U6.md) | Loops under a confirmed stop were listed as held |
| [ungranted_push_of_a_sender_is_blamed](ungranted_push_of_a_sender_is_blamed.md) | A late report blamed a push without a lease, if its sender had another in that round |
| [unsaved_stop_is_acknowledged](unsaved_stop_is_acknowledged.md) | A stop that no disk had was acknowledged like a saved one |
