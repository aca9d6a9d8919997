# A repeated confirm-restore exited with 1

**Found by** a review of the restore procedure, and reproduced by a test. Once the last quarantine had ended, a repetition, as after a lost answer, got
"no restore awaits a confirmation".

**Cause.** The store did not tell a confirmed restore from none.

**Fix.** The confirmation leaves one key, and a repetition succeeds. A cluster that was never restored still refuses the command.

**Test.** `test_confirmation_can_be_repeated_but_needs_a_restore` in `tests/coordinator/test_restore.py`.
