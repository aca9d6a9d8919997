# An agent with a scraped read-back closed without releasing its lease

**Found by** an independent test of the agent: with a sample every four trials, SIGTERM during a pulse left a quarantine.

**Cause.** A hold's exit timed out after four trials, before a read saw a sample at neutral. `close()` then waited only for the restore's write.

**Fix.** While writes succeed, the exit and `close()` wait as long as samples have been old, plus two trials, and at most 20 trials.

**Cost.** Closing during a pulse takes up to a scrape interval and two trials. Neutral is written at once.

**Test.** `test_close_waits_for_the_sample_that_proves_neutral` in `tests/agent/test_scraped_readback.py`.
