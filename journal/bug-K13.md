# When all disks fill at once, etcd members exit and reads fail

Status: open

**Found** in the tests of [full file systems](member-recovery.md#what-failed).

**Why it stays.** Each linearizable read is a Raft entry, and etcd exits when it cannot write its log, its database or a
snapshot. The node starts it again only with `min_free_bytes`. Preallocating the database would postpone the exit only
until the next snapshot, at most 10,000 entries later, because that is a new file. Serving reads without the log would
give up P4 ([stale reads](etcd-stale-reads.md)). Neither was built. Nothing is lost, and the nodes resume once there is
space.

**Test.** `test_reads_work_after_members_exit_on_full_disks`, expected to fail.
