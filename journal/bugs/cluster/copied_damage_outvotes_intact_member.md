# A flipped bit on one disk reached all three

**Found by** a reading of the comparison of members, and shown by an independent test on real processes. A crashed node copied the
snapshot of a leader with a corrupt verdict. Those two then outvoted the intact member, which discarded its data. That broke P3.

**Cause.** Equal hashes counted as independent votes.

**Fix.** Members that keep differing compare their values, and verify the checksums of those that differ. An intact minority keeps its
data and gets the leadership, because a learner copies the leader. The others then rejoin in turn. Writing the intact value again was
rejected, since tokens and guards depend on a key's revision. The test also showed that one comparison on a busy machine postponed the next by
minutes, so the database's size now bounds the interval.

**Cost.** While members differ, each reads two whole databases, for at most a fifth of the time.

**Limit.** Keys and values without a checksum have [their own entry](unchecked_damage_is_copied.md).

**Test.** `test_two_members_with_the_same_corrupt_value_copy_the_intact_one` in `tests/cluster/test_database_damage.py`.
