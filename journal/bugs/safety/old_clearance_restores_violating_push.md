# An earlier clearance restored the full push of a sender that violated a guardrail at 6%

**Found by** a review of the fix for [a sender that a diagnosis had stopped](diagnosis_violation_ends_pushes.md), after an independent test of that fix.
That test passed: a sender that sweeps have halved five times stays stopped. The fault needs a first violation at a small push, as a diagnosis makes.

**Cause.** A clearance from before the violation lifted the whole reduction, although the plant may have changed since.

**Fix.** It permits only 1/16, the smallest amplitude of a sweep. A verdict from after the violation lifts the rest, and a violation at 1/16 stops the sender again.

**Cost.** An innocent sender is measured at 1/16 for one full sweep. A push of 1/16 can exceed the one that violated the guardrail.

**Test.** `test_resumed_sender_needs_a_new_clearance_for_full_amplitude` in `tests/coordinator/test_amplitudes.py`. It replaces the expectation of a full lift in the test before it.
