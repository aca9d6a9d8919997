# A new unit resolved an alert and relabelled old sizes

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A change from kW to W resolved the alert at once, the map showed 20 kW as "20 W", and the retest was listed as
  `changed`.
- **Cause:** Stored sizes were read in the current unit.
- **Fix:** `find_receiver` restores the units of a verdict's time from the fleet's record. Sizes in different units are never
  compared: the first verdict in the new unit becomes an alert's reference, and a clearance in it ends the alert but is
  `unconfirmed` on the map.
- **Cost:** A growth that coincides with a change of unit is not reported.
- **Test:** `tests/fleet/test_changed_limits.py`, `test_new_unit_changes_neither_the_alert_nor_the_coupling`.
