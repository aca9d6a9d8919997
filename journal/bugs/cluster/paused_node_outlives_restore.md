# A node that was paused during a restore served the earlier history

**Found by** an independent test of the restore. The node first stayed unready. Once the new store's revision had passed the old one's, it accepted a revoked credential and missed the quarantines.

**Cause.** Workers ordered stores only by revision, and continued their watches from the old one. The supervisor's own store waited for that revision too.

**Fix.** A worker refuses a reply with another cluster id of etcd and exits, so its supervisor starts a new one. An existing etcd keeps its id, so a worker also compares the epoch once a second.
The supervisor [reads its history with a new connection](removed_host_adopts_epoch.md).

**Rejected.** If only the supervisor restarted its workers after the rejoin, they could serve stale state from the other members for the 5 s or more until then.

**Cost.** One read a second on each worker.

**Test.** `tests/cluster/test_outlived_restore.py`.
