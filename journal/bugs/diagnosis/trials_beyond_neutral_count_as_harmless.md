# Trials beyond a `neutral` that equals an extreme counted as harmless

**Found by** an independent test of diagnoses on real processes. Each trial did 3 to 8 tolerances of harm, but the share was 0%, and the alert ended.

**Cause.** On a side without a span, a position used the other side's, but the way back multiplied by 0 and gave `neutral`.

**Fix.** Both directions take the span from one function, so those trials count as unmeasured.

**Test.** `tests/fleet/test_positions.py`.
