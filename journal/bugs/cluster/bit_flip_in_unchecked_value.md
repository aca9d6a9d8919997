# A flipped bit went unnoticed in keys, lists and records of earlier releases

**Found by** a review of [the records' checksums](bit_flip_lifts_amplitude_reduction.md). On real members, a flip in a stopped member's database
changed a value, or made its key vanish, and the member served that after a clean restart.

**Cause.** Only structs and compressed values had a place for a checksum that 7e6012e ignores, and nothing compared the members.

**Fix.** Three parts. The last struct of a list of alerts or harms has the list's checksum. The shutdown record has the database's CRC-32, so a changed
file gets no clean restart. And each supervisor compares etcd's hash of all keys and values with its peers'. A member that differs three times from a quorum
that agrees counts as damaged, and copies their data.

**Cost.** One read of the database at each stop and clean start, and each supervisor's comparisons for about 0.2% of the time. After a rollback to 7e6012e, the first start copies the data.

**Limits.** A running member serves a flipped value without a checksum until the comparison, and a worker that loads it meanwhile keeps it until it changes or the worker restarts.
One node has nothing to compare with; it only logs a change between a stop and a start. An external etcd has its own corruption check.

**Tests.** `tests/cluster/test_database_damage.py`, and `test_no_flipped_bit_changes_a_list_of_records`.
