# The list of changes called a pair without a verdict uncoupled

- **Found by:** an independent test of the command line and the web map on a real cluster.
- **Symptom:** A coupled sender left the fleet and returned. Its pair had no verdict, but `vantra changes` and the Changes page showed "uncoupled".
- **Cause:** A change had no later status, and both clients defaulted to that word.
- **Fix:** A change has `after_status`, which both show. The command line also shows a clearance's reduced amplitude.
- **Test:** `test_changes_show_the_status_of_a_pair_without_a_verdict` in `tests/fleet/test_changed_map.py`.
