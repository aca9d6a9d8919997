# `Agent.close()` in a signal handler could hang the tuner

**Found by** an independent test of the agent's fixes: 2 of 36 busy tuners hung, and 1 of 90 at 7e6012e (A6).

**Cause.** The handler runs in the interrupted main thread, and waits for the agent's thread. That thread needed a lock
which the interrupted call held: the agent's own, or that of a `concurrent.futures.Future`.

**Fix.** `LoopThread` passes calls and results without a lock that a caller can hold.

**Test.** `tests/agent/test_close_in_handler.py` closes the agent at every line of a call.
