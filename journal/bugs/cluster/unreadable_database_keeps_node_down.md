# An unreadable etcd database kept its node down beside a quorum

**Found by** an independent test of recovery on real processes, with a database of mode 000.

**Cause.** Identifying a disk's history reads its database, and the supervisor retried the `OSError` forever, also for a copy that it
had already replaced. An unreadable log had the same effect.

**Fix.** A read error that concerns the file makes the disk count as damaged. An unreadable old copy has an unknown history, so it is
renamed to `retained-*` and not deleted. That costs its disk space until the operator deletes it.

**Test.** `tests/cluster/test_unreadable_files.py`. It replaces the file with a directory; no test causes a real `EIO`.
