# A terminating signal was lost if another thread received it

**Found by** a test of two quick SIGHUPs that hung on busy cores: the main thread was still asleep minutes later, and no shutdown had begun.

**Cause.** The kernel gives a signal to any thread if the main one already has one pending. Python runs the handler only when the main thread next executes, and does not wake it.

**Fix.** Unless the application has its own wakeup descriptor, a thread reads the signals from one and wakes the main thread. At first it started the shutdown itself, which [ended processes wrongly](handled_signal_ends_tuner.md).

**Rejected.** Blocking the signals in the agent's threads: a callback's child processes would inherit the mask, and the application's threads would still receive them.

**Cost.** One thread and one pipe in each process.

**Test.** `test_signal_that_another_thread_receives_ends_the_process` in `tests/agent/test_signals.py`.
