# A brief outside violation left an innocent sender at half amplitude

**Found by** a review of [amplitude recovery](../../amplitude-recovery.md).

**Cause.** One brief violation during a push looks the same whether or not the push caused it. Only an uncoupled verdict lifted the reduction, so any
coupling kept it, however weak, and also one on a channel without a guardrail.

**Fix.** The next full sweep lifts it unless the verdict can explain the violation. Each guarded channel must be cleared, or have only effects that, with
three standard errors and scaled to the violation's amplitude, stay below a tenth of the distance from the baseline to the limit.

**Cost.** A threshold above half the amplitude violates the limit again, as it does for an uncoupled verdict. The same backoff of 3, 15 and 63 weeks bounds that.

**Limit.** A sender whose measured effect comes closer to the limit [regains its amplitude in steps](outside_violation_halves_strong_sender.md). A repeated
full push would repeat a real violation, so a single suspect is not measured again within the same sweep.

**Test.** `test_violation_that_a_coupling_is_too_weak_to_explain_is_forgotten_unless_it_recurs` in `tests/coordinator/test_amplitudes.py`.
