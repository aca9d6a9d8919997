# One SIGTERM abandoned a push in a process with two `AsyncAgent`s

**Found by** an independent test of the agent on real processes. The process exited in mid-ramp, and the resource was quarantined.

**Cause.** The idle agent closed first, and its tuner's next trial raised. `asyncio.run` then cancelled all tasks, including the other agent's `close`.

**Fix.** `close` continues after a cancellation, and raises it at its end. It restarts the session task, which is cancelled too, to deliver the release. A shielded task would not help, because `asyncio.run` cancels that as well.

**Cost.** A timeout around `close` does not shorten it; `terminate` does.

**Tests.** `tests/agent/test_shutdown.py::test_sigterm_ends_the_push_of_a_process_with_two_agents`.
