# A diagnosis stays out of date if a coupling is cleared after a change of its channel's unit

Status: open

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A diagnosed sender harmed two receivers. One got a new `unit`, its coupling was repaired, and a full sweep cleared
  it. A new diagnosis was out of date and incomplete, with that receiver `undecided`, and `--incremental` selected it again. By the
  code, no retest or diagnosis ends that, so each automatic diagnosis repeats its holds.
- **Cause:** `_is_resolved` is never true across a change of unit, so `retain_protection` copies the old verdict into each
  successor, and `is_outdated` finds no coupling on the map for it.
- **Proposed fix, untried:** Compare the clearance with the old effect in noise units, or keep the range without marking the
  diagnosis. Accepting any clearance would withdraw a range on a bound that may exceed the harm.
- **Test:** the expected failure `test_diagnosis_is_current_after_a_clearance_in_a_new_unit` in
  `tests/fleet/test_changed_clearances.py`.
