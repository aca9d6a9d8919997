# Fixed bugs: api

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [bit_flip_lifts_revocation](bit_flip_lifts_revocation.md) | A flipped bit lifted a revocation |
| [cli_list_truncated_silently](cli_list_truncated_silently.md) | `vantra audit` and `vantra holds` did not mark a truncated list |
| [client_hangs_on_upload](client_hangs_on_upload.md) | `ApiClient` hung on a large change to a paused node |
| [client_sends_nan_as_null](client_sends_nan_as_null.md) | The Python client sent NaN as null, which removed a limit |
| [corrupt_audit_record_hides_log](corrupt_audit_record_hides_log.md) | One corrupt audit record hid the whole log |
| [corrupt_old_fleet_passes_backup](corrupt_old_fleet_passes_backup.md) | A corrupt old fleet version broke reads of intact maps |
| [corrupt_revocation_is_permanent](corrupt_revocation_is_permanent.md) | A corrupt revocation refused its loop for good |
| [deposed_leader_retries_resolved_alert](deposed_leader_retries_resolved_alert.md) | A deposed leader fired a resolved alert again, for 24 hours |
| [etcd_only_node_ready_before_repair](etcd_only_node_ready_before_repair.md) | Beside a node without workers, `/readyz` was 200 before evidence was repaired |
| [full_store_restart_refuses_cancel](full_store_restart_refuses_cancel.md) | Nodes that restarted on a full store refused status, pause and cancel |
| [K14](K14.md) | The read limit could stay at 4 or 5 after a pause |
| [leader_restart_repeats_resolution](leader_restart_repeats_resolution.md) | A leader's orderly restart repeated a resolution |
| [malformed_header_logs_credential](malformed_header_logs_credential.md) | A malformed header wrote the credential to the log |
| [ops_revoked_pending_request](ops_revoked_pending_request.md) | A revoked operator completed a request whose body was delayed |
| [quarantine_metric_lost_after_restart](quarantine_metric_lost_after_restart.md) | `vantra_quarantines` was 0 after a restart without a quorum |
| [ready_before_evidence_repair](ready_before_evidence_repair.md) | `/readyz` was 200 before evidence was repaired |
| [refused_release_takes_effect](refused_release_takes_effect.md) | A release that was refused with 507 took effect |
| [restore_leaves_alert_firing](restore_leaves_alert_firing.md) | An alert from after a restored backup was never resolved |
| [revocation_accepts_wrong_id](revocation_accepts_wrong_id.md) | `vantra credentials revoke --id` reported success for a wrong id or name |
| [revocation_misses_later_generation](revocation_misses_later_generation.md) | After a restore, revoking a name missed its later credentials |
| [shared_read_is_refused_early](shared_read_is_refused_early.md) | A read that joined a waiting read got 429 without having waited 0.4 s |
| [shown_fleet_exceeds_size_limit](shown_fleet_exceeds_size_limit.md) | `fleet apply` refused the output of `fleet show` |
| [stalled_alert_outside_measurement_hours](stalled_alert_outside_measurement_hours.md) | `VantraSweepStalled` fired while a sweep waited for its measurement hours |
| [stalled_alertmanager_keeps_resolved_alert](stalled_alertmanager_keeps_resolved_alert.md) | A stalled Alertmanager kept an ended alert for 24 hours |
| [stalled_exports_block_client](stalled_exports_block_client.md) | Stalled exports blocked another client although other nodes were idle |
| [stop_after_restore_never_confirms](stop_after_restore_never_confirms.md) | After a restore, `vantra stop` listed every sender as unconfirmed without a reason |
| [stop_metric_is_zero_without_quorum](stop_metric_is_zero_without_quorum.md) | `vantra_emergency_stops` was 0 after a restart without a quorum |
| [stop_waits_for_silent_nodes](stop_waits_for_silent_nodes.md) | `vantra stop` was silent for over 30 s when a majority hung |
| [tolerance_rejects_channel_with_colon](tolerance_rejects_channel_with_colon.md) | `--tolerance` refused a channel with a colon |
| [U1](U1.md) | "Retest N pairs" retested other pairs than it showed |
| [U4](U4.md) | Harms, Limits and Undecided went stale without a notice |
| [U7](U7.md) | Harms and Limits did not mention pairs without a verdict |
| [U10](U10.md) | The start dialog showed 17 hours for a sweep of 4 days |
| [U12](U12.md) | A stop of a renamed resource had two scopes |
| [U14](U14.md) | The evidence of a slow channel seemed to contradict its size |
| [U15](U15.md) | The counts and times on Operations disagreed |
| [U16](U16.md) | The retest dialog, the reason filter and the map selector left things unsaid |
| [U18](U18.md) | A pair's page overstated its longest push and denied its measurement |
| [unconfirmed_restore_has_no_metric](unconfirmed_restore_has_no_metric.md) | No metric showed that a restore awaited its confirmation |
| [unsaved_delivery_delays_resolution](unsaved_delivery_delays_resolution.md) | A resolution came 10 minutes late if the alert's delivery had not been saved |
| [web_release_sends_old_token](web_release_sends_old_token.md) | The web map's release sent the token of an earlier quarantine |
