# A slow resume restarted the controller inside the next hold, and a coupling was cleared

**Found by** an independent test of the sidecar. With a `resume_controller` of 1.5 trials and no read-back, a coupling of 20 noise units was saved as uncoupled.

**Cause.** The agent abandoned each resume after one trial and repeated it without end. One took effect after the next pause.

**Fix.** The agent [tracks each resume until it returns](slow_resume_is_killed.md). It calls no pause, and refuses holds, while one is outstanding or a failed one may still take effect.

**Cost.** A resume that hangs refuses holds for up to the hold cap plus `max_apply_seconds`, or else `lease_seconds`.

**Test.** `test_hold_is_refused_while_a_resume_may_still_take_effect` in `tests/agent/test_controller.py`.
