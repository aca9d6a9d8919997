# A terminated backup left a file that was never deleted

**Found** by an independent test of the operator's tools on real processes. The unit's clean-up did not match the
temporary name.

**Cause.** SIGTERM ended the process without its clean-up.

**Fix.** SIGTERM cancels the backup, and the unit deletes the temporary files that a power loss leaves.

**Test.** `tests/cluster/test_interrupted_commands.py`.
