# A source that hung made all of a sidecar's channels missing

**Found by** an independent test of the sidecar, with a `timeout_seconds` above 0.9 trials. A healthy guardrail was stale, no neighbour pushed, and nothing was logged.

**Cause.** The agent cancelled the whole read before the one source timed out.

**Fix.** With several channels, each source of the agent's read times out after nine tenths of the agent's timeout, and is logged.

**Cost.** Such a source has 0.81 trials instead of 0.9.

**Test.** `test_source_that_hangs_leaves_the_other_channels` in `tests/agent/test_sidecar.py`.
