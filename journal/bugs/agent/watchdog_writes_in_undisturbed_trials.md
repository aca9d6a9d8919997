# During an outage of the read-back, the watchdog wrote in trials that were not disturbed

**Found by** a review of the watchdog.

**Cause.** An unconfirmed push stays in the marker past its deadline, so the watchdog repeats its write for the whole outage. The agent allowed for one write after the deadline.

**Fix.** A trial is disturbed while the saved marker makes a watchdog write, unless it is flagged as obsolete.

**Cost.** Short trials between the agent's own repeated writes are disturbed too, also without a watchdog.

**Test.** `test_trial_with_a_write_of_the_watchdog_is_disturbed` in `tests/agent/test_late_writes.py`.
