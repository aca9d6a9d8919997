# With hold parameters and a slew limit, the cap cut off the restore

**Found by** an independent test of the agent on real processes. Trials resumed at -0.8 instead of -0.9, and the setpoint stayed there.

**Cause.** The plan and the agent reserved one ramp from neutral, but the way from the hold parameters can take two.

**Fix.** A receiver moves toward its hold parameters for at most one such ramp. Ending the hold earlier instead would void its last experiments. If the tuner itself is beyond an extreme, the agent reserves the actual time.

**Cost.** Such a loop can hold short of its hold parameters.

**Tests.** `tests/agent/test_restores.py::test_restore_that_needs_more_than_one_ramp_ends_by_the_cap`.
