# A coupling of 50 noise units that released two minutes late was cleared

**Found by** an independent test of verdicts on a real cluster. 10 of 10 pairs were saved as uncoupled.

**Cause.** Every lag of the family has the same delay on both edges, so the fit took the rise and the late fall for two level
shifts. Nothing checked that those shifts kept falling on one sender's pulses.

**Fix.** A check of coincidences precedes every clearance, and a probe can get its own shape, with a delay for each edge. Trains
and sizes use it. [Irregular responses](../../irregular-responses.md) has the design, the failed attempts and the cost.

**Test.** `test_asymmetric_response_is_confirmed_and_sized` in `tests/detection/test_irregular_responses.py`.
