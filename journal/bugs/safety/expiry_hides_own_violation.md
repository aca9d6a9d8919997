# A sender's own violation was forgotten if its lease expired

**Found by** an independent test of guardrails under network faults. The next round repeated the push at full amplitude.

**Cause.** The reason `lease_expired` replaced the release's `guardrail`, and only the lease's reason reduced an amplitude.

**Fix.** Such a release reduces the amplitude before it is acknowledged, also after its round has finished or an operator has
released the quarantine.

**Test.** `tests/coordinator/test_guardrail_sessions.py`.
