# A watchdog and a late agent that ramped at once exceeded the slew limit

**Found by** a review of the promises, which listed it as an exception. Each stepped from the other's last value, so their rates added.

**Cause.** Neither looked for the other. A new marker stops the watchdog, but only after the agent's first step, and never on a full disk.

**Fix.** While the other may be writing, a process first watches the read-back for one step, and skips a step whenever the value has moved toward its target. A lock between them would let a stopped process block the other.

**Cost.** The watchdog of a stopped agent starts its ramp a fifth of a trial later.

**Tests.** `tests/agent/test_ramps.py::test_watchdog_and_late_agent_do_not_add_their_rates`.
