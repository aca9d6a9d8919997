# One exception froze an `AsyncAgent` in mid-ramp

**Found by** an independent test of the agent on real processes. After a violation in a dated reading, the ramp waited for the next message, or stayed past the hold cap.

**Cause.** `Driver.advance_machine` set its timer after sending, so any exception left no timer. Inside the session task, it also ended all sessions.

**Fix.** Each message is sent on its own, and the timer is set in a `finally`. After an unexpected exception the machine runs again within a fifth of a trial, and a session reconnects. The exception still reaches the event loop's handler, so simulations fail on it. The watchdog uses the same driver.

**Cost.** None.

**Tests.** `tests/agent/test_callback_errors.py::test_message_that_cannot_be_encoded_stops_neither_a_ramp_nor_other_messages` and `test_internal_error_stops_neither_the_timer_nor_the_connection`.
