# Fixed bugs: cluster

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [absent_node_keeps_old_probes](absent_node_keeps_old_probes.md) | After a restore, an absent node left loops with the probes of 0.3.0 |
| [backup_fails_in_short_outage](backup_fails_in_short_outage.md) | A backup that started during a short outage failed |
| [bit_flip_in_unchecked_value](bit_flip_in_unchecked_value.md) | A flipped bit went unnoticed in keys, lists and records of earlier releases |
| [bit_flip_lifts_amplitude_reduction](bit_flip_lifts_amplitude_reduction.md) | A flipped bit lifted an amplitude reduction |
| [copied_damage_outvotes_intact_member](copied_damage_outvotes_intact_member.md) | A flipped bit on one disk reached all three |
| [corrupt_alert_stays_forever](corrupt_alert_stays_forever.md) | A corrupt alert record stopped all alerts, or stayed for good |
| [corrupt_incarnation_breaks_restore](corrupt_incarnation_breaks_restore.md) | One corrupt record made every later backup unusable |
| [corrupt_receiver_lowers_version](corrupt_receiver_lowers_version.md) | The recovery of a corrupt receiver could lower a pair's version |
| [damaged_evidence_index_ends_worker](damaged_evidence_index_ends_worker.md) | One damaged byte of `items.sqlite` ended the worker again and again |
| [damaged_evidence_is_never_repaired](damaged_evidence_is_never_repaired.md) | A damaged copy of evidence was never repaired |
| [damaged_member_file_ends_node](damaged_member_file_ends_node.md) | A flipped bit in the `member` file ended the node at every start |
| [etcd_only_node_clears_coupling](etcd_only_node_clears_coupling.md) | With an etcd-only node, a restore or an upgrade left loops with the probes of 0.3.0 |
| [failed_replace_blocks_restore](failed_replace_blocks_restore.md) | A failed `--credentials replace` blocked the next restore |
| [interrupted_restore_never_ends](interrupted_restore_never_ends.md) | An interrupted restore of a well-filled store never ended |
| [ipv6_host_name_is_unreachable](ipv6_host_name_is_unreachable.md) | Host names with only IPv6 addresses formed no cluster |
| [K9](K9.md) | The undo log told histories apart by wall clock |
| [K13](K13.md) | When all disks filled at once, etcd members exited and reads failed |
| [K17](K17.md) | etcd 3.5.6 was accepted, and a backup's header could have the wrong format |
| [lossy_leader_stalls_cluster](lossy_leader_stalls_cluster.md) | An etcd leader with a lossy link was not replaced |
| [minority_bit_flip_deletes_verdict](minority_bit_flip_deletes_verdict.md) | A bit that flipped on one disk of three deleted a verdict from all |
| [new_signing_key_lasts_one_start](new_signing_key_lasts_one_start.md) | A node that started once with `--new-signing-key` refused its next start |
| [offline_backup_ignores_node_cache](offline_backup_ignores_node_cache.md) | `vantra backup --offline` did not find the node's etcd |
| [old_removed_host_adds_voters](old_removed_host_adds_voters.md) | A removed host that ran 0.3.0 added voters |
| [ops_assume_lost_learner](ops_assume_lost_learner.md) | `--assume-lost` recovered no quorum if another node was a learner |
| [ops_damaged_database](ops_damaged_database.md) | One damaged etcd database prevented the quorum after a power loss |
| [ops_empty_disk_stop](ops_empty_disk_stop.md) | Without a quorum, a node with an empty disk accepted no stop |
| [ops_leaked_key_returns](ops_leaked_key_returns.md) | Renewing a certificate brought back a leaked signing key |
| [ops_leftover_copy](ops_leftover_copy.md) | An interrupted copy kept a node down on a nearly full disk |
| [ops_predating_disk](ops_predating_disk.md) | One disk from before a restore overwrote two intact disks |
| [ops_renewed_restore](ops_renewed_restore.md) | A restore formed no quorum after certificate renewals |
| [ops_rolled_back_upgrade](ops_rolled_back_upgrade.md) | After an upgrade from f012e28 was rolled back half-way, no sweep ran again |
| [ops_stale_upgrade_marker](ops_stale_upgrade_marker.md) | The store switched to format 2 although an etcd-only node was rolled back |
| [ops_zeroed_backup_sector](ops_zeroed_backup_sector.md) | `vantra restore` accepted a damaged backup and restored a prefix of it |
| [outdated_directory_ends_workers](outdated_directory_ends_workers.md) | One node with an outdated directory ended the workers of a current node |
| [paused_node_outlives_restore](paused_node_outlives_restore.md) | A node that was paused during a restore served the earlier history |
| [piped_restore_stages_empty_file](piped_restore_stages_empty_file.md) | A backup from a pipe was staged as an empty file |
| [promoted_member_loses_write](promoted_member_loses_write.md) | A write that a newly promoted member acknowledged was lost |
| [removed_host_adopts_epoch](removed_host_adopts_epoch.md) | A removed host could take the restored cluster's epoch for its own |
| [removed_host_breaks_quorum](removed_host_breaks_quorum.md) | A removed host that booted once left voters that ended the quorum |
| [removed_host_keeps_serving](removed_host_keeps_serving.md) | A removed host's workers ran under the name of its successor |
| [removed_hosts_admit_each_other](removed_hosts_admit_each_other.md) | Two removed hosts confirmed each other's outdated list of hosts |
| [removed_majority_keeps_serving](removed_majority_keeps_serving.md) | Two removed hosts of three ran a second cluster |
| [removed_majority_resumes_serving](removed_majority_resumes_serving.md) | Two removed hosts served again while the remaining host rejoined |
| [renewal_leaves_alert_firing](renewal_leaves_alert_firing.md) | A certificate renewal left an alert firing |
| [replaced_host_blocks_rejoins](replaced_host_blocks_rejoins.md) | A replaced host that booted once left a learner, and no node could rejoin |
| [replaced_host_discards_restore](replaced_host_discards_restore.md) | A replaced host initialized the new store, and the restore was discarded |
| [restart_reserve_aborts_copy](restart_reserve_aborts_copy.md) | A node allocated its freed reserve again, and aborted every copy |
| [restarted_worker_serves_partial_restore](restarted_worker_serves_partial_restore.md) | A worker that returned during the load of a backup served the incomplete store |
| [restore_forgets_retired_key](restore_forgets_retired_key.md) | After a restore, a rolled-back node brought back a leaked signing key |
| [restore_moves_mount_point](restore_moves_mount_point.md) | The manual's restore failed if the data directory was a mount point |
| [restored_node_json_reverts_quota](restored_node_json_reverts_quota.md) | A replaced machine's outdated quota made the cluster refuse writes |
| [silent_peer_delays_slow_leader_check](silent_peer_delays_slow_leader_check.md) | With five nodes, a silent peer delayed the replacement of a slow leader by 5 s |
| [slow_leader_stalls_cluster](slow_leader_stalls_cluster.md) | One node with a slow link stopped the whole cluster |
| [stalled_copy_blocks_rejoins](stalled_copy_blocks_rejoins.md) | One nearly full disk kept every other crashed node from returning |
| [successive_partitions_stop_writes](successive_partitions_stop_writes.md) | Without `pidfd_getfd`, two ready and connected nodes accepted no write |
| [supervisor_imports_delay_start](supervisor_imports_delay_start.md) | A node started a second later than in 0.3.0 |
| [terminated_backup_leaves_file](terminated_backup_leaves_file.md) | A terminated backup left a file that was never deleted |
| [uniform_loss_repeats_elections](uniform_loss_repeats_elections.md) | Equal loss on all links caused repeated elections |
| [unit_ignores_cache_directory](unit_ignores_cache_directory.md) | Under the systemd unit, etcd was cached in the data directory |
| [unreachable_evidence_is_overwritten](unreachable_evidence_is_overwritten.md) | A node that reached etcd but not its peers took intact evidence for lost |
| [unreachable_learner_blocks_rejoins](unreachable_learner_blocks_rejoins.md) | A learner with a blocked peer port kept every other crashed node from returning |
| [unreadable_database_keeps_node_down](unreadable_database_keeps_node_down.md) | An unreadable etcd database kept its node down beside a quorum |
| [wrong_node_directory_removes_member](wrong_node_directory_removes_member.md) | A machine with another node's directory removed that node's healthy member |
| [zeroed_signing_key_is_accepted](zeroed_signing_key_is_accepted.md) | A damaged signing key counted as a replacement |
| [zeroed_token_file_ends_node](zeroed_token_file_ends_node.md) | A zeroed `bootstrap-token` file ended its node at each start |
