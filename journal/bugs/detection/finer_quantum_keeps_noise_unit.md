# A quantum that proves finer leaves the noise unit at the coarser one

**Found by** `test_effect_that_a_quantizer_hides_is_not_cleared[300]` under [longer first pushes](W9.md). A coupling of 17 was cleared with a bound of 65, and withdrawn 23 hours later.

**Cause.** The only changes in the first hold were the edges of an own pulse of 300, which passed for the quantum and gave a noise unit of 87. Later holds lowered the quantum to 60 and 30,
but the noise model waited for 3.3 times the readings. `min_effect` was then several quanta, which constant readings rule out.

**Fix.** A finer quantum marks the noise model as stale, so it is fitted again once the readings have grown by a third.

**Test.** `tests/detection/test_quantum_refinement.py`.
