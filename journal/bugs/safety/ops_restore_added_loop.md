# After a restore, two senders pushed beside a loop that the backup lacked

**Found by** an independent test of the operator's tools. A loop joined after the backup and was paused in its push. After the
restore another sender pushed on its resource.

**Cause.** A restore quarantined only the backup's senders, on the backup's resources.

**Fix.** No lease is granted until an operator confirms the restore with the current fleet file. Until then each fleet version
extends the quarantines to its new senders and resources. The day without pushes also binds loops that get `max_pushes_per_day`
later. It costs one command after a restore, and the key `incident/restore`.

**Tried.** Quarantining the added senders only when the fleet is applied would satisfy the first case. But the restored sweep
resumes before that, so it is not enough.

**Test.** `tests/coordinator/test_restore.py`, and the schedule `fleet_change_after_backup` in
`tests/simulation/test_safety_schedules.py`.
