# A restarted tuner got the full range although its agent was connected

**Found by** an independent test of the connectors, in 6 of 6 starts. It violated G7.

**Cause.** `Welcome` set `is_connected`, and the `Recommendation` followed after reads of the store.

**Fix.** `Welcome.has_recommendation` announces it. Until the first one arrives, for at most 10 s, `is_connected` is false.

**Cost.** A field with a default. A node of an earlier release announces nothing.

**Test.** `test_restarted_agent_has_its_range_once_it_is_connected` in `tests/coordinator/test_agent_reports.py`.
