# A response with a slow part is sized beyond its errors

Status: open

**Found by** [simulations of two-part responses](effect-sizes.md): 42 of 90 were beyond two errors. In fleets of three loops,
9 of 20 responses of 16, half of them slow, are still sized at about 8 +- 0.6.

**Cause.** Short pushes do not reveal the slow part, so none is suspected and no longer train runs.

**Tried.** Responses that rise and fall differently, such as backlogs, are sized with [their own shape](irregular-responses.md).
Linear responses keep the sender's sizing, which was not changed. Third-order lags were not measured again.

**Test.** `test_response_that_is_half_slow_is_sized_within_two_errors` in `tests/detection/test_open_bugs.py`.
