# On a full store, a guardrail violation did not reach the sender

**Found by** an independent test of leases and stops on real processes. The push lasted 4.3 trials after the violation.

**Cause.** Alarms travel as writes, and a refused write counted as a quorum.

**Fix.** A worker revokes its guarded leases when its heartbeat is refused, within 0.5 s. It costs those experiments, whose
results a full store could not save anyway.

**Test.** `tests/coordinator/test_violation_attribution.py`, and the schedule `violation_on_full_store` in
`tests/simulation/test_safety_schedules.py`.
