# A new session dated a scraped violation up to a scrape interval too early

**Found by** an independent test of the agent, as a regression of [dating violations by their samples](delayed_source_blames_wrong_sender.md). After a reconnection, an uncoupled sender was halved, and the cause was not if its first report had been lost.

**Cause.** A repeated report had the time of its last sample, but a duration from the first read to the last. A node subtracts both, so it counted the reads of one sample twice.

**Fix.** The duration runs from the first sample's measurement to the last one's. It costs nothing.

**Test.** `test_repeated_violation_starts_at_its_first_sample` in `tests/agent/test_delayed_sources.py`.
