# Adding a parameter withdrew the ranges of the others

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** The agent's range went back to the full one, although the pair was still coupled.
- **Cause:** The whole mapping of neutral values was compared.
- **Fix:** `list_valid_limits` compares each parameter's own neutral value. The new parameter has no curve, so a removed harm
  alerts again until the next diagnosis.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_only_its_own_neutral_ends_the_range_of_a_parameter`.
