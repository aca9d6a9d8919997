# An actuator that rounds kept a limit incomplete

**Found by** an independent test of changing fleets, on real processes. With an extreme of 0.94 that arrives as 0.9, an uncoupled receiver stayed `undecided` after every retest.

**Cause.** The verdict's amplitude in force was compared with the diagnosis's requested one.

**Fix.** `has_lower_amplitude` compares it with the furthest values that were in force during the diagnosis. If those explain a verdict's amplitude, its harms are compared with the ends of the curves.

**Test.** `test_actuator_that_stops_short_on_the_other_side_leaves_the_limit_complete` in `tests/fleet/test_understated_curves.py`.
