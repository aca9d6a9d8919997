# A response that needs a longer push than screening uses is cleared

Status: open

**Found by** simulations of a response that starts after a minute of load, and of an undeclared lag of 300 s.

**Cause.** A pulse of about a minute leaves no trace of the first, so no analysis can find it. Only longer pulses for every pair
would, at several times the hold cost. That was not built. The verdict states its longest push and its lag, and `max_lag_seconds`
lengthens the pulses.

**Test.** `test_response_that_needs_two_minutes_of_load_is_not_cleared` in `tests/detection/test_open_bugs.py`.
