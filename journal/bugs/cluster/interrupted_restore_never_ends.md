# An interrupted restore of a well-filled store never ended

**Found** by an independent test of the operator's tools on real processes. The load started over 12 times in 120 s.

**Cause.** The partial load's revisions counted toward the quota, and a full store restarted the load.

**Fix.** A repeated load compacts after its deletions, and a batch waits up to 120 s for space.

**Rejected.** Repeating a batch after an unknown outcome: a late duplicate could overwrite the new epoch.

**Test.** `tests/cluster/test_interrupted_commands.py`.
