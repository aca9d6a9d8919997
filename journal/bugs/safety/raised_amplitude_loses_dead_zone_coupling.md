# A violation at a raised amplitude halved it to below the one that was safe

**Found by** an independent test of the agent, as a regression of [raising amplitudes in steps](outside_violation_halves_strong_sender.md). A coupling with a dead zone up to 0.46
was measured at 0.5, violated its limit at 0.69, and could not be measured at 0.34. Its pair stayed open, and the next increase was 3 weeks away.

**Cause.** Every violation halved the amplitude of its push, also if a sweep had measured a larger one than that half without a violation.

**Fix.** A violation at a raised amplitude returns to the amplitude before the increases. A violation there halves it.

**Cost.** `Violation` gains a field with a default; a node that does not know it halves instead. The second violation remains, since only a push shows a threshold.

**Test.** The last in `tests/coordinator/test_amplitudes.py`.
