# A node allocated its freed reserve again, and aborted every copy

**Found by** an independent test of the fix of [stalled_copy_blocks_rejoins](stalled_copy_blocks_rejoins.md): 15 aborted copies in 45 s, on a disk that had the space only without `restart-reserve`.

**Cause.** The rejoin deleted the reserve, and a periodic task allocated it again within a second.

**Fix.** A node allocates the reserve only while its member votes.

**Test.** `test_only_a_voter_allocates_the_restart_reserve` in `tests/cluster/test_copy_space.py`.
