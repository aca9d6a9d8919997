# A flipped bit without a checksum can spread from etcd's leader

Status: open

**Found** as the remainder of [a fix](bug-copied_damage_outvotes_intact_member.md). A node that rejoins copies the leader. If the damage is in
a key, or in a value without a checksum, the two then outvote the intact member.

**Cause.** Nothing in the data tells which version is right. Not tried: the rejoining node's old copy as a third vote.

**Test.** `test_two_members_with_the_same_corrupt_value_copy_the_intact_one[none]` in `tests/cluster/test_database_damage.py` is expected to fail.
