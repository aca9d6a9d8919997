# Fixed bugs: map

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [added_parameter_withdraws_range](added_parameter_withdraws_range.md) | Adding a parameter withdrew the ranges of the others |
| [amplitude_reset_hides_growth](amplitude_reset_hides_growth.md) | After an amplitude reset, no growth outdated a limit |
| [analysis_child_lacks_unit_history](analysis_child_lacks_unit_history.md) | A large fleet's couplings kept bounds in a channel's old unit |
| [automatic_retest_ignores_fleet_change](automatic_retest_ignores_fleet_change.md) | An automatic retest cleared values that were never pushed |
| [blackout_change_skips_scheduled_sweep](blackout_change_skips_scheduled_sweep.md) | Removing a blackout skipped the week's scheduled sweep |
| [changes_calls_unmeasured_pair_uncoupled](changes_calls_unmeasured_pair_uncoupled.md) | The list of changes called a pair without a verdict uncoupled |
| [changes_cursor_switches_baseline](changes_cursor_switches_baseline.md) | A cursor of `/v1/changes` switched its baseline |
| [clock_skew_repeats_scheduled_sweep](clock_skew_repeats_scheduled_sweep.md) | A leader whose wall clock was 1 s behind repeated the weekly sweep |
| [cursor_survives_restore](cursor_survives_restore.md) | A cursor from before a restore returned another map under the same revision |
| [deleted_range_stays_in_agent](deleted_range_stays_in_agent.md) | An agent kept the range of a deleted diagnosis |
| [diagnosis_drops_reconfigured_receiver](diagnosis_drops_reconfigured_receiver.md) | A new diagnosis widened a range into the harm of a receiver that it left out |
| [diagnosis_outside_measurement_hours](diagnosis_outside_measurement_hours.md) | The diagnosis that a schedule starts ignored the measurement hours |
| [export_omits_outdated_mark](export_omits_outdated_mark.md) | Exports and lists of pairs did not mark outdated verdicts |
| [extrapolated_curve_hides_growth](extrapolated_curve_hides_growth.md) | A curve that was continued beyond its pushes hid a growth |
| [fleet_change_forgets_time_of_day](fleet_change_forgets_time_of_day.md) | After a change of a channel's unit, a daily coupling was cleared at other hours |
| [goal_change_keeps_limits](goal_change_keeps_limits.md) | A reversed goal left limits current and the alert silent |
| [growth_alert_keeps_old_owner](growth_alert_keeps_old_owner.md) | A growth alert stayed with a loop's earlier owner |
| [lifted_blackout_counts_toward_deadline](lifted_blackout_counts_toward_deadline.md) | Lifting a blackout charged its elapsed time to the deadline |
| [limit_complete_despite_outdated_verdict](limit_complete_despite_outdated_verdict.md) | A range stayed complete although a clearance was outdated |
| [manual_sweep_drops_scheduled_start](manual_sweep_drops_scheduled_start.md) | A manual sweep that ended before a delayed scheduled start cancelled that start |
| [moved_neutral_resolves_harm](moved_neutral_resolves_harm.md) | A push of 3% of the harmful one ended its alert |
| [moved_sender_keeps_alert](moved_sender_keeps_alert.md) | An alert stayed after its sender had left the channel's resource |
| [narrower_push_hides_growth](narrower_push_hides_growth.md) | After a narrower push, a tripled harm fired no growth alert |
| [new_harm_side_keeps_limits_current](new_harm_side_keeps_limits_current.md) | A new harm on the other side left the limit current |
| [outdated_clearance_is_unmarked](outdated_clearance_is_unmarked.md) | A clearance from before a fleet change was shown as a current one |
| [plan_refused_after_reordering](plan_refused_after_reordering.md) | The plan of the applied file was refused after its resources were reordered |
| [provisional_verdict_complete_limit](provisional_verdict_complete_limit.md) | A provisional verdict gave a complete range |
| [provisional_verdict_resets_repeated_harm](provisional_verdict_resets_repeated_harm.md) | A provisional verdict made the alerts forget the last sweep's harm |
| [range_withdrawn_without_resolution](range_withdrawn_without_resolution.md) | An agent's range was withdrawn although the coupling was not resolved |
| [readded_loop_resolved_without_bound](readded_loop_resolved_without_bound.md) | A coupling was resolved without a bound after its loop had left the fleet |
| [removed_channel_resolved_by_unrelated](removed_channel_resolved_by_unrelated.md) | The clearance of an unrelated channel withdrew the range of a removed one |
| [removed_harm_outlives_trial_reports](removed_harm_outlives_trial_reports.md) | A harm stayed removed after its sender had stopped reporting its parameters |
| [removed_probe_resolves_harm](removed_probe_resolves_harm.md) | A harm counted as resolved after its probe was removed from the fleet file |
| [renamed_parameter_silences_alert](renamed_parameter_silences_alert.md) | A renamed parameter left its harm removed for good |
| [repaired_receiver_blocks_map_reads](repaired_receiver_blocks_map_reads.md) | After a corrupt receiver without couplings was saved again, no node could read the map |
| [replaced_retest_is_not_archived](replaced_retest_is_not_archived.md) | An automatic retest that `sweep start` replaced vanished |
| [restore_mixes_change_lists](restore_mixes_change_lists.md) | After a restore, `vantra changes` answered with another pair of sweeps |
| [second_channel_forgets_time_of_day](second_channel_forgets_time_of_day.md) | A second effect of a coupled pair was dropped at other hours |
| [second_probe_forgets_time_of_day](second_probe_forgets_time_of_day.md) | The effect of a second probe was dropped at other hours |
| [second_retest_drops_scheduled_sweep](second_retest_drops_scheduled_sweep.md) | Two retests in a row dropped the week's scheduled sweep |
| [short_side_misstates_other_push](short_side_misstates_other_push.md) | A verdict scaled every push by the side on which the actuator stopped short |
| [small_harm_never_alerts](small_harm_never_alerts.md) | A harm of 1.35 times `min_effect` that appeared after the first sweep often did not alert |
| [unit_change_clears_coupling](unit_change_clears_coupling.md) | Readings in an old unit cleared real couplings |
| [unit_change_ends_alert](unit_change_ends_alert.md) | A new unit resolved an alert and relabelled old sizes |
| [unit_change_keeps_diagnosis_outdated](unit_change_keeps_diagnosis_outdated.md) | A diagnosis stayed out of date if a coupling was cleared after a change of its channel's unit |
| [unit_change_keeps_tolerance](unit_change_keeps_tolerance.md) | A tolerance in W was reused in kW |
| [upgraded_diagnosis_stays_outdated](upgraded_diagnosis_stays_outdated.md) | A coupling of 7e6012e never resolved after its channel got a new unit |
| [W10](W10.md) | An alert did not restart after a withdrawn clearance, and an outage could hide one |
| [second_effect_dated_by_other_hours](second_effect_dated_by_other_hours.md) | A daily effect took the times of day of its pair's steady effect |
