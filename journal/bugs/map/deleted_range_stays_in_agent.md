# An agent kept the range of a deleted diagnosis

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A loop was out of the fleet while a sweep ended, and returned with another `neutral`. Its agent kept a range that
  excluded that value, and `vantra limits` was empty.
- **Cause:** The diagnosis was deleted, and a loop without one gets no message.
- **Fix:** The diagnosis of an absent loop is kept until it is 52 weeks old. A loop that returns counts as reconfigured, so its
  limits are listed as out of date, and its agent gets the ranges whose `neutral` is unchanged.
- **Cost:** The store keeps those diagnoses.
- **Rejected:** Sending an empty range: it would end a protection whose coupling is not resolved.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_range_of_a_loop_that_returns_to_the_fleet_depends_on_its_neutral`.
