# A late report blamed a push without a lease, if its sender had another in that round

**Found** as the remainder of [a fix](cancelled_push_is_blamed.md). An aborted push was likewise blamed for its whole planned duration.

**Cause.** After the deletion of a round's lease records, the ledger had only each sender's number of pulses.

**Fix.** The ledger entry has the end of each voided experiment's push, or that it had none, by the rule that applies to lease records.

**Rejected.** Keeping the lease records for as long as agents repeat reports: the store would hold two rounds of them, and completed ones add nothing.

**Cost.** In a fleet with guardrails, about 20 bytes for each voided experiment. The field has a default, and earlier releases ignore it.

**Tests.** `test_push_without_a_lease_is_no_suspect_although_its_sender_had_another` and the next one in `tests/coordinator/test_late_reports.py`.
