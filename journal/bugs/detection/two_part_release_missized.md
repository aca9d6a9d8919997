# A push with an immediate part and a late release is sized beyond its error

Status: open

**Found by** simulations for [confirmed_probe_hides_late_release](confirmed_probe_hides_late_release.md). One push moves a channel by 8 noise units while it lasts, and by 50 until 30 trials later.
The size lies between the sum and the late part, 41 to 59, with an error of about 0.5. 30 of 48 pairs also list a spread of about 2, and 5 an effect of the other probe.

**Cause.** A probe has one shape. It fits the late part, and the immediate one is its misfit.

**Tried.** Measuring the probe again after washouts lists the harm in 47 of 48 pairs, where over half listed only the immediate part. It does not separate the two. A shape with two amplitudes was not built.

**Test.** `test_immediate_part_and_late_release_of_one_probe_are_sized_together` in `tests/detection/test_open_releases.py`.
