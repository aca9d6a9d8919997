# One outage of a scraped read-back prolonged every later hold

**Found by** a review of the agent, and shown in virtual time.

**Cause.** The agent kept the greatest sample age of its whole run. A tuner without records was then held that much earlier each time, and a prompt source was checked as a slow one until a restart.

**Fix.** The age covers only the last complete hold and the time since.

**Cost.** A source that slows down again is recognized from its first old sample, as after a start.

**Test.** `test_outage_of_the_source_prolongs_only_the_next_hold` in `tests/agent/test_scraped_readback.py`.
