# A worker that returned during the load of a backup served the incomplete store

**Found by** an independent test of [the restart after a restore](paused_node_outlives_restore.md), which caused it. The new worker became the leader, reported no quarantine, and acknowledged a sweep with an archived id.

**Cause.** Only a node's start waits for a restore. A worker exited at the first reply of the other etcd cluster, and its successor started at once.

**Fix.** The worker keeps refusing that cluster, and exits only once its restore is complete. Until then it accepts emergency stops, as any node without a quorum does.

**Test.** The case `resumes_during_load` in `tests/cluster/test_outlived_restore.py`.
