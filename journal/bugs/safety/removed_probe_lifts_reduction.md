# Removing a harmless probe lifted an amplitude reduction

**Found by** an independent test of changing fleets, on real processes. The next sweep repeated the violating push at full amplitude.

**Cause.** Any difference in the tuple of push values counted as new values.

**Fix.** Only a push that the record lacks does. The record does not say which probe violated the guardrail, so removing that one needs `vantra amplitude reset`. A new extreme on either side still ends a reduction.

**Test.** `test_reduction_survives_removed_and_reordered_probes` in `tests/coordinator/test_amplitudes.py`.
