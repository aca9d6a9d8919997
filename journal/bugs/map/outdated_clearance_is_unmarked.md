# A clearance from before a fleet change was shown as a current one

- **Found by:** an independent test of the command line and the web map on a real cluster.
- **Symptom:** After a sender's `high` was raised, `vantra map`, `vantra resource` and the web map's lists, matrix and loop page did not change.
- **Cause:** The coverage and the matrix read only the pair codes, and two pages ignored `is_outdated`.
- **Fix:** The coverage has `outdated_count`, and the matrix the note `F`. The notices, the matrices, the pair tables and the loop page show them.
- **Cost:** Both read the verdicts near each loop that has changed since the last full sweep started. An archived map lacks most clearances, and so does not mark them.
- **Test:** `test_coverage_and_matrix_mark_an_outdated_clearance_until_it_is_renewed` in `tests/fleet/test_changed_map.py`.
