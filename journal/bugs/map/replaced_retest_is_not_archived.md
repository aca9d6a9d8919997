# An automatic retest that `sweep start` replaced vanished

**Found by** an independent test of the operator's tools. Its id gave 404, and a `sweep retest --wait` that had joined it
failed (M13).

**Cause.** `start_sweep` overwrote the control record's sweep without a history record.

**Fix.** It keeps the retest as cancelled in `SweepControl.replaced_sweep`, a new field with a default. The leader archives
its map before it opens the new sweep's pairs.

**Test.** `test_replaced_retest_is_archived_as_cancelled` in `tests/coordinator/test_sweep_calendar_changes.py`.
