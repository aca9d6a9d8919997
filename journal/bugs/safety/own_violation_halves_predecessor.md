# A loop's own violation left its uncoupled predecessor at half amplitude

**Found by** an independent test of the guardrail fixes on real processes. The predecessor's coupling beyond a dead zone was missed.

**Cause.** [A suspect is measured again](delayed_violation_blames_next_sender.md) if another suspect is coupled to the reporting
loop. No verdict covers a loop and itself, so the reporter's own push explained nothing.

**Fix.** The reporter's own push counts as an explanation, once the other suspect has proven uncoupled from it.

**Cost.** If that suspect was the cause after all, through a threshold, its full push repeats the violation. The backoff of
restorations bounds that, as for any other explanation.

**Test.** `test_own_push_of_the_reporter_explains_a_violation` in `tests/coordinator/test_amplitudes.py`.
