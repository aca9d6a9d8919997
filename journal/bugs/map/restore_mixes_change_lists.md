# After a restore, `vantra changes` answered with another pair of sweeps

**Found by** an independent test of the operator's tools. After a restore of two archived sweeps, a new harmful coupling was missing from the changes.

**Cause.** A worker cached its last comparison by the revisions of both maps. A restore writes all archives' records in one transaction, so they have one revision.
The cached coverage of a large map had the same key.

**Fix.** Both caches use `MapSnapshot.cache_key`, which includes the archive's sweep. It costs nothing.

**Tests.** `test_restored_archives_have_their_own_changes` and `test_restored_archives_have_their_own_cached_coverage` in `tests/coordinator/test_cursors.py`.
