# A response that outlasts a washout, and that the sender's trials keep on, is cleared

Status: open

**Found by** reading the design of [washouts](washouts.md): a step of 50 noise units that is released 120 trials late is cleared.

**Cause.** A washout lasts 70 trials. If the response is on throughout every hold, the readings equal those of an uncoupled pair with another baseline.
No test can tell the two apart within the hold cap.

**Tried.** Washouts, which moved the limit from about 5 trials to 60. A washout that grows with a larger cap, and a verdict that states the release that it rules out, were not built.

**Test.** `test_release_that_outlasts_a_washout_is_not_cleared` in `tests/detection/test_open_releases.py`.
