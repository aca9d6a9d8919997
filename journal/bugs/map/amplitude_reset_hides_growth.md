# After an amplitude reset, no growth outdated a limit

**Found by** an independent test of limits. A sender was diagnosed at half amplitude. At full amplitude, its harm later grew from 48 to 200,
and the limit stayed current.

**Cause.** Any growth since the diagnosed verdict was attributed to the larger amplitude.

**Fix.** The verdict is also [compared with the curves](../diagnosis/weaker_harm_gives_complete_limit.md). A harm that rises beyond their furthest push
outdates the limit, which costs one diagnosis. Continuing the curves [hid growth](extrapolated_curve_hides_growth.md).

**Test.** `test_growth_after_an_amplitude_reset_outdates_the_limit` in `tests/fleet/test_understated_curves.py`.
