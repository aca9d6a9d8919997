# A violation on a full store was forgotten after the documented restart

**Found by** an independent test of leases and stops on real processes. The sender pushed at full amplitude again.

**Cause.** The reduction existed only as a task in one worker.

**Fix.** If the store has not taken it within 0.25 s, the report is saved on the node's disk and sent to the other nodes, which do
the same. Each repeats it until the store has it, also after a restart. It adds the peer method `record_violation`.

**Test.** `tests/coordinator/test_violation_attribution.py`; `tests/simulation/test_safety_schedules.py`.
