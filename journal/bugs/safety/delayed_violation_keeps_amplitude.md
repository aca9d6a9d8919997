# After a delayed violation, the sender kept its full amplitude for the rest of the round

**Found by** an independent test of leases and stops on real processes, without a fault.

**Cause.** Only the planner read the amplitudes.

**Fix.** A grant compares the experiment with a mirror of the amplitudes, and its transaction compares that record's revision. A
reduction also revokes a lease above it. The denied experiments are void as `cancelled`. It costs one watch per worker in a fleet
with guardrails.

**Test.** `tests/coordinator/test_violation_attribution.py`; the check `lease_above_amplitude` in
`tests/simulation/test_safety_schedules.py`.
