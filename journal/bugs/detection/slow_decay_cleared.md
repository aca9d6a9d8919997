# A coupling of 30 noise units with a slow decay was cleared

**Found by** an independent test of verdicts on a real cluster. 7 of 10 pairs were saved as uncoupled. In the simulation, the
reverse shape, a slow rise and a fast fall, was sized at 4 to 7 for 30, with an error below 1.

**Cause.** The lags are symmetric, so the rise was fitted as a level shift and the decay as drift.

**Fix.** As for [a late release](slow_release_cleared.md), with a time constant for each edge. The level that earlier pushes
leave is fitted in each hold, between 0 and the effect. Left free, it sized 30 at 22 to 26, with errors of 2.5. [Irregular
responses](../../irregular-responses.md) has the cost.

**Test.** `test_asymmetric_response_is_confirmed_and_sized` in `tests/detection/test_irregular_responses.py`.
