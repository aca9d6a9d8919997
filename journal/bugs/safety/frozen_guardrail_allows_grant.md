# A paused guardrail loop did not prevent a grant

**Found by** an independent test of guardrails on real processes. The loop reported a violation and was paused. After 4.6 trials of
silence, a sender pushed for 2.1 trials.

**Cause.** Silence was counted from the start of each neighbour's push, and not from the last report.

**Fix.** It counts from the last report. Agents of e847266 report only during pushes, so between them it counts only after a violation,
or once the agent has reported between pushes.

**Test.** `test_loop_that_falls_silent_before_a_push_prevents_its_grant` in `tests/coordinator/test_late_reports.py`.
