# A coupling was resolved without a bound after its loop had left the fleet

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A coupled sender was out of the fleet during one retest. After the next sweep, `changes` listed an effect of 5 as
  `resolved` under a bound of 71, and the archive had no verdict.
- **Cause:** An archive kept the clearances of the pairs that the previous archive had, so one archive without the pair broke the
  chain. A missing clearance was then taken for format 1.
- **Fix:** An archive also lists the formerly coupled pairs that have no verdict. Only an archive of format 1 resolves a pair
  without a bound.
- **Cost:** An appended field. The first archive after the upgrade reads all earlier ones.
- **Test:** `tests/fleet/test_changed_map.py`, `test_coupling_of_a_loop_that_has_returned_is_resolved_only_by_a_bound`.
