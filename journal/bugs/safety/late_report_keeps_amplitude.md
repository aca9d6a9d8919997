# A violation that was reported after its round reduced nothing

**Found by** an independent test of guardrails on real processes. The reporting loop was partitioned from the last reading of a push until
after the round, and the next round pushed at full amplitude.

**Cause.** A node forgot a finished round after four trials and the lag, but an agent repeats its reports for `max_hold_seconds`.

**Fix.** A node keeps finished rounds for that long too. Their lease records are deleted, so each planned push in the interval is a
suspect. A report that some node has already attributed therefore adds no suspect.

**Cost.** In a fleet with guardrails, each worker keeps about one more round in memory. A node that has restarted since the round does not know it.

**Tests.** Two in `tests/coordinator/test_late_reports.py`.
