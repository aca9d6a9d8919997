# A learner with a blocked peer port kept every other crashed node from returning

**Found by** an independent test with five nodes. The leader could not send its snapshot, the learner logged no cause, and a healthy node waited for that rejoin indefinitely.

**Cause.** One node rejoins at a time, and a transfer had no check of progress. The [earlier fix](stalled_copy_blocks_rejoins.md) covered only a lack of space.

**Fix.** A copy is stalled if none of its files changes for 20 s plus 1 s per 10 MiB of the database, which covers etcd's loading of a snapshot. The node logs that with the likely cause.
If another reachable node does not vote, it ends the copy and waits 10 s, in which the other node announces its rejoin. A fixed deadline would have ended every copy over a slow link.

**Cost.** The healthy node returns later by up to that timeout.

**Test.** `test_stalled_copy_ends_if_another_node_waits` in `tests/cluster/test_copy_space.py`.
