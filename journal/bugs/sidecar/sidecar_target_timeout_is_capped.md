# An HTTP target's `timeout_seconds` was capped at 300

**Found by** an independent test of the sidecar, with a target that answered after 310 s under a timeout of 600 (A17).

**Cause.** The request also had aiohttp's default timeout.

**Fix.** It has only the configured one.

**Test.** `test_only_the_configured_timeout_applies` in `tests/agent/test_sidecar_requests.py`.
