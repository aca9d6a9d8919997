# A signal that the application handled ended its process

**Found by** an independent test of the agent: a tuner with the usual SIGALRM timeout, which restores the previous handler afterwards, died at the first expiry.

**Cause.** A regression from [the listener thread](signal_in_another_thread_is_lost.md). It looked up the handler when it read the signal's byte, by which time the agent's handler was back.

**Fix.** The listener only wakes the main thread, with SIGURG, and Python runs whichever handler is due.

**Rejected.** Letting the listener act if the main thread does not respond: it may have handled the signal and then entered a long call.

**Cost.** As at 7e6012e, the shutdown waits for a long call of C code in the main thread. The agent handles SIGURG unless the application does, and then wakes nothing.

**Test.** `test_signal_with_a_temporary_handler_does_not_end_the_process` in `tests/agent/test_signals.py`.
