# A slow harm was missed on a side whose short pulses help

- **Found by:** a review of the fix of [W3](W3.md).
- **Symptom:** The fast part is -4 noise units at `high` and +4 at `low`, and a slow part adds 16 on the high side only. In 8 of 8 diagnoses the
  high side had no limit, although its steady-state harm is 6 tolerances.
- **Cause:** `_list_weak_pushes` left out the helpful sides, because they could offset the harm of the others in a joint push. So they were sustained
  only once a slow part has shown on another side.
- **Fix and cost:** Sustaining each helpful side alone, by the rule for weak sides. All 8 limits were safe (0.11 to 0.13, where up to 0.21 is). A linear
  response without a slow part kept its helpful side in full, and took 4.4 holds instead of 2.8, with twice the pushed time.
  The cost for a fleet is not measured.
- **Test:** `test_slow_harm_on_a_side_that_short_pulses_help_leaves_a_safe_limit` in `tests/diagnosis/test_sustained.py`.
