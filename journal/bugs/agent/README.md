# Fixed bugs: agent

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [agent_fights_resumed_controller](agent_fights_resumed_controller.md) | After an outage of the actuator, the agent's ramp fought the resumed controller without end |
| [apply_of_another_agent_drops_record](apply_of_another_agent_drops_record.md) | `record_parameters` was ignored inside the `apply` of another loop |
| [brute_force_study_raises_after_diagnosis](brute_force_study_raises_after_diagnosis.md) | A study with `BruteForceSampler` raised for good after its range was narrowed |
| [cancelled_push_is_not_marked_disturbed](cancelled_push_is_not_marked_disturbed.md) | A neighbour's trials were undisturbed during the push of a sender that had missed a cancellation |
| [child_signal_ends_tuner](child_signal_ends_tuner.md) | SIGTERM to a child that had just been forked ended its parent |
| [close_abandons_ramp_after_outage](close_abandons_ramp_after_outage.md) | `close()` abandoned the ramp back from a push after an outage of the actuator |
| [close_fails_recording_apply](close_fails_recording_apply.md) | `Agent.close()` failed every `apply` that calls `record_parameters` |
| [close_in_signal_handler_deadlocks](close_in_signal_handler_deadlocks.md) | `Agent.close()` in a signal handler could hang the tuner |
| [close_with_scraped_readback_keeps_lease](close_with_scraped_readback_keeps_lease.md) | An agent with a scraped read-back closed without releasing its lease |
| [coarser_rounding_voids_every_ramp](coarser_rounding_voids_every_ramp.md) | Rounding coarser than the declared step voided every ramp |
| [copied_state_frees_live_sender](copied_state_frees_live_sender.md) | A copy of the state directory released a live sender's lease |
| [dated_reading_breaks_guardrail](dated_reading_breaks_guardrail.md) | A guardrail violation in a `DatedReading` never reached the service |
| [dated_reading_stalls_async_ramp](dated_reading_stalls_async_ramp.md) | One exception froze an `AsyncAgent` in mid-ramp |
| [delayed_source_blames_wrong_sender](delayed_source_blames_wrong_sender.md) | A violation in a delayed sample was attributed to the pushes at its arrival |
| [disk_snapshot_frees_live_sender](disk_snapshot_frees_live_sender.md) | A disk snapshot of a state directory released the original's lease |
| [dwell_ignored_after_controller_write](dwell_ignored_after_controller_write.md) | A hold's first move ignored the dwell time after a controller's write |
| [dwell_ignored_after_failed_readback](dwell_ignored_after_failed_readback.md) | One failed read-back reversed a push at once |
| [failed_readbacks_skip_ramp](failed_readbacks_skip_ramp.md) | A hold that failed read-backs ended returned to the tuner's values in one step |
| [failed_write_disarms_fence](failed_write_disarms_fence.md) | A failed write of neutral disarmed the fence, and the push stayed in force |
| [fast_tuner_harm_is_averaged_away](fast_tuner_harm_is_averaged_away.md) | A fast tuner's harm in ordinary operation was averaged away |
| [fence_disarmed_by_replacement_ramp](fence_disarmed_by_replacement_ramp.md) | A replacement's ramp disarmed the fence |
| [fence_reverts_ramp_beyond_neutral](fence_reverts_ramp_beyond_neutral.md) | A fence set a loop to neutral again after its return had passed neutral |
| [fenced_ramp_stuck_after_expiry](fenced_ramp_stuck_after_expiry.md) | A fenced ramp back was rejected after the fence had ended the push |
| [forked_worker_keeps_lock](forked_worker_keeps_lock.md) | A forked worker kept the dead tuner's lock |
| [frequent_scrapes_void_slow_calls](frequent_scrapes_void_slow_calls.md) | With frequent samples and slow calls, every push was void |
| [full_disk_hold_without_marker](full_disk_hold_without_marker.md) | With a full state directory, a hold started without a marker |
| [full_disk_makes_watchdog_overwrite_tuner](full_disk_makes_watchdog_overwrite_tuner.md) | With a full state directory, the watchdog overwrote a running tuner |
| [guardrail_unread_during_ramp_back](guardrail_unread_during_ramp_back.md) | An unheld loop's guardrail was not read during a round's last ramp back |
| [handled_signal_ends_tuner](handled_signal_ends_tuner.md) | A signal that the application handled ended its process |
| [hold_at_best_hides_harmful_coupling](hold_at_best_hides_harmful_coupling.md) | Holding at the best trial hid a harmful coupling, or cleared it |
| [hold_parameters_misstate_coupling](hold_parameters_misstate_coupling.md) | With hold parameters, the map called a harmful coupling helpful |
| [hold_parameters_restore_exceeds_cap](hold_parameters_restore_exceeds_cap.md) | With hold parameters and a slew limit, the cap cut off the restore |
| [hold_parameters_void_every_ramp](hold_parameters_void_every_ramp.md) | Hold parameters with a slew limit voided every push to the farther extreme |
| [hung_write_repeats_late](hung_write_repeats_late.md) | A hung write was repeated with exponential backoff |
| [hung_writes_disable_apply](hung_writes_disable_apply.md) | After 8 hung calls, the agent never called `apply` again |
| [interrupt_in_worker_thread](interrupt_in_worker_thread.md) | Ctrl-C did not end a push if another thread received the signal |
| [K3](K3.md) | With a slow `fsync`, tuners resumed late after an emergency stop |
| [K6](K6.md) | A watchdog and a late agent that ramped at once exceeded the slew limit |
| [late_resume_clears_coupling](late_resume_clears_coupling.md) | A slow resume restarted the controller inside the next hold, and a coupling was cleared |
| [late_samples_exceed_row_limit](late_samples_exceed_row_limit.md) | Observations of several delayed channels had more rows than a node accepts |
| [numpy_hold_cap_breaks_marker](numpy_hold_cap_breaks_marker.md) | A numpy scalar as `max_hold_seconds` made every marker unsaveable |
| [numpy_timestamp_disconnects_agent](numpy_timestamp_disconnects_agent.md) | A numpy timestamp in a `DatedReading` disconnected the agent for good |
| [old_sample_prolongs_later_holds](old_sample_prolongs_later_holds.md) | One outage of a scraped read-back prolonged every later hold |
| [optuna_disturbed_failure_is_kept](optuna_disturbed_failure_is_kept.md) | A disturbed attempt that raised failed its Optuna trial |
| [optuna_samplers_leave_narrowed_range](optuna_samplers_leave_narrowed_range.md) | Two Optuna samplers broke `narrow_range` |
| [other_writer_before_edge_is_missed](other_writer_before_edge_is_missed.md) | With short trials and a delayed read-back, another writer passed for a slow scrape |
| [partial_fixed_brute_force_raises](partial_fixed_brute_force_raises.md) | `BruteForceSampler` inside a `PartialFixedSampler` still raised in a narrowed range |
| [pending_restore_overwrites_tuner](pending_restore_overwrites_tuner.md) | A restore that an outage interrupted overwrote a newer write of the tuner |
| [pruned_attempt_repeats_in_tight_loop](pruned_attempt_repeats_in_tight_loop.md) | A disturbed attempt that was pruned at once was repeated in a tight loop |
| [python312_exit_abandons_push](python312_exit_abandons_push.md) | On Python 3.12.0 to 3.12.2, a tuner that exited without `close` left its push in force |
| [ramp_back_not_marked_disturbed](ramp_back_not_marked_disturbed.md) | Neighbours' trials were not disturbed during a sender's ramp back |
| [ramp_misses_write_before_readback](ramp_misses_write_before_readback.md) | A ramp back overwrote another writer's value |
| [readback_outage_suspends_tuning](readback_outage_suspends_tuning.md) | An outage of the read-back from a push on left every trial disturbed |
| [repeated_scraped_violation_is_backdated](repeated_scraped_violation_is_backdated.md) | A new session dated a scraped violation up to a scrape interval too early |
| [restart_repeats_watchdog_restore](restart_repeats_watchdog_restore.md) | A restarted agent repeated the restore of the watchdog |
| [restarted_agent_awaits_sample_beyond_cap](restarted_agent_awaits_sample_beyond_cap.md) | A restarted agent held trials beyond the cap while it waited for a sample of its restore |
| [restarted_tuner_misses_range](restarted_tuner_misses_range.md) | A restarted tuner got the full range although its agent was connected |
| [restarted_watchdog_repeats_restore](restarted_watchdog_repeats_restore.md) | A restarted watchdog repeated a finished restore over an operator's value |
| [restore_drifts_with_readback_offset](restore_drifts_with_readback_offset.md) | A read-back's offset was added to the setpoint at every hold |
| [restore_dropped_after_short_outage](restore_dropped_after_short_outage.md) | An actuator outage at a hold's end dropped the restore for good |
| [restore_ignores_steps_beyond_extreme](restore_ignores_steps_beyond_extreme.md) | A restore ignored `steps` if the tuner's value was beyond `low` or `high` |
| [scraped_ramp_exceeds_cap](scraped_ramp_exceeds_cap.md) | With a slew limit and a scraped read-back, a dead agent's restore ended after the hold cap |
| [scraped_readback_voids_every_push](scraped_readback_voids_every_push.md) | A read-back that was scraped less than twice a trial voided every push |
| [second_interrupt_abandons_ramp](second_interrupt_abandons_ramp.md) | A second Ctrl-C abandoned the ramp back |
| [settling_sample_becomes_expected_reading](settling_sample_becomes_expected_reading.md) | A sample of a settling actuator was taken for its rounding |
| [sidecar_restores_scraped_value](sidecar_restores_scraped_value.md) | The sidecar restored a stale Prometheus sample |
| [signal_in_another_thread_is_lost](signal_in_another_thread_is_lost.md) | A terminating signal was lost if another thread received it |
| [sigterm_abandons_async_ramp](sigterm_abandons_async_ramp.md) | One SIGTERM abandoned a push in a process with two `AsyncAgent`s |
| [slew_failed_read_before_rise](slew_failed_read_before_rise.md) | One failed read before a push made the agent jump to the extreme |
| [slow_apply_voids_dwelling_push](slow_apply_voids_dwelling_push.md) | With a dwell time, a slow `apply` voided pushes |
| [slow_apply_voids_every_ramp](slow_apply_voids_every_ramp.md) | With a slew limit, a slow `apply` voided every push |
| [slow_readback_delays_watchdog_restore](slow_readback_delays_watchdog_restore.md) | With a slow read-back, the watchdog's restore ended after the hold cap |
| [slow_resume_is_killed](slow_resume_is_killed.md) | A resume that took over one trial was cancelled at every attempt |
| [slow_scrape_voids_every_push](slow_scrape_voids_every_push.md) | A slow exporter of `read_parameters` made the agent's own edges look like another writer's |
| [stale_journal_returns_loop_to_extreme](stale_journal_returns_loop_to_extreme.md) | A ramp from an outdated record moved a neutral loop back to its extreme |
| [stale_sample_proves_neutral](stale_sample_proves_neutral.md) | A sample from before a push proved that it had ended |
| [stale_sample_returns_tuner_to_extreme](stale_sample_returns_tuner_to_extreme.md) | After an outage of the actuator, a ramp moved the running tuner back toward the push |
| [step_rounding_leaves_limits](step_rounding_leaves_limits.md) | Rounding to `steps` took a write outside the owner's limits |
| [stepped_float_leaves_its_grid](stepped_float_leaves_its_grid.md) | A float with a step left its grid when its minimum was narrowed |
| [suggest_int_leaves_narrowed_range](suggest_int_leaves_narrowed_range.md) | `suggest_int` drew below a narrowed range |
| [sum_over_targets_is_never_decided](sum_over_targets_is_never_decided.md) | A sum over staggered Prometheus targets never got a verdict for a coupling |
| [veto_ignored_while_waiting_for_dwell](veto_ignored_while_waiting_for_dwell.md) | `can_participate` was not called while a push waited for its dwell time |
| [watchdog_fails_recording_apply](watchdog_fails_recording_apply.md) | The watchdog never released a lease if `apply` calls `record_parameters` |
| [watchdog_fights_resumed_controller](watchdog_fights_resumed_controller.md) | With a scraped read-back, the watchdog overwrote the controller that it had resumed, without end |
| [watchdog_joins_slow_restore](watchdog_joins_slow_restore.md) | The watchdog joined the restore of a running agent with a slow `apply` |
| [watchdog_overwrites_restarted_tuner](watchdog_overwrites_restarted_tuner.md) | The watchdog repeated its restore in a restarted tuner's first trial |
| [watchdog_ramp_exceeds_slew_with_steps](watchdog_ramp_exceeds_slew_with_steps.md) | With `steps`, the watchdog exceeded the slew limit tenfold |
| [watchdog_ramp_stalls_on_rounding](watchdog_ramp_stalls_on_rounding.md) | The watchdog never left the extreme on an actuator that rounds |
| [watchdog_ramps_from_stale_sample](watchdog_ramps_from_stale_sample.md) | The watchdog ramped from a sample that predated the agent's last steps |
| [watchdog_restore_exceeds_cap](watchdog_restore_exceeds_cap.md) | Under a slew limit, the watchdog's restore ended a whole ramp after the cap |
| [watchdog_writes_in_undisturbed_trials](watchdog_writes_in_undisturbed_trials.md) | During an outage of the read-back, the watchdog wrote in trials that were not disturbed |
| [restarted_agent_fights_controller](restarted_agent_fights_controller.md) | After a restart in an outage of the actuator, a ramp back still fights the resumed controller |
| [rejected_step_causes_jump](rejected_step_causes_jump.md) | With a scraped read-back, a rejected step of a ramp back is followed by a direct write |
| [replacement_waits_a_dwell_time_past_the_cap](replacement_waits_a_dwell_time_past_the_cap.md) | A replacement without its state waits for a dwell time, although the cap has passed |
