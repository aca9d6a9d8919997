# With short trials and a delayed read-back, another writer passed for a slow scrape

**Found by** an independent test of the agent, as a regression of [accepting slow scrapes](slow_scrape_voids_every_push.md). Another writer cut each pulse to a fifth, nothing was void, and an effect of 10 was estimated as 6.5.

**Cause.** For 10 s before an edge, which is a whole pulse at trials of up to 2 s, a sample could show any value between the levels.

**Fix.** The sample must show the edge's target, a step of its ramp, or a plausible rounding of a target that no reading has confirmed, and the edge must follow within a trial.
The bound becomes 10 s once a sample has shown a level over a trial before the hold's first write of it, which only a slow scrape does.

**Rejected.** Only requiring an exact level: an operator who resets each pulse to neutral would still be missed.

**Cost.** Until such a sample, a scrape that lasts over a trial can end a hold. So can a slow scrape that reads an actuator without a slew limit in transit.

**Tests.** The last two in `tests/agent/test_scraped_readback.py`.
