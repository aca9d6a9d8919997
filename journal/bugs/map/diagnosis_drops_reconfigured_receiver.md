# A new diagnosis widened a range into the harm of a receiver that it left out

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** After an edit of one receiver's `lag_seconds`, `--incremental` widened the agent's range from [-0.06, 0.07] to [-1,
  0.07], a harm of 10 tolerances, and called it complete.
- **Cause:** Outdated couplings were dropped from the case, and any result replaced one that was out of date. An unconfirmed,
  excluded or offline receiver lost its protection in the same way.
- **Fix:** `retain_protection` keeps the new limits within the old ones while any unresolved, harmed receiver is not measured in
  full. The result keeps that receiver's verdict and marks it incomplete, so the protection outlasts further diagnoses.
- **Cost:** Until then the range can only narrow, and `--incremental` repeats the sender. A clearance in another unit cannot
  resolve a coupling, so that range stays until `neutral` changes.
- **Rejected:** Converting between units by their prefixes: a unit is free text, and a corrected label would scale a tolerance by
  1,000.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_new_diagnosis_keeps_protecting_a_receiver_that_it_cannot_measure`.
