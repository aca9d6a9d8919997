# A replaced signing key is accepted again on a node with current data

Status: open for a key that the store has never seen. Fixed for the key of a restored backup.

**Found by** a review of [the fix for restores](restore_forgets_retired_key.md). The old key, copied onto a running cluster's node, passed as a replacement.

**Cause.** The retirement followed the backup, or release 0.3.0 recorded none.

**Fix.** The store lists each key that has been the cluster's, and a backup has that list. A listed key is refused while the cluster has another.
That costs one store key for each signing key.

**What remains.** A key that was replaced under 0.3.0, or both made and replaced after the restored backup. No record has it, and it is 32 random bytes
like a new one, so no rule can tell the two apart. A list on each node's disk does not help, because a restore starts with new data directories.
Requiring `--new-signing-key` for every replacement would close it, but would stop the nodes of an operator who follows the procedure of 0.3.0 during a leak.

**Tests.** `test_key_of_a_restored_backup_is_refused_once_the_cluster_has_another` in `tests/cluster/test_signing_key.py`, and the expected failure beside it.
