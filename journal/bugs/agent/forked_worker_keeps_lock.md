# A forked worker kept the dead tuner's lock

**Found by** an independent test of the agent on real processes. The watchdog took the agent for alive, and a restart got `AgentRunningError`.

**Cause.** An `flock` belongs to the open file, which a forked child shares.

**Fix.** The child closes its copy, without unlocking. A child that C code forks without `exec` still shares it.

**Cost.** None.

**Tests.** `tests/agent/test_shutdown.py::test_forked_child_neither_keeps_nor_releases_the_lock`.
