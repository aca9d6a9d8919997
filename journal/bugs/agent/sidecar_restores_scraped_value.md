# The sidecar restored a stale Prometheus sample

**Found by** an independent test of the connectors on real processes. The restored value was 1 to 4 trials old in 7 of 9 holds.

**Cause.** Any reading replaced the recorded values, whatever its date.

**Fix.** The agent gets the sample's date. If it predates the tuner's last write, the agent restores the record, or reads again if there is none. Such a sample also starts no ramp. Treating it as missing would have refused most holds.

**Cost.** Without records, a hold waits for the next scrape.

**Tests.** `tests/agent/test_restores.py::test_sample_from_before_the_last_trial_is_not_restored`.
