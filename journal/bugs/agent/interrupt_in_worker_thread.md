# Ctrl-C did not end a push if another thread received the signal

**Found by** a run of the tests on busy cores: a sleeping tuner kept its push for 90 s after SIGINT. That delivery to another thread
caused this run's failure is inferred; forcing such a delivery leaves the tuner asleep.

**Cause.** The signal listener woke the main thread only for the agent's own handler, and SIGINT has Python's `default_int_handler`.

**Fix.** It wakes the main thread for both. The cost is one SIGURG after a SIGINT.

**Test.** `test_interrupt_that_another_thread_receives_wakes_the_main_thread` in `tests/agent/test_shutdown.py`.
