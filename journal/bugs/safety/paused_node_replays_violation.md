# A resumed node took an old violation for a new one, and halved an innocent sender

**Found by** an independent test of guardrails on real processes. The report had waited for 8 trials in a paused node's socket.

**Cause.** A report was dated by its arrival.

**Fix.** It has the bound on its clock's error. If that proves a delay of over a trial, the violation gets the reading's time, and so
matches the copy that the agent has sent to another node. The agent's clock could be wrong instead, so the present pushes still end, as
`guardrail_stale`, which reduces no amplitude. Agents of 7e6012e send no bound, and are dated as before.

**Cost.** A field with a default in `GuardrailViolation`.

**Tests.** Two in `tests/coordinator/test_late_reports.py`.
