# One unrelated violation during a diagnosis stopped a sender for good

**Found by** an independent test of changing fleets, on real processes. An uncoupled loop exceeded its guardrail once, during pushes of at most 0.06. The amplitude fell to 3%, and no later sweep pushed the sender.

**Cause.** A violation halves its own push, and only a later verdict could lift that. Below 1/16, none follows.

**Fix.** If only such small pushes have violated a guardrail, the pair's earlier clearance resumes the sender at 1/16 in the next full sweep, with the usual wait after a recurrence. That sweep's verdict can then lift the reduction.

**What failed.** [Lifting it by the earlier clearance alone](old_clearance_restores_violating_push.md).

**Not built.** Halving the sender's amplitude instead of the push. A push that does cause the violation would then be repeated four more times.

**Left.** That diagnosis's range ends at the reduced amplitude, until the next one. A sender that is coupled to the reporting loop needs `vantra amplitude reset`.

**Test.** `test_earlier_clearance_lifts_only_a_stop_by_a_small_push` in `tests/coordinator/test_amplitudes.py`.
