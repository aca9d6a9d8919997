# A curve that was continued beyond its pushes hid a growth

**Found by** an independent test of [an earlier fix](amplitude_reset_hides_growth.md). A harm that saturated at 40 grew to 119, and the curve's last slope predicted 140.

**Fix.** A curve ends flat. What was not measured bounds nothing.

**Test.** `test_growth_after_an_amplitude_reset_outdates_the_limit` in `tests/fleet/test_understated_curves.py`.
