# A clearance at a narrower push withdrew the range of a harm that only the diagnosis had found

**Found by** an independent test of limits. The operator lowered `high` to the limit of a harmful band. After the next sweep, the agent's range was [-1, 1].

**Cause.** [An earlier fix](removed_probe_drops_diagnosed_harm.md) added such harms for the next diagnosis, but not for the ranges that agents get.

**Fix.** Both use them. A diagnosis's summary has the curves that this needs.

**Test.** `test_clearance_of_a_narrower_push_keeps_the_range_of_a_harm_that_the_verdict_lacks` in `tests/fleet/test_understated_curves.py`.
