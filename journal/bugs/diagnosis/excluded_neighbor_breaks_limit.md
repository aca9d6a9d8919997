# A strong neighbour that could not hold gave a complete limit near neutral

**Found by** an independent test of changing fleets, on real processes. Its script passed there, but in simulation, trials that add up to 60 noise units shrank a true range of -1 to 0.33 to about -0.1 to 0.04.

**Cause.** A tolerance counted as verifiable by the sweep's noise unit, which excludes the neighbours' trials.

**Fix.** On a channel with a coupled neighbour, the noise of the sustained checks counts too. From four tolerances, the result is `inconclusive`. Its range stays narrow, and safe.

**Test.** `test_strong_neighbor_that_cannot_hold_leaves_the_limit_incomplete` in `tests/fleet/test_understated_curves.py`.
