# Rounding to `steps` took a write outside the owner's limits

**Found by** an independent test of the agent on real processes. With limits of 16 to 22 and a neutral of 10.1, the restore wrote 15.1.

**Cause.** Values were rounded toward the fleet's neutral after they had been clamped.

**Fix.** Rounding takes the other neighbouring step if the first is outside the limits. A restore writes the tuner's own values unrounded.

**Cost.** None.

**Tests.** `tests/agent/test_ramps.py::test_rounding_to_steps_stays_within_the_limits`.
