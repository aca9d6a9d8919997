# After a restart in an outage of the actuator, a ramp back still fights the resumed controller

Status: fixed.

**Found by** an independent test of [the fix for a running agent](agent_fights_resumed_controller.md), in virtual time. With a controller that keeps one value, 12 of 80 runs never released
their lease, against 31 before that fix. Those inspected followed a restart or a close.

**Cause,** in part. The inherited marker stays overdue until the move ends, so the agent always expects a watchdog's write, and never takes a reversal for the controller's.
After a close, it is the watchdog that fights; that was not traced.

**Tried.** Ignoring a possible watchdog while a controller runs. Among 600 random runs, fights fell from 4 to 2 and no measure got worse, but the test below still failed.
It could also end a ramp part of the way from the push, so it was not kept.

**Lead.** With scrapes over 20 trials apart and such a controller, a few simulated runs did not release their lease either.

**Fix.** There were two causes. The marker now drops the inherited hold once the controller has resumed. And a predecessor's write without `max_apply_seconds` is never resolved, which had excused every
reversal; it now excuses one. The earlier attempt had seemed to fail because the test's replacement lacked that option, and so could never prove neutral.

**Test.** `test_restarted_agent_yields_to_a_controller_after_an_outage` in `tests/agent/test_resumed_writers.py`, after a restart and after a close.
