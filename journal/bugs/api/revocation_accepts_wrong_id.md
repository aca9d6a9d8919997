# `vantra credentials revoke --id` reported success for a wrong id or name

**Found** by an independent test of the cluster on real processes. The leaked credential still worked.

**Cause.** Only the subject was checked.

**Fix.** Half of a credential's id is a checksum of its role, its subject and the other half. An id of an earlier
release is accepted if `credentials show` has printed it or the audit log has it, and otherwise with `--force`.

**Cost.** An id has 32 random bits instead of 64; it only has to be distinct within its subject.

**Rejected.** A stored list of ids lacks the credentials of `init`, of `credentials recover` and of the time after a
backup, and doubles the writes of an issue.

**Test.** `tests/api/test_revocation.py`.
