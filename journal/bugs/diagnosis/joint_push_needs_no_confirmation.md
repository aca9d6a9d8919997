# A new joint push needed no confirmation

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** Removing `probes` that pushed two parameters one at a time made both go to their extremes together, without
  `--yes`.
- **Cause:** Only the set of (parameter, level) was compared.
- **Fix:** A probe is new unless it is part of an earlier one.
- **Test:** `tests/fleet/test_risks.py`, `test_new_combination_of_extremes_is_risky`.
