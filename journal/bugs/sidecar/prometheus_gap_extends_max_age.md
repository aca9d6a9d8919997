# One gap in a series let a stale Prometheus sample count as a reading

**Found by** an independent test with a real Prometheus. A sensor stopped for 60 s, delivered one sample and stopped again.
That sample was a reading for 91 s, where 30 are documented, so a guardrail watched a frozen value (A18).

**Cause.** The default `max_age_seconds` took the last gap between samples for the scrape interval.

**Fix.** It takes the median of the last five gaps. The minimum would let one short gap, as after a restart of Prometheus,
reject a slow series. That costs up to five queries for each sample that becomes older than 30 s, in place of one at each read.

**Test.** `test_gap_is_not_taken_for_the_scrape_interval` in `tests/agent/test_sidecar_staleness.py`.
