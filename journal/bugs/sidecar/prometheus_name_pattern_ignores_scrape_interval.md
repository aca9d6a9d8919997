# A name pattern lost half of its readings at a scrape interval of 60 s

**Found by** an independent test with a real Prometheus (A18).

**Cause.** A selector without one metric name was tested against a fixed 30 s.

**Fix.** [Each name is checked as a selector of its own](prometheus_name_pattern_hides_stale_series.md), with its scrape interval.

**Test.** `test_gap_is_not_taken_for_the_scrape_interval` in `tests/agent/test_sidecar_staleness.py`.
