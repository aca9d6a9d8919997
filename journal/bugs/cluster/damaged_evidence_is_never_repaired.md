# A damaged copy of evidence was never repaired

**Found** by an independent test of the cluster on real processes. After one flipped bit per item on one node, the loss
of another disk cost evidence.

**Cause.** A reader skipped a damaged copy but left it, and reconciliation looked only at the manifests.

**Fix.** A read verifies the digests and deletes a damaged bundle. Each pass of reconciliation reads 1,024 keys in
rotation, and then fetches what is missing.

**Cost.** One more SHA-256 of each bundle that is read, and up to 1,024 reads a pass.

**Test.** `test_damaged_copy_is_repaired_although_nobody_reads_it`.
