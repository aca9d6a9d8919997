# A ramp from an outdated record moved a neutral loop back to its extreme

**Found by** an independent test of the agent, as a regression of [the journal of writes](scraped_ramp_exceeds_cap.md). With a slew limit and a scraped read-back,
a watchdog or a restarted agent moved the actuator from neutral to 0.9 of the push in one write.

**Cause.** A watchdog whose reads had all failed did not record its direct return, so the dead agent's record stayed current. And a record, or a sample from before
the takeover, counted however long no process had controlled the actuator, although an operator may then have ended the push.

**Fix.** A process that adopts a hold records every write. It ramps from a record or an earlier sample only if it saw the agent die, the record is at most a trial old,
the sample at most a step, or the position is neutral. Otherwise it waits for a sample, until the ramps must start to end by the cap. Past the cap, it waits too.

**Rejected.** Always waiting: a running watchdog would leave a dead agent's push in force for a scrape interval, although it knows as much as the agent did.

**Cost.** After a pause, or a restart without a watchdog, a push lasts until the next sample. In 156 kills, pauses and restarts near the cap, no restore is late.
A manual write since the last sample is still overwritten by a ramp that cannot wait, as it is by a running agent's: nothing shows it.

**Tests.** The last two in `tests/agent/test_write_journal.py`.
