# The watchdog never released a lease if `apply` calls `record_parameters`

**Found by** an independent test of the agent on real processes. It wrote neutral for ever, and the resource stayed quarantined.

**Cause.** Its `Agent` is never started, so `record_parameters` raised inside `apply`.

**Fix.** `record_parameters`, `announce_parameters` and `set_hold_parameters` work on an agent that is not running.

**Cost.** None.

**Tests.** `tests/agent/test_shutdown.py::test_agent_that_is_not_running_accepts_the_reports_of_apply`.
