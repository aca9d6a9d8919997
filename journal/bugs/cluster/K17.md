# etcd 3.5.6 was accepted, and a backup's header could have the wrong format

**Found** by a review of the source and of etcd's changelog. 3.5.7 fixes reads above the quota and the repair of a torn
log.

**Cause.** The version check ended at 3.5.5. `write_backup` read the format before its snapshot, so a format switch in
between gave header 1 with data of format 2.

**Fix.** 3.5.6 is refused, and the format is read at the snapshot's revision.

**Test.** `tests/cluster/test_etcd_binary.py` and `test_backup_has_the_format_of_its_snapshot`.
