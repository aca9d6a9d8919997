# On Python 3.12.0 to 3.12.2, a tuner that exited without `close` left its push in force

**Found by** an independent test of the agent on those interpreters.

**Cause.** `Agent` starts a thread for each callback. Those versions refuse that once the main thread has ended, so the write of `close` in `atexit` was rejected.

**Fix.** If no thread can start and the main thread has ended, the callback runs on the agent's event loop.

**Rejected.** Excluding the three versions in `requires-python`: it would not protect a tuner that imports the package from a path.

**Cost.** On those versions, a callback that hangs during the exit is not retried.

**Test.** `test_callback_runs_although_an_exiting_interpreter_starts_no_thread` in `tests/agent/test_callback_errors.py`.
