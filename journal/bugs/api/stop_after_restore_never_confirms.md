# After a restore, `vantra stop` listed every sender as unconfirmed without a reason

**Found by** an independent test that followed the manual's steps after a restore.

**Cause.** A quarantined loop never counts as confirmed, and a restore's quarantine lasts until `confirm-restore`.

**Fix.** Only of the output and the manual: the command names the quarantined loops and points to the list of their proofs. It still
exits with 4, where 0.3.0 exits with 0.

**Rejected.** Counting a loop whose connected processes have proven neutral. A paused process with a lease that the backup lacks may
still be pushing, and exit code 0 would deny that.

**Test.** `test_stop_names_the_loops_that_a_quarantine_leaves_unconfirmed` in `tests/api/test_commands.py`.
