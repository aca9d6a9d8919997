# A pattern with hundreds of metric names timed out

**Found by** an independent test of the fix for [stale series of a pattern](prometheus_name_pattern_hides_stale_series.md),
which caused it: 800 names took 5 s, where 7e6012e took 0.05 s.

**Cause.** Each name added two operands to the query, and each repeated the pattern.

**Fix.** Only 8 names are split. A larger pattern gets one more query, which copies each name into a label so that `unless`
tells its series apart, with the scrape interval of its first name. PromQL gives no timestamps for such series, so its reading
is undated, as at 7e6012e.

**Test.** `test_request_does_not_grow_with_the_names_of_a_pattern` in `tests/agent/test_sidecar_staleness.py`.
