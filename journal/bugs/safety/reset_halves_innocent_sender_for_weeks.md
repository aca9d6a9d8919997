# After `amplitude reset` of a violation's cause, an innocent sender stayed halved for three weeks

**Found by** a guardrail test, when a change of the planner put the innocent sender's push just before the cause's again.

**Cause.** The second violation halved both suspects, and the backoff after the first restoration delayed the second. But that
backoff is for a restoration that was wrong, and a cause that pushes at full amplitude again says nothing against it.

**Fix.** An explained violation waits for the backoff only if another suspect had pushed at a reduced amplitude. The cause stays
reduced, so each reset allows one such restoration.

**Test.** `test_restoration_waits_only_if_the_reduced_cause_did_not_prevent_a_violation` in `tests/coordinator/test_reduced_senders.py`.
