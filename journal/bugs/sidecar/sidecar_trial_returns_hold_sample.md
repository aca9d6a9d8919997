# An undisturbed sidecar trial returned a sample of the hold

**Found by** an independent test of the connectors, with a real Prometheus that scraped every four trials. Up to three trials
after a hold had the hold's reading.

**Cause.** `POST /v1/trials/ID/end` returned the newest sample, whatever its date. It could also be of the previous trial.

**Fix.** A sample from before the trial's write is `null`. Marking the trial as disturbed would miss the previous trial's sample,
and waiting for the next scrape would delay holds.

**Cost.** A trial that is shorter than the scrape interval often has no reading.

**Test.** `tests/agent/test_sidecar_writes.py::test_trial_returns_no_sample_from_before_its_start`.
