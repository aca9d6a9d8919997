# After a corrupt receiver without couplings was saved again, no node could read the map

**Found by** an independent test of damaged records on real processes. Every map read got 503, and the sweep could not end.

**Cause.** The repair wrote the couplings' head and deleted a row that did not exist. etcd sends no event for such a deletion, and the
mirror ignored the head's event, so it never reached the revision that readers wait for.

**Fix.** Each watched transaction advances the mirror's revision.

**Test.** `test_map_is_readable_after_a_write_that_changes_only_the_head` in `tests/coordinator/test_map_reader.py`.
