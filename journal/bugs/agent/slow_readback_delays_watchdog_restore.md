# With a slow read-back, the watchdog's restore ended after the hold cap

**Found by** an independent test of ramps. It violated A12 and P7.

**Symptom.** Beside a paused agent, and with reads of 0.3 trials, the watchdog ramped at half the rate: a ramp of 200 s ended 192 s after the cap.

**Cause.** It read twice between steps to detect other writers, which takes longer than a late step may catch up. Its first two reads also began only when its first write was due.

**Fix.** If the two reads do not fit, a move with a deadline makes them only before its first step, and then reads [beside its steps](ramp_misses_write_before_readback.md).
It returns to two reads once it sees another writer. The watchdog makes the first two ahead of time.

**Rejected.** Crediting both reads to the step: a stair would be up to a whole trial's change.

**Cost.** None.

**Tests.** `test_watchdog_restores_by_the_cap_with_a_slow_readback` in `tests/agent/test_restores.py`, and `check_watchdog_with_slow_reads` in `test_option_combinations.py`.
