# A tuner in a crash loop counted as guarding, although it never read

**Found by** an independent test of guardrails under network faults. A push lasted 20 trials without a reading.

**Cause.** Each session started its own silence timer, and a grant needed only a connection.

**Fix.** A session that starts during a round is published as `unreported_since`, which denies grants until its first report. The
next session inherits that time, on any node, and silence counts from it. An agent that has moved repeats its last reading at
once; an earlier agent delays grants by up to a trial.

**Test.** `tests/coordinator/test_guardrail_sessions.py`.
