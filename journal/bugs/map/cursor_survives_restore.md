# A cursor from before a restore returned another map under the same revision

**Found** by an independent test of the cluster on real processes. The second page repeated an item and lacked two.

**Cause.** Revisions repeat after a restore, and a cursor had only a revision.

**Fix.** A cursor also has the token epoch, and one of another epoch gets 410.

**Cost.** During an upgrade, a cursor from a node of 0.3.0 gets 410 on an upgraded node.

**Test.** `test_cursor_from_before_a_restore_expires`.
