# A response that is released late, and that the tuner's own trials keep on, is cleared

Status: open

**Found by** an independent test of the detector. A load rises at once by 50 noise units above position 0.3, and returns 20 trials after the
sender has left that range. All 4 pairs were uncoupled, with bounds of 1.15 to 1.48. With an immediate release, all 4 were coupled.

**Cause** (from reading the code). The response is already on when the hold begins, and each pulse renews it. The readings are constant, so
[the check of coincidences](irregular-responses.md) has no event to score. No clearance requires a neutral interval as long as the release.

**Tried.** Nothing. Such an interval would lengthen the holds of every uncoupled pair. [A late spread](bug-late_spread_cleared.md) has the same cause.

**Test.** `test_late_release_that_the_own_trials_of_its_sender_keep_on_is_not_cleared` in `tests/detection/test_open_bugs.py`.
