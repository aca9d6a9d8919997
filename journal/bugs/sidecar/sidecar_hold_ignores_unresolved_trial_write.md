# A trial's unresolved write did not delay the hold

**Found by** an independent test of the connectors on real processes. A write that got a 504 replaced a push, and the verdict had +9.6 for a true effect of -30.

**Cause.** The sidecar did not tell the agent about its failed writes for the tuner.

**Fix.** It calls `record_unresolved_write`. The hold waits until the write cannot land, and is refused if that is after its middle. Trials are disturbed until then.

**Cost.** After such a failure, a hold starts up to `max_apply_seconds` late.

**Tests.** `tests/agent/test_sidecar_writes.py::test_hold_waits_until_the_failed_write_of_a_trial_is_resolved`.
