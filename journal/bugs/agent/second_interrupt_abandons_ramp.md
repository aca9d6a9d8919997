# A second Ctrl-C abandoned the ramp back

**Found by** an independent test of the agent on real processes. The process exited at 89% of the extreme.

**Cause.** `Agent.close` waited in an interruptible `join` of a daemon thread, after it had removed its `atexit` hook.

**Fix.** It repeats its wait, and raises the interrupt afterwards. That did not suffice for `AsyncAgent`, where the interrupt stops the event loop itself, so its `close` defers Python's default SIGINT handler.

**Cost.** Ctrl-C does not end a closing process before its hold has ended. SIGKILL does.

**Tests.** `tests/agent/test_shutdown.py::test_second_interrupt_does_not_abandon_the_ramp_back`.
