# A violation that was sent during a failover was lost

**Found by** an independent test of guardrails under network faults. The pulse ran for 29.5 more trials, and the amplitude stayed
1.

**Cause.** The report was sent once, and never acknowledged.

**Fix.** Each new session repeats the recent violations with their age and duration, so the node charges the pushes of that time.
A repetition of a delivered report changes nothing. Both fields, and `Welcome.accepts_repeated_reports`, are additive. Earlier
agents do not repeat.

**Tried.** By argument: revoking the pushes at each reconnection would cover earlier agents, but void experiments in every
failover, and reduce no amplitude.

**Test.** `tests/coordinator/test_guardrail_sessions.py`.
