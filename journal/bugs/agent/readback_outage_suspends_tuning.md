# An outage of the read-back from a push on left every trial disturbed

**Found by** an independent test of the sidecar: 88 of 88 trials, from one to four hold caps after the failure.

**Cause.** Only a reading ends a push, so the agent repeated its return once a trial. So did the watchdog, since the push's deadline had passed.

**Fix.** After the hold, if the return is written, no write is unresolved and the read-back fails or repeats a sample over 20 trials old, the agent only reads. Its marker then has no deadline for a watchdog.
When the source is back, it writes and confirms the return.

**Cost.** An actuator that silently ignored that write gets no repetition during the outage. The lease stays unreleased throughout, as before.

**Regressions,** found by an independent test of the fix, and fixed: `close()` waited for the hold cap (readback_outage_blocks_close); a source that is always over 20 trials late gave no proof (delayed_readback_never_proves_neutral);
and a restarted agent stopped writing at neutral, before its restore (restart_in_readback_outage_stays_neutral, slow_read_failure_leaves_neutral).

**Tests.** Those on the read-back in `tests/agent/test_resumed_writers.py`.
