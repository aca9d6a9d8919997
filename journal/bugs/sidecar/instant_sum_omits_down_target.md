# An instant `sum()` omitted a target that was down

**Found by** a review of the Prometheus source, and shown on a real Prometheus: a guardrail's sum fell from 20 to 10.

**Cause.** A failed scrape marks the target's series as stale at once. Only range selectors were checked for series that had ended.

**Fix.** If any target is down, a second query looks for one that had a selected series within the last hour and has none now. The reading is missing until that target is up or removed.
A series that a healthy or removed target drops is no outage, so replaced pods do not stop experiments.

**Limits.** It needs `up` with the series' `job` and `instance`, which a recording rule may lack. A target that failed over an hour before the sidecar's first read is not noticed.

**Cost.** One more query for each read while any target of that Prometheus is down.

**Test.** `test_sum_is_missing_while_one_of_its_targets_is_down` in `tests/agent/test_sidecar_staleness.py`.
