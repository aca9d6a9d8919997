# A diagnosis stayed out of date if a coupling was cleared after a change of its channel's unit

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** A diagnosed sender harmed two receivers. One got a new `unit`, its coupling was repaired, and a full sweep cleared
  it. Each new diagnosis was out of date and incomplete, with that receiver `undecided`, and `--incremental` selected it again.
- **Cause:** No clearance resolved a coupling across a change of unit, so `retain_protection` copied the old verdict into each successor.
- **Fix:** A verdict records the noise units of the channels with an effect or a `min_effect_absolute`. A clearance in a new unit resolves an effect
  that is at least its `min_effect`, with both in noise units. An effect of an earlier release counts as one of the fleet's `min_effect`.
- **Rejected:** Accepting any clearance, which withdraws a range after a `min_effect_absolute` was left in the wrong unit.
- **Cost:** A field at the end of a verdict, empty for most clearances. Earlier releases ignore it.
- **Test:** `test_diagnosis_is_current_after_a_clearance_in_a_new_unit` in `tests/fleet/test_changed_clearances.py`.
