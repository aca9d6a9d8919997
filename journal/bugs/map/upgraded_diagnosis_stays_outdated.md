# A coupling of 7e6012e never resolved after its channel got a new unit

- **Found by:** an independent test of the fixes for fleet changes, across an upgrade.
- **Symptom:** A harm of 20 noise units was repaired after its channel, with a `min_effect_absolute` of 4, had got a `unit`. After a clearance,
  every new diagnosis was out of date and incomplete, and kept the old limit.
- **Cause:** Sizes in two units are compared in noise units, which a verdict of 7e6012e lacks. Its effect counted as one of the default
  `min_effect`, which a clearance at any larger one does not rule out.
- **Fix:** The activation of a fleet change reads the noise unit of each channel that loses its unit or its id, and keeps it in the fleet record.
- **Rejected:** Letting any clearance resolve such an effect. A `min_effect_absolute` that was not converted with the unit would then withdraw a range.
- **Cost:** One read of each such receiver's state before the activation. Without a recorded noise unit, the earlier rule still applies.
- **Test:** `test_effect_without_a_noise_unit_is_compared_with_a_clearance_in_a_new_unit` in `tests/fleet/test_changed_clearances.py`.
