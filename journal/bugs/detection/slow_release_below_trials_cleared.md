# A response that is released late, and that the tuner's own trials keep on, was cleared

**Found by** an independent test of the detector. A load rises at once by 50 noise units above position 0.3, and returns 20 trials after the
sender has left that range. All 4 pairs were uncoupled, with bounds of 1.15 to 1.48. With an immediate release, all 4 were coupled.

**Cause.** The response is already on when the hold begins, and each pulse renews it. The readings are constant, so
[the check of coincidences](../../irregular-responses.md) has no event to score. No clearance required a neutral interval as long as the release.

**Fix.** Every clearance needs a [washout](../../washouts.md), and the trains of such a pair follow one. Releases of 8 to 48 trials end as coupled, and one of 55
in 3 of 4 sweeps. A later one ends as `too_slow_for_cap` with its estimate, because no hold fits a washout, a rise and a fall. That entry has the cost and the failed attempts.

**Test.** `test_response_that_outlasts_its_cause_is_confirmed_and_sized` in `tests/detection/test_washouts.py`.
