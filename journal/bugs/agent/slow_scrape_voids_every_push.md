# A slow exporter of `read_parameters` made the agent's own edges look like another writer's

**Found by** an independent test of the sidecar with a real Prometheus, whose exporter read the actuator 0.6 trials after the scrape's timestamp.

**Cause.** A sample was taken to show the value of at most a tenth of a trial after its timestamp.

**Fix.** A sample contradicts no write if the agent's own writes of the next trial, or the next 10 s, explain its value. That accepted too much, and [was narrowed](other_writer_before_edge_is_missed.md).

**Cost.** Another writer is missed if it sets that same value within that time before an edge, and the sample arrives after the edge.

**Test.** `test_slow_scrape_may_show_the_edge_that_follows_its_timestamp` in `tests/agent/test_scraped_readback.py`.
