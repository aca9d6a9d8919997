# Design journal

One file for each design decision: the problem, the options with their numbers, and what failed. Figures are those of their
time; [docs/](../docs) has the current ones. An entry that a later one supersedes says so at its top. Diffs are rejected designs.

| subject | entries |
| --- | --- |
| Detection | [the test](cfar.md), [one model for screening](screening-model.md), [neighbours' curves](neighbor-curves.md), [a self-confirming noise scale](raw-scale.md), [deciding a test](test-decisions.md), [wrong clearances](wrong-clearances.md), [honest sizes](effect-sizes.md), [rare events and dead channels](idle-channels.md), [error codes](error-codes.md), [estimating a lag](lag-estimation.md), [other step responses](step-responses.md), [which push a verdict names](harmful-probe.md), [irregular responses](irregular-responses.md), [washouts](washouts.md) |
| Detection, superseded | [lag bounds](lag-bound.md), [misses at `min_effect`](miss-rate.md), [the sender's phases](sender-phases.md) |
| Cost of a sweep | [where the time goes](sweep-time.md), [held loop-hours](hold-cost.md), [planning rounds](round-planner.md), [cohorts and overloaded sweeps](round-cohorts.md) |
| Running a sweep | [the driver](sweep-driver.md), [the deadline](sweep-deadline.md), [estimates](sweep-estimate.md), [the end under faults](sweep-tail.md), [open pairs](sweep-completion.md), [the expected end](sweep-forecast.md), [unfinished pairs and later sweeps](sweep-carry-over.md), [the time of day](sweep-time-of-day.md) |
| Diagnosis and alerts | [diagnosis](diagnosis.md), [sustained checks](sustained-checks.md), [alerts across a failover](alerts.md), [stable alerts](stable-alerts.md) |
| Leases and plant safety | [fenced leases](fenced-leases.md), [proof of neutral](agent-proof-of-neutral.md), [read-back](agent-readback.md), [duplicate processes](duplicate-processes.md), [amplitudes](amplitude-recovery.md), [the latency of a stop](stop-latency.md), [holes in the promises](remaining-promise-holes.md) |
| The agent | [runtime](agent-runtime.md), [wheel](agent-wheel.md), [message rate](agent-message-rate.md), [Prometheus readings](prometheus-sample-times.md) |
| The cluster | [service time](service-time.md), [failover](failover.md), [member recovery](member-recovery.md), [peer timeouts](peer-timeouts.md), [the etcd client](etcd-client.md), [stale reads](etcd-stale-reads.md), [waits and bounds](coordinator-limits.md), [credentials](credentials.md) |
| Storage and the map | [the stored map](stored-map.md), [evidence outside etcd](evidence-store.md), [all effects](map-effects.md), [exports](api-export.md) |
| Scale | [40,000 loops](scale.md), [overload](overload.md), [latency while a node fails](failure-latency.md), [tail latency](etcd-latency.md), [bursts of grants](grant-bursts.md), [bursts of observations](observation-bursts.md), [memory](node-memory.md), [a million loops](million-loops.md) |
| Simulation | [virtual time](virtual-time-simulation.md), [run time](simulation-speed.md), [real processes](live-plant.md) |
| Fault tests | [fault schedules](fault-schedules.md), [tuner faults](tuner-faults.md), [the history checker](history-checker.md), [runs on unseen seeds](final-fault-runs.md), [the first release's runs](first-release-measurements.md) |

## Bugs

One file for each: who found it, its cause, the fix or the attempts, and its test.

### Open

| name | bug |
| --- | --- |
| [costly_carried_pairs_finish_last](bug-costly_carried_pairs_finish_last.md) | A sweep decides cheap pairs before the costly ones that it continues |
| [delayed_first_timeouts_cleared](bug-delayed_first_timeouts_cleared.md) | Timeouts that appear long after a push are cleared on a channel that has shown none |
| [hung_source_drops_all_channels](bug-hung_source_drops_all_channels.md) | A source that hangs makes all of a sidecar's channels missing |
| [K1](bug-K1.md) | On overloaded cores, failover, guardrails and stops exceed their time limits |
| [K2](bug-K2.md) | Many agents on one paused node need over 5 s for new sessions |
| [K5](bug-K5.md) | A second writer at an edge went unnoticed |
| [K7](bug-K7.md) | Without `limits`, the agent applies whatever extremes an operator configures |
| [K10](bug-K10.md) | A second failure while a restarted node is a learner loses the quorum |
| [K15](bug-K15.md) | A revoked credential can make emergency stops on an isolated node that lost its disk |
| [N2](bug-N2.md) | No sweep of 20,000 or more loops was seen to end |
| [N3](bug-N3.md) | Under constant faults, a pair that needs a time of day loses all of its attempts |
| [N4](bug-N4.md) | Many cleared pairs can reopen late in a sweep |
| [N5](bug-N5.md) | Slow, noisy channels and crowded fleets leave pairs open after a week |
| [N6](bug-N6.md) | Pairs end as `held_fraction` or `unknown_lag` |
| [N7](bug-N7.md) | Some kinds of sensor leave pairs without a verdict |
| [rejected_step_causes_jump](bug-rejected_step_causes_jump.md) | With a scraped read-back, a rejected step of a ramp back is followed by a direct write |
| [release_beyond_washout_cleared](bug-release_beyond_washout_cleared.md) | A response that outlasts a washout, and that the sender's trials keep on, is cleared |
| [removed_host_serves_external_etcd](bug-removed_host_serves_external_etcd.md) | With an existing etcd, a replaced host served under its successor's name |
| [replaced_key_is_accepted_again](bug-replaced_key_is_accepted_again.md) | A replaced signing key is accepted again on a node with current data |
| [replacement_waits_a_dwell_time_past_the_cap](bug-replacement_waits_a_dwell_time_past_the_cap.md) | A replacement without its state waits for a dwell time, although the cap has passed |
| [restarted_agent_fights_controller](bug-restarted_agent_fights_controller.md) | After a restart in an outage of the actuator, a ramp back still fights the resumed controller |
| [scraped_readback_delays_resume_after_stop](bug-scraped_readback_delays_resume_after_stop.md) | With a scraped read-back, trials resumed late after a stop |
| [small_gain_change_restarts_removed_alert](bug-small_gain_change_restarts_removed_alert.md) | A small rise of the gain outdated a safe limit and restarted its alert |
| [small_late_release_cleared](bug-small_late_release_cleared.md) | A late release below 10 noise units was cleared with a bound below its size |
| [spikes_collapse_complete_limit](bug-spikes_collapse_complete_limit.md) | Unrelated spikes shrink a complete range to almost nothing |
| [stale_sample_overrides_unrecorded_write](bug-stale_sample_overrides_unrecorded_write.md) | A ramp back from a scraped sample can move a loop toward the push, over a write that nobody recorded |
| [two_part_release_missized](bug-two_part_release_missized.md) | A push with an immediate part and a late release is sized beyond its error |
| [unchecked_damage_is_copied](bug-unchecked_damage_is_copied.md) | A flipped bit without a checksum can spread from etcd's leader |
| [unconnected_duplicate_clears_coupling](bug-unconnected_duplicate_clears_coupling.md) | An unconnected duplicate process made a strong coupling uncoupled |
| [veto_blocks_slow_channel](bug-veto_blocks_slow_channel.md) | A periodic veto leaves the pairs of a slow channel undecided |
| [W1](bug-W1.md) | A delayed channel that never settles kept too large a noise unit |
| [W4](bug-W4.md) | A response with a slow part is sized beyond its errors |
| [W5](bug-W5.md) | A large coupling that is active in only some experiments can be cleared |
| [W9](bug-W9.md) | A response that needs a longer push than screening uses is cleared |
| [W12](bug-W12.md) | A neighbour without a log shifts a baseline, and small slow parts counted as harmless |
| [W13](bug-W13.md) | One noisy round raised a deadline warning, and the expected end can be several times off |

### Fixed

| name | bug |
| --- | --- |
| [absent_node_keeps_old_probes](bug-absent_node_keeps_old_probes.md) | After a restore, an absent node left loops with the probes of 0.3.0 |
| [acknowledged_stop_vanishes](bug-acknowledged_stop_vanishes.md) | An acknowledged stop with a released id vanished |
| [added_parameter_withdraws_range](bug-added_parameter_withdraws_range.md) | Adding a parameter withdrew the ranges of the others |
| [agent_fights_resumed_controller](bug-agent_fights_resumed_controller.md) | After an outage of the actuator, the agent's ramp fought the resumed controller without end |
| [amplitude_reset_hides_growth](bug-amplitude_reset_hides_growth.md) | After an amplitude reset, no growth outdated a limit |
| [analysis_child_lacks_unit_history](bug-analysis_child_lacks_unit_history.md) | A large fleet's couplings kept bounds in a channel's old unit |
| [apply_of_another_agent_drops_record](bug-apply_of_another_agent_drops_record.md) | `record_parameters` was ignored inside the `apply` of another loop |
| [automatic_retest_ignores_fleet_change](bug-automatic_retest_ignores_fleet_change.md) | An automatic retest cleared values that were never pushed |
| [backup_fails_in_short_outage](bug-backup_fails_in_short_outage.md) | A backup that started during a short outage failed |
| [bit_flip_in_unchecked_value](bug-bit_flip_in_unchecked_value.md) | A flipped bit went unnoticed in keys, lists and records of earlier releases |
| [bit_flip_lifts_amplitude_reduction](bug-bit_flip_lifts_amplitude_reduction.md) | A flipped bit lifted an amplitude reduction |
| [bit_flip_lifts_revocation](bug-bit_flip_lifts_revocation.md) | A flipped bit lifted a revocation |
| [blackout_change_skips_scheduled_sweep](bug-blackout_change_skips_scheduled_sweep.md) | Removing a blackout skipped the week's scheduled sweep |
| [brute_force_study_raises_after_diagnosis](bug-brute_force_study_raises_after_diagnosis.md) | A study with `BruteForceSampler` raised for good after its range was narrowed |
| [calm_interval_collapses_min_effect](bug-calm_interval_collapses_min_effect.md) | An interval of low noise collapsed `min_effect`, and uncoupled pairs stayed open |
| [calm_interval_lists_false_spread](bug-calm_interval_lists_false_spread.md) | After an interval of low noise, a verdict listed a spread that no push causes |
| [cancelled_push_is_blamed](bug-cancelled_push_is_blamed.md) | A violation halved senders whose pushes had been cancelled |
| [cancelled_push_is_not_marked_disturbed](bug-cancelled_push_is_not_marked_disturbed.md) | A neighbour's trials were undisturbed during the push of a sender that had missed a cancellation |
| [changes_calls_unmeasured_pair_uncoupled](bug-changes_calls_unmeasured_pair_uncoupled.md) | The list of changes called a pair without a verdict uncoupled |
| [changes_cursor_switches_baseline](bug-changes_cursor_switches_baseline.md) | A cursor of `/v1/changes` switched its baseline |
| [child_signal_ends_tuner](bug-child_signal_ends_tuner.md) | SIGTERM to a child that had just been forked ended its parent |
| [cli_list_truncated_silently](bug-cli_list_truncated_silently.md) | `vantra audit` and `vantra holds` did not mark a truncated list |
| [client_hangs_on_upload](bug-client_hangs_on_upload.md) | `ApiClient` hung on a large change to a paused node |
| [client_sends_nan_as_null](bug-client_sends_nan_as_null.md) | The Python client sent NaN as null, which removed a limit |
| [clock_skew_repeats_scheduled_sweep](bug-clock_skew_repeats_scheduled_sweep.md) | A leader whose wall clock was 1 s behind repeated the weekly sweep |
| [close_abandons_ramp_after_outage](bug-close_abandons_ramp_after_outage.md) | `close()` abandoned the ramp back from a push after an outage of the actuator |
| [close_fails_recording_apply](bug-close_fails_recording_apply.md) | `Agent.close()` failed every `apply` that calls `record_parameters` |
| [close_in_signal_handler_deadlocks](bug-close_in_signal_handler_deadlocks.md) | `Agent.close()` in a signal handler could hang the tuner |
| [close_with_scraped_readback_keeps_lease](bug-close_with_scraped_readback_keeps_lease.md) | An agent with a scraped read-back closed without releasing its lease |
| [coarser_rounding_voids_every_ramp](bug-coarser_rounding_voids_every_ramp.md) | Rounding coarser than the declared step voided every ramp |
| [codes_on_coarse_sensor](bug-codes_on_coarse_sensor.md) | Frequent error codes on a coarse sensor raised its noise unit |
| [confirmed_probe_hides_late_release](bug-confirmed_probe_hides_late_release.md) | An immediate effect hid a late-released harm of the same sender |
| [copied_damage_outvotes_intact_member](bug-copied_damage_outvotes_intact_member.md) | A flipped bit on one disk reached all three |
| [copied_state_frees_live_sender](bug-copied_state_frees_live_sender.md) | A copy of the state directory released a live sender's lease |
| [corrupt_alert_stays_forever](bug-corrupt_alert_stays_forever.md) | A corrupt alert record stopped all alerts, or stayed for good |
| [corrupt_archive_blocks_sweeps](bug-corrupt_archive_blocks_sweeps.md) | A corrupt archived map kept every later sweep from ending |
| [corrupt_audit_record_hides_log](bug-corrupt_audit_record_hides_log.md) | One corrupt audit record hid the whole log |
| [corrupt_incarnation_breaks_restore](bug-corrupt_incarnation_breaks_restore.md) | One corrupt record made every later backup unusable |
| [corrupt_old_fleet_passes_backup](bug-corrupt_old_fleet_passes_backup.md) | A corrupt old fleet version broke reads of intact maps |
| [corrupt_receiver_lowers_version](bug-corrupt_receiver_lowers_version.md) | The recovery of a corrupt receiver could lower a pair's version |
| [corrupt_record_disables_stop](bug-corrupt_record_disables_stop.md) | A corrupt epoch record disabled emergency stops |
| [corrupt_records_drop_pairs](bug-corrupt_records_drop_pairs.md) | With several corrupt records, a sweep completed with 0 pairs |
| [corrupt_revocation_is_permanent](bug-corrupt_revocation_is_permanent.md) | A corrupt revocation refused its loop for good |
| [crash_loop_disables_guardrail](bug-crash_loop_disables_guardrail.md) | A tuner in a crash loop counted as guarding, although it never read |
| [cursor_survives_restore](bug-cursor_survives_restore.md) | A cursor from before a restore returned another map under the same revision |
| [damaged_evidence_index_ends_worker](bug-damaged_evidence_index_ends_worker.md) | One damaged byte of `items.sqlite` ended the worker again and again |
| [damaged_evidence_is_never_repaired](bug-damaged_evidence_is_never_repaired.md) | A damaged copy of evidence was never repaired |
| [damaged_member_file_ends_node](bug-damaged_member_file_ends_node.md) | A flipped bit in the `member` file ended the node at every start |
| [dated_reading_breaks_guardrail](bug-dated_reading_breaks_guardrail.md) | A guardrail violation in a `DatedReading` never reached the service |
| [dated_reading_stalls_async_ramp](bug-dated_reading_stalls_async_ramp.md) | One exception froze an `AsyncAgent` in mid-ramp |
| [declared_lag_ignored_on_weak_sides](bug-declared_lag_ignored_on_weak_sides.md) | A diagnosis sought slow parts that the channel's declared lag excludes |
| [declared_max_lag_lifts_reduction](bug-declared_max_lag_lifts_reduction.md) | The tail of a push's own violation counted as an outside cause |
| [delay_masks_closing_phase_of_ramp](bug-delay_masks_closing_phase_of_ramp.md) | A receiver with a delay voided every push of a slew-limited sender |
| [delayed_source_blames_wrong_sender](bug-delayed_source_blames_wrong_sender.md) | A violation in a delayed sample was attributed to the pushes at its arrival |
| [delayed_source_voids_most_experiments](bug-delayed_source_voids_most_experiments.md) | Most experiments were void on a channel whose samples arrive several trials late |
| [delayed_timeouts_misreported](bug-delayed_timeouts_misreported.md) | Timeouts that became frequent after a delay were cleared or sized at the timeout value |
| [delayed_violation_blames_next_sender](bug-delayed_violation_blames_next_sender.md) | A delayed violation was charged to the next sender, and its cause kept full amplitude |
| [delayed_violation_keeps_amplitude](bug-delayed_violation_keeps_amplitude.md) | After a delayed violation, the sender kept its full amplitude for the rest of the round |
| [deleted_range_stays_in_agent](bug-deleted_range_stays_in_agent.md) | An agent kept the range of a deleted diagnosis |
| [deposed_leader_reduces_amplitude](bug-deposed_leader_reduces_amplitude.md) | A deposed leader could undo the reset of an amplitude |
| [deposed_leader_retries_resolved_alert](bug-deposed_leader_retries_resolved_alert.md) | A deposed leader fired a resolved alert again, for 24 hours |
| [diagnosis_drops_reconfigured_receiver](bug-diagnosis_drops_reconfigured_receiver.md) | A new diagnosis widened a range into the harm of a receiver that it left out |
| [diagnosis_outside_measurement_hours](bug-diagnosis_outside_measurement_hours.md) | The diagnosis that a schedule starts ignored the measurement hours |
| [diagnosis_violation_ends_pushes](bug-diagnosis_violation_ends_pushes.md) | One unrelated violation during a diagnosis stopped a sender for good |
| [disk_snapshot_frees_live_sender](bug-disk_snapshot_frees_live_sender.md) | A disk snapshot of a state directory released the original's lease |
| [dwell_ignored_after_controller_write](bug-dwell_ignored_after_controller_write.md) | A hold's first move ignored the dwell time after a controller's write |
| [dwell_ignored_after_failed_readback](bug-dwell_ignored_after_failed_readback.md) | One failed read-back reversed a push at once |
| [eight_parameters_cancel](bug-eight_parameters_cancel.md) | With 8 or more parameters, four effects cancelled under every default probe |
| [endless_blackout_breaks_status](bug-endless_blackout_breaks_status.md) | A blackout until the year 9999 broke the status and the metrics |
| [error_codes_collapse_limits](bug-error_codes_collapse_limits.md) | A diagnosis fitted error codes as readings |
| [etcd_only_node_clears_coupling](bug-etcd_only_node_clears_coupling.md) | With an etcd-only node, a restore or an upgrade left loops with the probes of 0.3.0 |
| [etcd_only_node_ready_before_repair](bug-etcd_only_node_ready_before_repair.md) | Beside a node without workers, `/readyz` was 200 before evidence was repaired |
| [excluded_neighbor_breaks_limit](bug-excluded_neighbor_breaks_limit.md) | A strong neighbour that could not hold gave a complete limit near neutral |
| [exclusion_groups_disconnect_agents](bug-exclusion_groups_disconnect_agents.md) | Large exclusion groups kept every agent from connecting |
| [expiry_hides_own_violation](bug-expiry_hides_own_violation.md) | A sender's own violation was forgotten if its lease expired |
| [exploring_sender_blocks_guarded_hold](bug-exploring_sender_blocks_guarded_hold.md) | A sender whose trials violate a neighbour's guardrail kept that neighbour from holding |
| [export_omits_outdated_mark](bug-export_omits_outdated_mark.md) | Exports and lists of pairs did not mark outdated verdicts |
| [extrapolated_curve_hides_growth](bug-extrapolated_curve_hides_growth.md) | A curve that was continued beyond its pushes hid a growth |
| [failed_over_exporter_blocks_readings](bug-failed_over_exporter_blocks_readings.md) | A query had no reading after its exporter failed over |
| [failed_readbacks_skip_ramp](bug-failed_readbacks_skip_ramp.md) | A hold that failed read-backs ended returned to the tuner's values in one step |
| [failed_replace_blocks_restore](bug-failed_replace_blocks_restore.md) | A failed `--credentials replace` blocked the next restore |
| [failed_write_disarms_fence](bug-failed_write_disarms_fence.md) | A failed write of neutral disarmed the fence, and the push stayed in force |
| [fast_tuner_harm_is_averaged_away](bug-fast_tuner_harm_is_averaged_away.md) | A fast tuner's harm in ordinary operation was averaged away |
| [fence_disarmed_by_replacement_ramp](bug-fence_disarmed_by_replacement_ramp.md) | A replacement's ramp disarmed the fence |
| [fence_reverts_ramp_beyond_neutral](bug-fence_reverts_ramp_beyond_neutral.md) | A fence set a loop to neutral again after its return had passed neutral |
| [fenced_ramp_stuck_after_expiry](bug-fenced_ramp_stuck_after_expiry.md) | A fenced ramp back was rejected after the fence had ended the push |
| [finer_quantum_keeps_noise_unit](bug-finer_quantum_keeps_noise_unit.md) | A quantum that proves finer leaves the noise unit at the coarser one |
| [fleet_change_forgets_time_of_day](bug-fleet_change_forgets_time_of_day.md) | After a change of a channel's unit, a daily coupling was cleared at other hours |
| [forked_worker_keeps_lock](bug-forked_worker_keeps_lock.md) | A forked worker kept the dead tuner's lock |
| [frequent_scrapes_void_slow_calls](bug-frequent_scrapes_void_slow_calls.md) | With frequent samples and slow calls, every push was void |
| [frequent_timeouts_cleared](bug-frequent_timeouts_cleared.md) | A push that made timeouts 100 times as frequent was cleared |
| [frozen_guardrail_allows_grant](bug-frozen_guardrail_allows_grant.md) | A paused guardrail loop did not prevent a grant |
| [frozen_sensor_clears_coupling](bug-frozen_sensor_clears_coupling.md) | A sensor that froze in one sweep cleared a coupling in the next |
| [full_disk_hold_without_marker](bug-full_disk_hold_without_marker.md) | With a full state directory, a hold started without a marker |
| [full_disk_makes_watchdog_overwrite_tuner](bug-full_disk_makes_watchdog_overwrite_tuner.md) | With a full state directory, the watchdog overwrote a running tuner |
| [full_store_drops_guardrail](bug-full_store_drops_guardrail.md) | On a full store, a guardrail violation did not reach the sender |
| [full_store_hides_second_process](bug-full_store_hides_second_process.md) | On a full store, other workers did not see a loop's second process |
| [full_store_loses_amplitude_reduction](bug-full_store_loses_amplitude_reduction.md) | A violation on a full store was forgotten after the documented restart |
| [full_store_restart_refuses_cancel](bug-full_store_restart_refuses_cancel.md) | Nodes that restarted on a full store refused status, pause and cancel |
| [gain_change_clears_coupling](bug-gain_change_clears_coupling.md) | Couplings were cleared after a sensor's gain fell 1,000 times in mid-sweep |
| [garbage_readings_clear_pairs](bug-garbage_readings_clear_pairs.md) | Holds that consist of garbage values cleared couplings |
| [goal_change_keeps_limits](bug-goal_change_keeps_limits.md) | A reversed goal left limits current and the alert silent |
| [growth_alert_keeps_old_owner](bug-growth_alert_keeps_old_owner.md) | A growth alert stayed with a loop's earlier owner |
| [guardrail_unread_during_ramp_back](bug-guardrail_unread_during_ramp_back.md) | An unheld loop's guardrail was not read during a round's last ramp back |
| [handled_signal_ends_tuner](bug-handled_signal_ends_tuner.md) | A signal that the application handled ended its process |
| [hold_at_best_hides_harmful_coupling](bug-hold_at_best_hides_harmful_coupling.md) | Holding at the best trial hid a harmful coupling, or cleared it |
| [hold_parameters_misstate_coupling](bug-hold_parameters_misstate_coupling.md) | With hold parameters, the map called a harmful coupling helpful |
| [hold_parameters_restore_exceeds_cap](bug-hold_parameters_restore_exceeds_cap.md) | With hold parameters and a slew limit, the cap cut off the restore |
| [hold_parameters_void_every_ramp](bug-hold_parameters_void_every_ramp.md) | Hold parameters with a slew limit voided every push to the farther extreme |
| [huge_code_inflates_min_scale](bug-huge_code_inflates_min_scale.md) | One hold of a huge error code cleared real couplings |
| [hung_write_repeats_late](bug-hung_write_repeats_late.md) | A hung write was repeated with exponential backoff |
| [hung_writes_disable_apply](bug-hung_writes_disable_apply.md) | After 8 hung calls, the agent never called `apply` again |
| [imprecise_own_shape_missizes](bug-imprecise_own_shape_missizes.md) | Effects on a channel with a rejected or inverse step could be 30% too large |
| [instant_sum_omits_down_target](bug-instant_sum_omits_down_target.md) | An instant `sum()` omitted a target that was down |
| [interrupt_in_worker_thread](bug-interrupt_in_worker_thread.md) | Ctrl-C did not end a push if another thread received the signal |
| [interrupted_restore_never_ends](bug-interrupted_restore_never_ends.md) | An interrupted restore of a well-filled store never ended |
| [invalid_stop_crashes_workers](bug-invalid_stop_crashes_workers.md) | A refused stop put a node's workers into a crash loop |
| [ipv6_host_name_is_unreachable](bug-ipv6_host_name_is_unreachable.md) | Host names with only IPv6 addresses formed no cluster |
| [joint_check_masked_by_third_parameter](bug-joint_check_masked_by_third_parameter.md) | A helpful third parameter masked the joint check of two others |
| [joint_probe_hides_weaker_harm](bug-joint_probe_hides_weaker_harm.md) | With several parameters, a weaker harm still gave a complete limit |
| [joint_push_needs_no_confirmation](bug-joint_push_needs_no_confirmation.md) | A new joint push needed no confirmation |
| [K3](bug-K3.md) | With a slow `fsync`, tuners resumed late after an emergency stop |
| [K6](bug-K6.md) | A watchdog and a late agent that ramped at once exceeded the slew limit |
| [K9](bug-K9.md) | The undo log told histories apart by wall clock |
| [K13](bug-K13.md) | When all disks filled at once, etcd members exited and reads failed |
| [K14](bug-K14.md) | The read limit could stay at 4 or 5 after a pause |
| [K16](bug-K16.md) | The fault schedules had no slow or failing read-back, and the upgrade's refusals were unchecked |
| [K17](bug-K17.md) | etcd 3.5.6 was accepted, and a backup's header could have the wrong format |
| [killed_sidecar_leaves_command_running](bug-killed_sidecar_leaves_command_running.md) | A killed sidecar's command outlived its timeout |
| [lasting_spread_cleared](bug-lasting_spread_cleared.md) | A spread that follows the sender's largest recent setpoint was cleared |
| [lasting_timeouts_cleared_beside_usual_ones](bug-lasting_timeouts_cleared_beside_usual_ones.md) | Timeouts that outlasted their cause were cleared on a channel that has some at neutral |
| [lasting_timeouts_misreported](bug-lasting_timeouts_misreported.md) | Timeouts that outlasted their cause were sized too low |
| [late_release_cleared_by_chance](bug-late_release_cleared_by_chance.md) | A washout that no trial preceded cleared a step that is released late |
| [late_release_lists_false_probe](bug-late_release_lists_false_probe.md) | A response that was released late could be listed for the other probe too |
| [late_report_keeps_amplitude](bug-late_report_keeps_amplitude.md) | A violation that was reported after its round reduced nothing |
| [late_resume_clears_coupling](bug-late_resume_clears_coupling.md) | A slow resume restarted the controller inside the next hold, and a coupling was cleared |
| [late_samples_exceed_row_limit](bug-late_samples_exceed_row_limit.md) | Observations of several delayed channels had more rows than a node accepts |
| [late_spread_cleared](bug-late_spread_cleared.md) | A spread that is released late, and that the tuner's own trials keep on, was cleared |
| [leader_restart_repeats_resolution](bug-leader_restart_repeats_resolution.md) | A leader's orderly restart repeated a resolution |
| [lifted_blackout_counts_toward_deadline](bug-lifted_blackout_counts_toward_deadline.md) | Lifting a blackout charged its elapsed time to the deadline |
| [limit_complete_despite_outdated_verdict](bug-limit_complete_despite_outdated_verdict.md) | A range stayed complete although a clearance was outdated |
| [local_hold_cap_voids_every_hold](bug-local_hold_cap_voids_every_hold.md) | An agent's own `max_hold_seconds` voided every hold |
| [loosened_fleet_needs_no_confirmation](bug-loosened_fleet_needs_no_confirmation.md) | Six loosening fleet changes needed no confirmation |
| [lossy_leader_stalls_cluster](bug-lossy_leader_stalls_cluster.md) | An etcd leader with a lossy link was not replaced |
| [lost_close_releases_later_quarantine](bug-lost_close_releases_later_quarantine.md) | A paused node executed an old release whose client's close was lost |
| [lost_violation_is_not_repeated](bug-lost_violation_is_not_repeated.md) | A violation that was sent during a failover was lost |
| [malformed_header_logs_credential](bug-malformed_header_logs_credential.md) | A malformed header wrote the credential to the log |
| [manual_sweep_drops_scheduled_start](bug-manual_sweep_drops_scheduled_start.md) | A manual sweep that ended before a delayed scheduled start cancelled that start |
| [mean_harm_hidden_by_variance](bug-mean_harm_hidden_by_variance.md) | A harm of the mean was dropped beside a larger spread, and the limit allowed it |
| [minority_bit_flip_deletes_verdict](bug-minority_bit_flip_deletes_verdict.md) | A bit that flipped on one disk of three deleted a verdict from all |
| [mixed_upgrade_stalls_sweep](bug-mixed_upgrade_stalls_sweep.md) | A leader of 7e6012e planned no round for a sender with 8 parameters during an upgrade |
| [moved_neutral_resolves_harm](bug-moved_neutral_resolves_harm.md) | A push of 3% of the harmful one ended its alert |
| [moved_sender_keeps_alert](bug-moved_sender_keeps_alert.md) | An alert stayed after its sender had left the channel's resource |
| [N1](bug-N1.md) | A later sweep under faults left a removed coupling undecided |
| [N8](bug-N8.md) | A brief outside violation left an innocent sender at half amplitude |
| [narrower_push_forgets_time_of_day](bug-narrower_push_forgets_time_of_day.md) | A clearance of a shorter push erased the time of day of a daily harm |
| [narrower_push_hides_growth](bug-narrower_push_hides_growth.md) | After a narrower push, a tripled harm fired no growth alert |
| [narrower_push_keeps_harm_removed](bug-narrower_push_keeps_harm_removed.md) | After a narrower push, a harm that grew stayed removed |
| [narrower_push_withdraws_diagnosed_limit](bug-narrower_push_withdraws_diagnosed_limit.md) | A clearance at a narrower push withdrew the range of a harm that only the diagnosis had found |
| [neighbor_trips_stall_clearance](bug-neighbor_trips_stall_clearance.md) | A coupled neighbour's trips passed for a delayed response of an uncoupled sender |
| [new_harm_side_keeps_limits_current](bug-new_harm_side_keeps_limits_current.md) | A new harm on the other side left the limit current |
| [new_signing_key_lasts_one_start](bug-new_signing_key_lasts_one_start.md) | A node that started once with `--new-signing-key` refused its next start |
| [no_retest_after_long_veto](bug-no_retest_after_long_veto.md) | No retest started after a long veto had ended |
| [noisy_pulse_collapses_irregular_limit](bug-noisy_pulse_collapses_irregular_limit.md) | One noisy pulse ended a range long before a harmful band |
| [numpy_hold_cap_breaks_marker](bug-numpy_hold_cap_breaks_marker.md) | A numpy scalar as `max_hold_seconds` made every marker unsaveable |
| [numpy_timestamp_disconnects_agent](bug-numpy_timestamp_disconnects_agent.md) | A numpy timestamp in a `DatedReading` disconnected the agent for good |
| [offline_backup_ignores_node_cache](bug-offline_backup_ignores_node_cache.md) | `vantra backup --offline` did not find the node's etcd |
| [offline_helped_receiver_loses_limit](bug-offline_helped_receiver_loses_limit.md) | A helped receiver that was offline lost its protection |
| [old_clearance_restores_violating_push](bug-old_clearance_restores_violating_push.md) | An earlier clearance restored the full push of a sender that violated a guardrail at 6% |
| [old_node_drops_provisional_flag](bug-old_node_drops_provisional_flag.md) | An old node turned a provisional verdict into a final one with the same version |
| [old_removed_host_adds_voters](bug-old_removed_host_adds_voters.md) | A removed host that ran 0.3.0 added voters |
| [old_sample_prolongs_later_holds](bug-old_sample_prolongs_later_holds.md) | One outage of a scraped read-back prolonged every later hold |
| [old_summary_skips_outdated_limit](bug-old_summary_skips_outdated_limit.md) | A diagnosis of 0.3.0 was out of date on its page, and current in the list of limits |
| [old_tolerance_overrides_new](bug-old_tolerance_overrides_new.md) | An earlier tolerance for one receiver overrode a stricter new one for all |
| [ops_assume_lost_learner](bug-ops_assume_lost_learner.md) | `--assume-lost` recovered no quorum if another node was a learner |
| [ops_damaged_database](bug-ops_damaged_database.md) | One damaged etcd database prevented the quorum after a power loss |
| [ops_empty_disk_stop](bug-ops_empty_disk_stop.md) | Without a quorum, a node with an empty disk accepted no stop |
| [ops_leaked_key_returns](bug-ops_leaked_key_returns.md) | Renewing a certificate brought back a leaked signing key |
| [ops_leftover_copy](bug-ops_leftover_copy.md) | An interrupted copy kept a node down on a nearly full disk |
| [ops_predating_disk](bug-ops_predating_disk.md) | One disk from before a restore overwrote two intact disks |
| [ops_renewed_restore](bug-ops_renewed_restore.md) | A restore formed no quorum after certificate renewals |
| [ops_restore_added_loop](bug-ops_restore_added_loop.md) | After a restore, two senders pushed beside a loop that the backup lacked |
| [ops_revoked_pending_request](bug-ops_revoked_pending_request.md) | A revoked operator completed a request whose body was delayed |
| [ops_rolled_back_upgrade](bug-ops_rolled_back_upgrade.md) | After an upgrade from f012e28 was rolled back half-way, no sweep ran again |
| [ops_stale_upgrade_marker](bug-ops_stale_upgrade_marker.md) | The store switched to format 2 although an etcd-only node was rolled back |
| [ops_zeroed_backup_sector](bug-ops_zeroed_backup_sector.md) | `vantra restore` accepted a damaged backup and restored a prefix of it |
| [optuna_disturbed_failure_is_kept](bug-optuna_disturbed_failure_is_kept.md) | A disturbed attempt that raised failed its Optuna trial |
| [optuna_samplers_leave_narrowed_range](bug-optuna_samplers_leave_narrowed_range.md) | Two Optuna samplers broke `narrow_range` |
| [other_writer_before_edge_is_missed](bug-other_writer_before_edge_is_missed.md) | With short trials and a delayed read-back, another writer passed for a slow scrape |
| [outdated_clearance_is_unmarked](bug-outdated_clearance_is_unmarked.md) | A clearance from before a fleet change was shown as a current one |
| [outdated_directory_ends_workers](bug-outdated_directory_ends_workers.md) | One node with an outdated directory ended the workers of a current node |
| [outside_violation_halves_strong_sender](bug-outside_violation_halves_strong_sender.md) | A brief outside violation left a strongly coupled sender at half amplitude |
| [own_violation_halves_predecessor](bug-own_violation_halves_predecessor.md) | A loop's own violation left its uncoupled predecessor at half amplitude |
| [partial_fixed_brute_force_raises](bug-partial_fixed_brute_force_raises.md) | `BruteForceSampler` inside a `PartialFixedSampler` still raised in a narrowed range |
| [partial_stop_confirms_open_push](bug-partial_stop_confirms_open_push.md) | Without a quorum, a stop counted a loop as confirmed while its push was in force |
| [partitioned_holds_exceed_fraction](bug-partitioned_holds_exceed_fraction.md) | Partitioned loops did not count toward `max_held_fraction` |
| [paused_node_outlives_restore](bug-paused_node_outlives_restore.md) | A node that was paused during a restore served the earlier history |
| [paused_node_releases_later_quarantine](bug-paused_node_releases_later_quarantine.md) | A timed-out release freed a later quarantine, and two senders pushed |
| [paused_node_replays_violation](bug-paused_node_replays_violation.md) | A resumed node took an old violation for a new one, and halved an innocent sender |
| [paused_node_revives_released_stop](bug-paused_node_revives_released_stop.md) | A resumed node brought back a released stop |
| [pending_fleet_change_lost](bug-pending_fleet_change_lost.md) | An update with a matching `expected_version` discarded a saved change |
| [pending_restore_overwrites_tuner](bug-pending_restore_overwrites_tuner.md) | A restore that an outage interrupted overwrote a newer write of the tuner |
| [piped_restore_stages_empty_file](bug-piped_restore_stages_empty_file.md) | A backup from a pipe was staged as an empty file |
| [plan_refused_after_reordering](bug-plan_refused_after_reordering.md) | The plan of the applied file was refused after its resources were reordered |
| [planned_hold_end_cancels_round](bug-planned_hold_end_cancels_round.md) | A hold that ends as planned can cancel its round |
| [privileged_command_outlives_timeout](bug-privileged_command_outlives_timeout.md) | A command that could not be killed outlived the proof of neutral |
| [prometheus_gap_extends_max_age](bug-prometheus_gap_extends_max_age.md) | One gap in a series let a stale Prometheus sample count as a reading |
| [prometheus_name_pattern_hides_stale_series](bug-prometheus_name_pattern_hides_stale_series.md) | A fresh series hid a stale one of another name |
| [prometheus_name_pattern_ignores_scrape_interval](bug-prometheus_name_pattern_ignores_scrape_interval.md) | A name pattern lost half of its readings at a scrape interval of 60 s |
| [prometheus_name_pattern_times_out](bug-prometheus_name_pattern_times_out.md) | A pattern with hundreds of metric names timed out |
| [promoted_member_loses_write](bug-promoted_member_loses_write.md) | A write that a newly promoted member acknowledged was lost |
| [provisional_verdict_complete_limit](bug-provisional_verdict_complete_limit.md) | A provisional verdict gave a complete range |
| [provisional_verdict_resets_repeated_harm](bug-provisional_verdict_resets_repeated_harm.md) | A provisional verdict made the alerts forget the last sweep's harm |
| [pruned_attempt_repeats_in_tight_loop](bug-pruned_attempt_repeats_in_tight_loop.md) | A disturbed attempt that was pruned at once was repeated in a tight loop |
| [push_ended_as_preexisting_is_not_blamed](bug-push_ended_as_preexisting_is_not_blamed.md) | A push that ended as `guardrail_preexisting` was no suspect of the violation that it caused |
| [push_limit_ignores_quarantine](bug-push_limit_ignores_quarantine.md) | A new `max_concurrent_pushes` ignored a quarantined push |
| [python312_exit_abandons_push](bug-python312_exit_abandons_push.md) | On Python 3.12.0 to 3.12.2, a tuner that exited without `close` left its push in force |
| [quarantine_blocks_other_resources](bug-quarantine_blocks_other_resources.md) | With `max_concurrent_pushes`, a quarantine denied leases on unrelated resources |
| [quarantine_metric_lost_after_restart](bug-quarantine_metric_lost_after_restart.md) | `vantra_quarantines` was 0 after a restart without a quorum |
| [raised_amplitude_loses_dead_zone_coupling](bug-raised_amplitude_loses_dead_zone_coupling.md) | A violation at a raised amplitude halved it to below the one that was safe |
| [ramp_back_not_marked_disturbed](bug-ramp_back_not_marked_disturbed.md) | Neighbours' trials were not disturbed during a sender's ramp back |
| [ramp_misses_write_before_readback](bug-ramp_misses_write_before_readback.md) | A ramp back overwrote another writer's value |
| [range_aggregate_omits_down_target](bug-range_aggregate_omits_down_target.md) | An aggregate of a range function omitted a target that was down |
| [range_withdrawn_without_resolution](bug-range_withdrawn_without_resolution.md) | An agent's range was withdrawn although the coupling was not resolved |
| [readback_outage_suspends_tuning](bug-readback_outage_suspends_tuning.md) | An outage of the read-back from a push on left every trial disturbed |
| [readded_loop_resolved_without_bound](bug-readded_loop_resolved_without_bound.md) | A coupling was resolved without a bound after its loop had left the fleet |
| [ready_before_evidence_repair](bug-ready_before_evidence_repair.md) | `/readyz` was 200 before evidence was repaired |
| [reconnect_clears_standing_violation](bug-reconnect_clears_standing_violation.md) | A reconnection erased a standing violation |
| [reconnected_duplicate_keeps_verdict](bug-reconnected_duplicate_keeps_verdict.md) | A partitioned duplicate that connected again caused no retest |
| [rediagnosis_drops_helped_receiver](bug-rediagnosis_drops_helped_receiver.md) | A second diagnosis dropped the limit of a receiver whose verdict is helpful |
| [reduced_senders_cancel_each_other](bug-reduced_senders_cancel_each_other.md) | After one violation with two suspects, most experiments were cancelled |
| [reduced_verdict_gives_complete_limit](bug-reduced_verdict_gives_complete_limit.md) | A verdict of a reduced amplitude gave a complete limit at the full one |
| [refused_release_takes_effect](bug-refused_release_takes_effect.md) | A release that was refused with 507 took effect |
| [refuted_shape_loses_own_lag](bug-refuted_shape_loses_own_lag.md) | A refuted step response took the measured own lag with it |
| [released_stop_returns](bug-released_stop_returns.md) | A stop that nodes accepted without service time returned after its release |
| [removed_channel_resolved_by_unrelated](bug-removed_channel_resolved_by_unrelated.md) | The clearance of an unrelated channel withdrew the range of a removed one |
| [removed_harm_outlives_trial_reports](bug-removed_harm_outlives_trial_reports.md) | A harm stayed removed after its sender had stopped reporting its parameters |
| [removed_host_adopts_epoch](bug-removed_host_adopts_epoch.md) | A removed host could take the restored cluster's epoch for its own |
| [removed_host_breaks_quorum](bug-removed_host_breaks_quorum.md) | A removed host that booted once left voters that ended the quorum |
| [removed_host_keeps_serving](bug-removed_host_keeps_serving.md) | A removed host's workers ran under the name of its successor |
| [removed_hosts_admit_each_other](bug-removed_hosts_admit_each_other.md) | Two removed hosts confirmed each other's outdated list of hosts |
| [removed_majority_keeps_serving](bug-removed_majority_keeps_serving.md) | Two removed hosts of three ran a second cluster |
| [removed_majority_resumes_serving](bug-removed_majority_resumes_serving.md) | Two removed hosts served again while the remaining host rejoined |
| [removed_probe_drops_diagnosed_harm](bug-removed_probe_drops_diagnosed_harm.md) | A removed probe dropped the limit of a harm that only the diagnosis had found |
| [removed_probe_lifts_reduction](bug-removed_probe_lifts_reduction.md) | Removing a harmless probe lifted an amplitude reduction |
| [removed_probe_resolves_harm](bug-removed_probe_resolves_harm.md) | A harm counted as resolved after its probe was removed from the fleet file |
| [renamed_parameter_silences_alert](bug-renamed_parameter_silences_alert.md) | A renamed parameter left its harm removed for good |
| [renewal_leaves_alert_firing](bug-renewal_leaves_alert_firing.md) | A certificate renewal left an alert firing |
| [repaired_receiver_blocks_map_reads](bug-repaired_receiver_blocks_map_reads.md) | After a corrupt receiver without couplings was saved again, no node could read the map |
| [repeated_report_undoes_reset](bug-repeated_report_undoes_reset.md) | A repeated report of an old violation undid an amplitude reset |
| [repeated_restore_confirmation_fails](bug-repeated_restore_confirmation_fails.md) | A repeated confirm-restore exited with 1 |
| [repeated_scraped_violation_is_backdated](bug-repeated_scraped_violation_is_backdated.md) | A new session dated a scraped violation up to a scrape interval too early |
| [replaced_host_blocks_rejoins](bug-replaced_host_blocks_rejoins.md) | A replaced host that booted once left a learner, and no node could rejoin |
| [replaced_host_discards_restore](bug-replaced_host_discards_restore.md) | A replaced host initialized the new store, and the restore was discarded |
| [replaced_retest_is_not_archived](bug-replaced_retest_is_not_archived.md) | An automatic retest that `sweep start` replaced vanished |
| [reset_halves_innocent_sender_for_weeks](bug-reset_halves_innocent_sender_for_weeks.md) | After `amplitude reset` of a violation's cause, an innocent sender stayed halved for three weeks |
| [restart_erases_hold_time](bug-restart_erases_hold_time.md) | A tuner's restart erased its hold from the budget |
| [restart_repeats_watchdog_restore](bug-restart_repeats_watchdog_restore.md) | A restarted agent repeated the restore of the watchdog |
| [restart_reserve_aborts_copy](bug-restart_reserve_aborts_copy.md) | A node allocated its freed reserve again, and aborted every copy |
| [restarted_agent_awaits_sample_beyond_cap](bug-restarted_agent_awaits_sample_beyond_cap.md) | A restarted agent held trials beyond the cap while it waited for a sample of its restore |
| [restarted_tuner_misses_range](bug-restarted_tuner_misses_range.md) | A restarted tuner got the full range although its agent was connected |
| [restarted_watchdog_repeats_restore](bug-restarted_watchdog_repeats_restore.md) | A restarted watchdog repeated a finished restore over an operator's value |
| [restarted_worker_serves_partial_restore](bug-restarted_worker_serves_partial_restore.md) | A worker that returned during the load of a backup served the incomplete store |
| [restore_drifts_with_readback_offset](bug-restore_drifts_with_readback_offset.md) | A read-back's offset was added to the setpoint at every hold |
| [restore_dropped_after_short_outage](bug-restore_dropped_after_short_outage.md) | An actuator outage at a hold's end dropped the restore for good |
| [restore_forgets_retired_key](bug-restore_forgets_retired_key.md) | After a restore, a rolled-back node brought back a leaked signing key |
| [restore_frees_paused_sender](bug-restore_frees_paused_sender.md) | A restore freed the resource of a paused sender with a second state directory |
| [restore_ignores_steps_beyond_extreme](bug-restore_ignores_steps_beyond_extreme.md) | A restore ignored `steps` if the tuner's value was beyond `low` or `high` |
| [restore_leaves_alert_firing](bug-restore_leaves_alert_firing.md) | An alert from after a restored backup was never resolved |
| [restore_mixes_change_lists](bug-restore_mixes_change_lists.md) | After a restore, `vantra changes` answered with another pair of sweeps |
| [restore_moves_mount_point](bug-restore_moves_mount_point.md) | The manual's restore failed if the data directory was a mount point |
| [restored_node_json_reverts_quota](bug-restored_node_json_reverts_quota.md) | A replaced machine's outdated quota made the cluster refuse writes |
| [retest_takes_neighbor_for_noise](bug-retest_takes_neighbor_for_noise.md) | A retest took a neighbour's new coupling for noise, and cleared a harm |
| [revocation_accepts_wrong_id](bug-revocation_accepts_wrong_id.md) | `vantra credentials revoke --id` reported success for a wrong id or name |
| [revocation_misses_later_generation](bug-revocation_misses_later_generation.md) | After a restore, revoking a name missed its later credentials |
| [rollback_ignores_pending_fleet](bug-rollback_ignores_pending_fleet.md) | Applying the previous file did not withdraw a pending fleet |
| [rounding_actuator_keeps_limit_incomplete](bug-rounding_actuator_keeps_limit_incomplete.md) | An actuator that rounds kept a limit incomplete |
| [safety_schedule_without_unfenced_loop](bug-safety_schedule_without_unfenced_loop.md) | Some seeds gave no safety schedule |
| [scraped_ramp_exceeds_cap](bug-scraped_ramp_exceeds_cap.md) | With a slew limit and a scraped read-back, a dead agent's restore ended after the hold cap |
| [scraped_readback_voids_every_push](bug-scraped_readback_voids_every_push.md) | A read-back that was scraped less than twice a trial voided every push |
| [second_channel_forgets_time_of_day](bug-second_channel_forgets_time_of_day.md) | A second effect of a coupled pair was dropped at other hours |
| [second_diagnosis_drops_retained_harm](bug-second_diagnosis_drops_retained_harm.md) | The second diagnosis after a channel's removal dropped the limit of that channel |
| [second_interrupt_abandons_ramp](bug-second_interrupt_abandons_ramp.md) | A second Ctrl-C abandoned the ramp back |
| [second_lag_harm_dropped](bug-second_lag_harm_dropped.md) | A sender's slow harm was dropped if it also had a fast effect |
| [second_probe_forgets_time_of_day](bug-second_probe_forgets_time_of_day.md) | The effect of a second probe was dropped at other hours |
| [second_retest_drops_scheduled_sweep](bug-second_retest_drops_scheduled_sweep.md) | Two retests in a row dropped the week's scheduled sweep |
| [settling_sample_becomes_expected_reading](bug-settling_sample_becomes_expected_reading.md) | A sample of a settling actuator was taken for its rounding |
| [shared_read_is_refused_early](bug-shared_read_is_refused_early.md) | A read that joined a waiting read got 429 without having waited 0.4 s |
| [short_cap_receiver_starves_sweep](bug-short_cap_receiver_starves_sweep.md) | A receiver with a short hold cap took every round while other pairs waited |
| [short_side_misstates_other_push](bug-short_side_misstates_other_push.md) | A verdict scaled every push by the side on which the actuator stopped short |
| [short_washout_clears_late_release](bug-short_washout_clears_late_release.md) | A late release was cleared if the loops' limits shortened its washout |
| [shown_fleet_exceeds_size_limit](bug-shown_fleet_exceeds_size_limit.md) | `fleet apply` refused the output of `fleet show` |
| [sidecar_error_reveals_password](bug-sidecar_error_reveals_password.md) | An error page could put the Base64 of the plant's password into the sidecar's log |
| [sidecar_hold_ignores_unresolved_trial_write](bug-sidecar_hold_ignores_unresolved_trial_write.md) | A trial's unresolved write did not delay the hold |
| [sidecar_password_encoding](bug-sidecar_password_encoding.md) | The sidecar encoded a URL's password as Latin-1 |
| [sidecar_restores_scraped_value](bug-sidecar_restores_scraped_value.md) | The sidecar restored a stale Prometheus sample |
| [sidecar_sends_unfilled_placeholder](bug-sidecar_sends_unfilled_placeholder.md) | The sidecar sent a literal placeholder to the actuator |
| [sidecar_target_timeout_is_capped](bug-sidecar_target_timeout_is_capped.md) | An HTTP target's `timeout_seconds` was capped at 300 |
| [sidecar_trial_returns_hold_sample](bug-sidecar_trial_returns_hold_sample.md) | An undisturbed sidecar trial returned a sample of the hold |
| [signal_in_another_thread_is_lost](bug-signal_in_another_thread_is_lost.md) | A terminating signal was lost if another thread received it |
| [sigterm_abandons_async_ramp](bug-sigterm_abandons_async_ramp.md) | One SIGTERM abandoned a push in a process with two `AsyncAgent`s |
| [silent_peer_delays_slow_leader_check](bug-silent_peer_delays_slow_leader_check.md) | With five nodes, a silent peer delayed the replacement of a slow leader by 5 s |
| [slew_failed_read_before_rise](bug-slew_failed_read_before_rise.md) | One failed read before a push made the agent jump to the extreme |
| [slew_limit_washouts_exhaust_budget](bug-slew_limit_washouts_exhaust_budget.md) | A dwell time or a ramp wasted a loop's hold budget on washouts |
| [slightly_weaker_harm_gives_complete_limit](bug-slightly_weaker_harm_gives_complete_limit.md) | A harm that was less than a quarter weaker during the diagnosis gave a complete limit |
| [slow_apply_voids_dwelling_push](bug-slow_apply_voids_dwelling_push.md) | With a dwell time, a slow `apply` voided pushes |
| [slow_apply_voids_every_ramp](bug-slow_apply_voids_every_ramp.md) | With a slew limit, a slow `apply` voided every push |
| [slow_decay_cleared](bug-slow_decay_cleared.md) | A coupling of 30 noise units with a slow decay was cleared |
| [slow_harm_on_helpful_side](bug-slow_harm_on_helpful_side.md) | A slow harm was missed on a side whose short pulses help |
| [slow_leader_stalls_cluster](bug-slow_leader_stalls_cluster.md) | One node with a slow link stopped the whole cluster |
| [slow_neighbor_inflates_noise_unit](bug-slow_neighbor_inflates_noise_unit.md) | A neighbour with a slow and a fast response raised `min_effect` 12 to 36 times |
| [slow_read_lapses_standing_violation](bug-slow_read_lapses_standing_violation.md) | One slow read let a sender push into a standing violation |
| [slow_readback_delays_watchdog_restore](bug-slow_readback_delays_watchdog_restore.md) | With a slow read-back, the watchdog's restore ended after the hold cap |
| [slow_release_below_trials_cleared](bug-slow_release_below_trials_cleared.md) | A response that is released late, and that the tuner's own trials keep on, was cleared |
| [slow_release_cleared](bug-slow_release_cleared.md) | A coupling of 50 noise units that released two minutes late was cleared |
| [slow_resume_is_killed](bug-slow_resume_is_killed.md) | A resume that took over one trial was cancelled at every attempt |
| [slow_scrape_voids_every_push](bug-slow_scrape_voids_every_push.md) | A slow exporter of `read_parameters` made the agent's own edges look like another writer's |
| [small_harm_never_alerts](bug-small_harm_never_alerts.md) | A harm of 1.35 times `min_effect` that appeared after the first sweep often did not alert |
| [spread_collapses_mean_limit](bug-spread_collapses_mean_limit.md) | The spread of far pushes narrowed the limit of the mean to nothing |
| [stale_journal_returns_loop_to_extreme](bug-stale_journal_returns_loop_to_extreme.md) | A ramp from an outdated record moved a neutral loop back to its extreme |
| [stale_own_lag_clears_slow_coupling](bug-stale_own_lag_clears_slow_coupling.md) | An own lag from an earlier sweep was never dropped |
| [stale_quantum_after_sensor_change](bug-stale_quantum_after_sensor_change.md) | A quantum from an earlier sweep was never unlearned |
| [stale_sample_proves_neutral](bug-stale_sample_proves_neutral.md) | A sample from before a push proved that it had ended |
| [stale_sample_returns_tuner_to_extreme](bug-stale_sample_returns_tuner_to_extreme.md) | After an outage of the actuator, a ramp moved the running tuner back toward the push |
| [stalled_alert_outside_measurement_hours](bug-stalled_alert_outside_measurement_hours.md) | `VantraSweepStalled` fired while a sweep waited for its measurement hours |
| [stalled_alertmanager_keeps_resolved_alert](bug-stalled_alertmanager_keeps_resolved_alert.md) | A stalled Alertmanager kept an ended alert for 24 hours |
| [stalled_copy_blocks_rejoins](bug-stalled_copy_blocks_rejoins.md) | One nearly full disk kept every other crashed node from returning |
| [stalled_exports_block_client](bug-stalled_exports_block_client.md) | Stalled exports blocked another client although other nodes were idle |
| [step_rounding_leaves_limits](bug-step_rounding_leaves_limits.md) | Rounding to `steps` took a write outside the owner's limits |
| [stepped_float_leaves_its_grid](bug-stepped_float_leaves_its_grid.md) | A float with a step left its grid when its minimum was narrowed |
| [stop_after_restore_never_confirms](bug-stop_after_restore_never_confirms.md) | After a restore, `vantra stop` listed every sender as unconfirmed without a reason |
| [stop_id_collision_loses_scope](bug-stop_id_collision_loses_scope.md) | Of two acknowledged stops with one id, one scope was lost |
| [stop_metric_is_zero_without_quorum](bug-stop_metric_is_zero_without_quorum.md) | `vantra_emergency_stops` was 0 after a restart without a quorum |
| [stop_misses_reconnecting_agents](bug-stop_misses_reconnecting_agents.md) | The last live node disconnected its agents, so its stop reached them 12 s late |
| [stop_waits_for_silent_nodes](bug-stop_waits_for_silent_nodes.md) | `vantra stop` was silent for over 30 s when a majority hung |
| [strong_neighbor_inflates_noise_unit](bug-strong_neighbor_inflates_noise_unit.md) | A very strong neighbour raised `min_effect` |
| [successive_partitions_stop_writes](bug-successive_partitions_stop_writes.md) | Without `pidfd_getfd`, two ready and connected nodes accepted no write |
| [suggest_int_leaves_narrowed_range](bug-suggest_int_leaves_narrowed_range.md) | `suggest_int` drew below a narrowed range |
| [sum_over_targets_is_never_decided](bug-sum_over_targets_is_never_decided.md) | A sum over staggered Prometheus targets never got a verdict for a coupling |
| [supervisor_imports_delay_start](bug-supervisor_imports_delay_start.md) | A node started a second later than in 0.3.0 |
| [suspect_labelled_helpful](bug-suspect_labelled_helpful.md) | A suspect was labelled helpful although its other push harmed |
| [suspended_node_releases_later_quarantine](bug-suspended_node_releases_later_quarantine.md) | A node whose clock had stopped executed an old release |
| [T1](bug-T1.md) | Several checks had been weakened to fit the code |
| [T2](bug-T2.md) | Some tests depended on real time |
| [terminated_backup_leaves_file](bug-terminated_backup_leaves_file.md) | A terminated backup left a file that was never deleted |
| [tolerance_rejects_channel_with_colon](bug-tolerance_rejects_channel_with_colon.md) | `--tolerance` refused a channel with a colon |
| [train_passes_for_gain_change](bug-train_passes_for_gain_change.md) | A train on a channel around 0 passed for a change of the sensor's gain |
| [trials_beyond_neutral_count_as_harmless](bug-trials_beyond_neutral_count_as_harmless.md) | Trials beyond a `neutral` that equals an extreme counted as harmless |
| [U1](bug-U1.md) | "Retest N pairs" retested other pairs than it showed |
| [U3](bug-U3.md) | "Diagnose pair" silently replaced a tolerance |
| [U4](bug-U4.md) | Harms, Limits and Undecided went stale without a notice |
| [U5](bug-U5.md) | A limit claimed a sustained push that was made only at its other end |
| [U6](bug-U6.md) | Loops under a confirmed stop were listed as held |
| [U7](bug-U7.md) | Harms and Limits did not mention pairs without a verdict |
| [U8](bug-U8.md) | Limits said "No limit is known" above that coupling's limit |
| [U9](bug-U9.md) | A range that two channels of one receiver set named only one |
| [U10](bug-U10.md) | The start dialog showed 17 hours for a sweep of 4 days |
| [U11](bug-U11.md) | Under a loop filter, "Diagnose harmful couplings" diagnosed the whole fleet |
| [U12](bug-U12.md) | A stop of a renamed resource had two scopes |
| [U13](bug-U13.md) | A check read "Passed" above the displayed tolerance |
| [U14](bug-U14.md) | The evidence of a slow channel seemed to contradict its size |
| [U15](bug-U15.md) | The counts and times on Operations disagreed |
| [U16](bug-U16.md) | The retest dialog, the reason filter and the map selector left things unsaid |
| [U17](bug-U17.md) | Limits and Harms showed an old range, a wrong status and an unexplained order |
| [U18](bug-U18.md) | A pair's page overstated its longest push and denied its measurement |
| [unconfirmed_restore_has_no_metric](bug-unconfirmed_restore_has_no_metric.md) | No metric showed that a restore awaited its confirmation |
| [ungranted_push_of_a_sender_is_blamed](bug-ungranted_push_of_a_sender_is_blamed.md) | A late report blamed a push without a lease, if its sender had another in that round |
| [uniform_loss_repeats_elections](bug-uniform_loss_repeats_elections.md) | Equal loss on all links caused repeated elections |
| [unit_change_clears_coupling](bug-unit_change_clears_coupling.md) | Readings in an old unit cleared real couplings |
| [unit_change_ends_alert](bug-unit_change_ends_alert.md) | A new unit resolved an alert and relabelled old sizes |
| [unit_change_keeps_diagnosis_outdated](bug-unit_change_keeps_diagnosis_outdated.md) | A diagnosis stayed out of date if a coupling was cleared after a change of its channel's unit |
| [unit_change_keeps_tolerance](bug-unit_change_keeps_tolerance.md) | A tolerance in W was reused in kW |
| [unit_ignores_cache_directory](bug-unit_ignores_cache_directory.md) | Under the systemd unit, etcd was cached in the data directory |
| [unreachable_evidence_is_overwritten](bug-unreachable_evidence_is_overwritten.md) | A node that reached etcd but not its peers took intact evidence for lost |
| [unreachable_learner_blocks_rejoins](bug-unreachable_learner_blocks_rejoins.md) | A learner with a blocked peer port kept every other crashed node from returning |
| [unreadable_database_keeps_node_down](bug-unreadable_database_keeps_node_down.md) | An unreadable etcd database kept its node down beside a quorum |
| [unsaved_delivery_delays_resolution](bug-unsaved_delivery_delays_resolution.md) | A resolution came 10 minutes late if the alert's delivery had not been saved |
| [unsaved_stop_is_acknowledged](bug-unsaved_stop_is_acknowledged.md) | A stop that no disk had was acknowledged like a saved one |
| [upgrade_claims_untested_probes](bug-upgrade_claims_untested_probes.md) | After an upgrade during a sweep, a verdict claimed probes that were never pushed |
| [upgraded_diagnosis_stays_outdated](bug-upgraded_diagnosis_stays_outdated.md) | A coupling of 7e6012e never resolved after its channel got a new unit |
| [variance_coupling_cleared_in_small_fleet](bug-variance_coupling_cleared_in_small_fleet.md) | A rise of the variance between two loops was mostly cleared |
| [variance_harm_hidden_by_mean](bug-variance_harm_hidden_by_mean.md) | A harm of the variance was dropped, and the pair read as helpful |
| [varying_actuator_keeps_limit_incomplete](bug-varying_actuator_keeps_limit_incomplete.md) | An actuator whose reach varies kept a limit incomplete |
| [veto_ignored_while_waiting_for_dwell](bug-veto_ignored_while_waiting_for_dwell.md) | `can_participate` was not called while a push waited for its dwell time |
| [veto_retries_extend_wait](bug-veto_retries_extend_wait.md) | Retried rounds extended the wait for a vetoing loop to 40 hours |
| [veto_wait_exceeds_day](bug-veto_wait_exceeds_day.md) | With long trials, a sweep waited up to 83 hours for a vetoing loop |
| [vetoed_washout_blocks_clearance](bug-vetoed_washout_blocks_clearance.md) | An owner's periodic veto delayed the clearance of uncoupled pairs |
| [W2](bug-W2.md) | One recorded series missed 27% of its couplings |
| [W3](bug-W3.md) | Limits were too often unsafe beside a small or reversed slow part |
| [W6](bug-W6.md) | Whether a train's error codes were dropped depended on its draw |
| [W7](bug-W7.md) | Adjacent error codes, or a code in most readings, were not recognized |
| [W8](bug-W8.md) | Two kinds of signal seemed to miss more than a tenth of their couplings |
| [W10](bug-W10.md) | An alert did not restart after a withdrawn clearance, and an outage could hide one |
| [W11](bug-W11.md) | A cleared pair that reopened read as uncoupled until its sweep gave up |
| [W14](bug-W14.md) | A confirmed coupling that is active four hours a day could be cleared under faults |
| [washout_collapses_noiseless_unit](bug-washout_collapses_noiseless_unit.md) | After washouts, a sweep of a plant without noise never ended |
| [watchdog_fails_recording_apply](bug-watchdog_fails_recording_apply.md) | The watchdog never released a lease if `apply` calls `record_parameters` |
| [watchdog_fights_resumed_controller](bug-watchdog_fights_resumed_controller.md) | With a scraped read-back, the watchdog overwrote the controller that it had resumed, without end |
| [watchdog_joins_slow_restore](bug-watchdog_joins_slow_restore.md) | The watchdog joined the restore of a running agent with a slow `apply` |
| [watchdog_overwrites_restarted_tuner](bug-watchdog_overwrites_restarted_tuner.md) | The watchdog repeated its restore in a restarted tuner's first trial |
| [watchdog_ramp_exceeds_slew_with_steps](bug-watchdog_ramp_exceeds_slew_with_steps.md) | With `steps`, the watchdog exceeded the slew limit tenfold |
| [watchdog_ramp_stalls_on_rounding](bug-watchdog_ramp_stalls_on_rounding.md) | The watchdog never left the extreme on an actuator that rounds |
| [watchdog_ramps_from_stale_sample](bug-watchdog_ramps_from_stale_sample.md) | The watchdog ramped from a sample that predated the agent's last steps |
| [watchdog_restore_exceeds_cap](bug-watchdog_restore_exceeds_cap.md) | Under a slew limit, the watchdog's restore ended a whole ramp after the cap |
| [watchdog_writes_in_undisturbed_trials](bug-watchdog_writes_in_undisturbed_trials.md) | During an outage of the read-back, the watchdog wrote in trials that were not disturbed |
| [weak_relays_false_coupling](bug-weak_relays_false_coupling.md) | Relays that were each below `min_effect` added up to a false coupling |
| [weaker_harm_gives_complete_limit](bug-weaker_harm_gives_complete_limit.md) | A harm that was weaker during the diagnosis gave a complete limit |
| [web_release_sends_old_token](bug-web_release_sends_old_token.md) | The web map's release sent the token of an earlier quarantine |
| [worse_diagnosis_is_discarded](bug-worse_diagnosis_is_discarded.md) | A diagnosis that refuted the saved range was discarded |
| [wrong_node_directory_removes_member](bug-wrong_node_directory_removes_member.md) | A machine with another node's directory removed that node's healthy member |
| [zeroed_signing_key_is_accepted](bug-zeroed_signing_key_is_accepted.md) | A damaged signing key counted as a replacement |
| [zeroed_token_file_ends_node](bug-zeroed_token_file_ends_node.md) | A zeroed `bootstrap-token` file ended its node at each start |
