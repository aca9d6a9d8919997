# After a restore, revoking a name missed its later credentials

**Found** by an independent test of the operator's tools on real processes. A name had been revoked and reissued after
the backup. Its revocation after the restore left that credential valid.

**Cause.** A revocation raised the generation by one, from the backup's value.

**Fix.** It raises it at least to the epoch id, which a restore sets above every earlier generation.

**Test.** `test_revocation_after_a_restore_covers_the_generations_that_the_backup_lacks`.
