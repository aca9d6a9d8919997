# One corrupt record made every later backup unusable

**Found** by an independent test of the operator's tools on real processes. With a corrupt `incarnation/` record, backup and
restore exited with 0, and the restored node exited at every start. The timer would have deleted the good backups.

**Cause.** `start_new_epoch` decoded incarnations, leases, the time and the epoch without a fallback, and no command decoded a record.

**Fix.** A restore does without these four: it quarantines every sender anyway, and takes the epoch from the wall clock. A running
node overwrites a corrupt incarnation. Nothing can replace a fleet, round or sweep control record, so `vantra backup` fails on one, which keeps the timer from
deleting earlier files, and `vantra restore` refuses such a file before it stages anything.

**Cost.** A restore reads the file once more. Without the time or epoch record, it cannot check that the wall clock is past the backup.

**Tests.** `test_backup_with_a_corrupt_record_is_restored`, `test_backup_that_no_node_could_use_is_refused`.
