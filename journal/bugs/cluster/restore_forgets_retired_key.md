# After a restore, a rolled-back node brought back a leaked signing key

**Found by** an independent test of recovery on real processes: backup, key replacement, restore, and a machine's snapshot from
before the replacement.

**Cause.** The retirement was only in the store, which the restore replaced. The node's own record said that it had run with the
cluster's key, but not with which, so its old key passed as a replacement.

**Fix.** The record also has the key's digest. The key that a node last ran with is never a replacement.

**Cost.** None. If the backup predates the replacement, an old key that is copied onto a node with current data still looks like a
replacement; see [that bug](replaced_key_is_accepted_again.md).

**Test.** `test_rolled_back_node_does_not_bring_its_key_to_a_restored_store` in `tests/cluster/test_signing_key.py`.
