# A restore freed the resource of a paused sender with a second state directory

**Found by** an independent test of leases and stops on real processes. The first state directory proved neutral, while a process
with another one was paused before its write. P1 had listed this as an assumption.

**Cause.** Any agent that continued the backup's processes, or had a later token, ended the quarantine.

**Fix.** Without a fence, a proof is only recorded. `vantra quarantine confirm-restore` releases every loop whose process is the
backup's, and with `--include-restarted` the others that have a proof. One command releases 400 loops in 7 transactions. `Lease`
gains `proven_process_ids`. The fault schedules and the campaign act as that operator.

**Tried.** By argument: trusting an agent that never restarted fails if it was partitioned while the second process got its lease.
Neighbours as witnesses fail if they were offline. No survivor knows when the old cluster ended, so only an operator can rule out
another process.

**Test.** `tests/coordinator/test_restore.py`.
