# A fresh series hid a stale one of another name

**Found by** an independent test with a real Prometheus, with `max({__name__=~"(inlet|outlet)_temperature"})` (A18).

**Cause.** `unless` ignores metric names, so the fresh sibling counted for the stale series. Such a selector also had no
timestamps, because `timestamp` fails on series that differ only in name, so one sample was evidence at every read.

**Fix.** The query also lists the names that each pattern matches, and each name is checked as a selector of its own. A new
name repeats the request once. Beyond 8 names, [one query checks them all](prometheus_name_pattern_times_out.md).

**Test.** `test_each_name_of_a_pattern_must_be_fresh` in `tests/agent/test_sidecar_staleness.py`.
