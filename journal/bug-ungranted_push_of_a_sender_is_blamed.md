# A late report can blame a push without a lease, if its sender had another in that round

Status: open

**Found** as the remainder of [a fix](bug-cancelled_push_is_blamed.md). The sender is halved, which errs on the safe side.

**Cause.** After the deletion of a round's lease records, the ledger has only each sender's number of pulses. Not tried: keeping the
records for as long as an agent repeats its reports.

**Test.** `test_push_without_a_lease_is_no_suspect_although_its_sender_had_another` in `tests/coordinator/test_late_reports.py` is expected to fail.
