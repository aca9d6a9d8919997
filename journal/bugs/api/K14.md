# The read limit could stay at 4 or 5 after a pause

**Found** by the [measurements of slow reads](../../failure-latency.md#the-slow-reads).

**Cause.** The limit rose only while reads waited at the end of an interval.

**Fix.** It returns to 8 once no more reads than that are present. This is the admission half of the reverted 2125ad3,
which the simulation does not run.

**Test.** `test_read_limit_is_restored_when_a_burst_has_ended`.
