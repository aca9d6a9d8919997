# An aggregate of a range function omitted a target that was down

**Found by** an independent test of the sidecar with a real Prometheus: `max(avg_over_time(temperature[5s]))` fell from 95 to 20.

**Cause.** [The check for down targets](instant_sum_omits_down_target.md) skipped selectors with a range or an offset. The check for ended series sees
a target only while the range still has a sample of it.

**Fix.** The check covers every selector, and reads `up` at the selector's offset.

**Cost.** As for an instant aggregate, the reading is missing from the first failed scrape.

**Test.** `test_sum_is_missing_while_one_of_its_targets_is_down` in `tests/agent/test_sidecar_staleness.py`.
