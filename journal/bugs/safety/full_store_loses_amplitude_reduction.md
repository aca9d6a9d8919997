# A violation on a full store was forgotten after the documented restart

**Found by** an independent test of leases and stops on real processes. The sender pushed at full amplitude again.

**Cause.** The reduction existed only as a task in one worker.

**Fix.** If the store has not taken it within 0.25 s, the report is saved on the node's disk and sent to the other nodes, which do
the same. Each repeats it until the store has it, also after a restart. It adds the peer method `record_violation`.

The script failed again in a later run. The full store had [ended the push](full_store_drops_guardrail.md) 0.4 s after the limit was exceeded, which is
most likely before any reading showed that. An alarm between two loops of one worker does not pass through the store, so such a push goes on until its
reading or its lease ends it.

**Test.** `tests/coordinator/test_late_reports.py`; `tests/coordinator/test_violation_attribution.py`; `tests/simulation/test_safety_schedules.py`.
