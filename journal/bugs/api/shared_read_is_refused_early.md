# A read that joined a waiting read got 429 without having waited 0.4 s

**Found** by an independent test of the cluster on real processes. A fifth of the refusals came before 0.35 s.

**Cause.** It shared the first read's timer.

**Fix.** Each caller has its own timeout, and the shared read keeps its position while any caller waits.

**Test.** `test_read_that_joins_another_waits_its_own_time`.
