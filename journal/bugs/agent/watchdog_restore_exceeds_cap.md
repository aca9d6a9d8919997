# Under a slew limit, the watchdog's restore ended a whole ramp after the cap

**Found by** an independent test of the agent on real processes. It ended 4 trials late.

**Cause.** It started a quarter of a trial before the cap, whatever the ramp.

**Fix.** The marker has the restore's duration. A fixed duration would make the watchdog join a live agent's ramp in every hold that reaches the cap, so near the cap the agent saves what remains. The watchdog continues a dead agent's restore at once.

**Cost.** The marker gains a field with a default, and a ramping loop saves it once more per hold, or at each step near the cap.

**Tests.** `tests/agent/test_restores.py::test_ramp_of_the_watchdog_restores_by_the_cap`.
