# A source that hangs makes all of a sidecar's channels missing

Status: open

**Found by** an independent test of the sidecar, with a `timeout_seconds` above 0.9 trials. A healthy guardrail was stale, no neighbour pushed, and nothing was logged.

**Cause.** The agent cancels the whole read before the one source times out.

**Built and undone.** Each source timed out after 0.81 trials, and the others' values were returned then. Neighbours pushed again, but the guardrail's value waited for the hung source:
a sender started back 1.72 trials after a violation instead of 0.92 (hung_source_delays_guardrail). Refusing pushes is the safer fault. A fix needs guardrails that are read apart from other channels.

**Test.** `tests/agent/test_sidecar_sources.py`, expected to fail.
