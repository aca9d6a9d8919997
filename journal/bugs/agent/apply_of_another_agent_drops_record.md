# `record_parameters` was ignored inside the `apply` of another loop

**Found by** a review of the callbacks. A supervisory loop whose `apply` runs a trial of an inner loop lost that record, and the inner loop's next hold restored an older value.

**Cause.** One context variable marked a write in progress for all agents of the process.

**Fix.** It has the loop's id of each write.

**Cost.** None.

**Test.** `test_apply_of_another_loop_may_run_a_trial` in `tests/agent/test_late_writes.py`.
