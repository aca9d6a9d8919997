# An interrupted copy kept a node down on a nearly full disk

**Found** by an independent test of backup, restore and recovery on real processes. The node waited for the space that
its own partial copy used.

**Cause.** Leftover copies were deleted only after the wait for free space.

**Fix.** The wait deletes them, with the same check of their history as elsewhere.

**Test.** `test_leftover_copy_is_deleted_to_free_space`.
