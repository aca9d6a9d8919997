# The undo log told histories apart by wall clock

**Found** by a review of the source. A restore within a backward step of the clock could have returned a value of the
earlier history, and a damaged row was read as it was.

**Cause.** Rows had neither an epoch nor a checksum.

**Fix.** Each row has a checksum that includes the token epoch. A row that fails it counts as absent, so the cursor gets
410. A save before the recorder's first read has the same result, which the documented expiry after a restart covers.

**Test.** `tests/coordinator/test_undo_log.py`, which also tests a save while the log is being opened (319c57f).
