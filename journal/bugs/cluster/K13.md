# When all disks filled at once, etcd members exited and reads failed

**Found** in the tests of [full file systems](../../member-recovery.md#what-failed).

**Cause.** Each linearizable read is a Raft entry, and etcd exits when it cannot write. The node started it again only with `min_free_bytes`.

**Fix.** Each node preallocates the file `restart-reserve`. If its member is down on a full disk and the others have no quorum, it deletes that file and
starts the member with 128 MiB free. The space alarm then refuses writes, and reads work. With three nodes on 900 MB file systems that were filled to
the last block under write load, all three members exited, and reads failed for 0.6 s.

**Rejected.** Preallocating the database only postpones the exit until the next snapshot. Serving reads without the log gives up P4 ([stale reads](../../etcd-stale-reads.md)).

**Cost.** 192 MiB of each disk. A process that keeps filling the disk also takes the reserve, and reads then fail until there is space.

**Test.** `test_reads_work_after_members_exit_on_full_disks` in `tests/cluster/test_space.py`.
