# A flipped bit without a checksum can spread from etcd's leader

Status: open only where no third version of the record exists.

**Found** as the remainder of [a fix](copied_damage_outvotes_intact_member.md). A node that rejoins copies the leader. If the damage was in
a key, or in a value without a checksum, the two then outvoted the intact member.

**Fix.** A node compares the other members' hashes before it copies. If they differ, it compares their records, and moves the leadership to the intact member.
The evidence is, in this order: a value's checksum, or for a key etcd's index in memory; the node's old copy; and for a value, the WAL of any node.
The periodic comparison uses the same, except the old copy.

**What failed.**
- The WAL as evidence for a key was rejected: a flipped `loop-4` can be the logged `loop-5`, and would overrule an intact quorum.
- With plain range requests, the test failed in a third of its runs. etcd 3.4.23 returned the intact value while its file had the flipped one, so the pages pass through the Raft log.
- An idle cluster has no hash once it has compacted. Its records are compared directly.

**Cost.** A rejoin waits for one hash of each other member, and a silent member of five delays it by a second. If the members differ, it waits for three reads of a database.

**What stays.** With three nodes, two versions of a record, no checksum, an empty or older third disk and a write that has left every WAL, nothing tells which is right, so the leader's is copied.
The same holds for a key once its member has restarted. Damage that two members share then still reaches the third. Only a stored checksum for every key and value would close that.

**Tests.** The last four in `tests/cluster/test_database_damage.py`. The last one shows what stays, and is expected to fail.
