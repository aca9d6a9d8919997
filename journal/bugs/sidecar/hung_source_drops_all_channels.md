# A source that hangs makes all of a sidecar's channels missing

Status: fixed.

**Found by** an independent test of the sidecar, with a `timeout_seconds` above 0.9 trials. A healthy guardrail was stale, no neighbour pushed, and nothing was logged.

**Cause.** The agent cancels the whole read before the one source times out.

**Built and undone.** Each source timed out after 0.81 trials, and the others' values were returned then. Neighbours pushed again, but the guardrail's value waited for the hung source:
a sender started back 1.72 trials after a violation instead of 0.92 (hung_source_delays_guardrail). Refusing pushes is the safer fault. A fix needs guardrails that are read apart from other channels.

**Fix.** The sources that were still pending when the agent cancelled a read are asked in the background from then on, and no read waits for them. One reading of all channels is lost, and no guardrail is delayed.

**Test.** `tests/agent/test_sidecar_sources.py`.
