# `close()` abandoned the ramp back from a push after an outage of the actuator

**Found by** an independent test of ramps. It violated A6.

**Symptom.** Writes were rejected during a push until trials resumed. The actuator recovered, SIGTERM came during the ramp back, and the agent stopped after 2 s with part of the push in force.

**Cause.** `close()` waited only while trials were blocked, and a move that `Recovery` takes over from a hold blocks none.

**Fix.** It also waits for that move, with or without a ramp, until writes have kept failing for a trial, and for at most the hold cap.

**Tried.** Giving up two trials after the last successful write. A process that was paused while it closed then exited in mid-ramp. A pause of 11 s showed this in the case of
`test_second_interrupt_does_not_abandon_the_ramp_back`, which had failed once under load. That run's log is lost, so this cause is likely but not certain; 18 runs on overloaded cores passed.

**Cost.** If the actuator is still offline, `close()` takes one to three trials longer.

**Tests.** `test_close_finishes_the_ramp_back_after_an_outage` and `test_actuator_that_stays_offline_does_not_block_close` in `tests/agent/test_restores.py`, and `check_close_after_an_outage` in `test_option_combinations.py`.
