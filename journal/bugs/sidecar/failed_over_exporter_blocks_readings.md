# A query had no reading after its exporter failed over

**Found by** an independent test of the agent: the active exporter died, the standby exported `load`, and the reading stayed missing.

**Cause.** A regression from [the check for down targets](instant_sum_omits_down_target.md), which applied to every query.

**Fix.** The check is skipped if the result has an `instance` label and the query has no aggregation, since no other target contributes to it.

**Limits.** An aggregate over an active and a standby exporter is missing while the former is down, as it looks like a partial one.

**Test.** `test_sum_is_missing_while_one_of_its_targets_is_down` in `tests/agent/test_sidecar_staleness.py`.
