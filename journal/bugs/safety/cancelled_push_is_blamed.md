# A violation halved senders whose pushes had been cancelled

**Found by** an independent test of the [fix for late reports](late_report_keeps_amplitude.md), which caused it. 77 trials after a
cancellation, a violation halved two senders that had never asked for a lease.

**Cause.** Once a finished round's lease records were deleted, each of its planned pushes counted.

**Fix.** Without its lease record, a push counts only if it could start before the round's cancellation, only until one lease after that,
and only if the ledger has pulses of its sender in that round. The ledger also clears a sender that was offline or denied.

**Limit.** The ledger counted by sender, which left [another bug](ungranted_push_of_a_sender_is_blamed.md).

**Tests.** `test_push_that_was_planned_after_a_cancellation_is_no_suspect` and the next one in `tests/coordinator/test_late_reports.py`.
