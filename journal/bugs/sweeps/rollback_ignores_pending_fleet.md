# Applying the previous file did not withdraw a pending fleet

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** With a mistaken `high: 10` pending behind a quarantine, `vantra fleet apply` of the right file printed "No
  difference". The sender was later pushed to 10.
- **Cause:** The dry run compared the file with the fleet in force, and the command returned on an empty difference.
- **Fix:** `FleetRegistry.apply_fleet` compares with the newest saved version, and a dry run reports that version and
  `is_pending`. `GET /v1/fleet?newest=true` and `vantra fleet show --newest` return it.
- **Cost:** While a version is pending, each update reads and decodes it.
- **Test:** `tests/api/test_pending_fleet.py`, `test_previous_file_withdraws_a_pending_version`.
