# One damaged etcd database prevented the quorum after a power loss

**Found** by an independent test of backup, restore and recovery on real processes. The damaged member had one of the
newest logs, and exited 33 times in 90 s while an intact node waited for it.

**Cause.** The start rule ranked a node by its WAL alone.

**Fix.** After three consecutive errors of etcd, a node reports its disk as damaged, which counts as empty. Signals,
such as those of the OOM killer, do not count, nor does the exit of a removed member. If too few disks remain, it tries
its own again every 10 s.

**Cost.** A node on which etcd fails three times for another reason counts among the minority of bad disks.

**Test.** `test_intact_disks_form_quorum_beside_damaged_database`, and `tests/cluster/test_recovery_model.py`.
