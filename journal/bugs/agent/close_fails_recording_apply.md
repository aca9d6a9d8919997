# `Agent.close()` failed every `apply` that calls `record_parameters`

**Found by** an independent test of the agent on real processes. Each closing write raised, so the lease was not released.

**Cause.** `close` disabled the interface before the closing writes.

**Fix.** The event loop serves calls until the agent has closed. A context variable identifies a call from within `apply`, which is ignored even if a trial is running.

**Cost.** None.

**Tests.** `tests/agent/test_shutdown.py::test_close_ends_the_push_if_apply_records_its_writes`.
