# A resume that took over one trial was cancelled at every attempt

**Found by** an independent test of the sidecar. A command of 1.3 trials was killed 71 times, and the controller was still paused at twice the hold cap.

**Cause.** A call was cancelled after one trial, whatever its target's `timeout_seconds`.

**Fix.** A slow resume is repeated as before, but continues for up to the hold cap, and its success counts. `close()` waits up to four trials for it.

**Cost.** Several calls can be in progress at once. A pause must still return within a trial, because a hold starts one trial before its plan.

**Tests.** `test_resume_that_takes_several_trials_is_not_cancelled` and the two after it in `tests/agent/test_controller.py`.
