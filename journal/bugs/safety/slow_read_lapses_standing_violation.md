# One slow read let a sender push into a standing violation

**Found by** an independent test of guardrails on real processes, without a fault. The innocent sender was then halved.

**Cause.** An alarm ended 1.5 trials after its report, but two reports can be 1.9 trials apart, and a silence counts only from 2.

**Fix.** An alarm lasts until a reading within the limits, or until the silence would replace it.

**Cost.** Where a loop has several guardrails and only one violation ends, its resources are free half a trial later.

**Test.** `test_standing_violation_lasts_until_the_next_reading_is_overdue` in `tests/coordinator/test_late_reports.py`.
