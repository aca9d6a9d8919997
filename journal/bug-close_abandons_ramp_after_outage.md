# `close()` abandons the ramp back from a push after an outage of the actuator

Status: open

**Found by** an independent test of ramps. It violates A6.

**Symptom.** The loop has `max_slew_rate`. Writes are rejected during a push until the hold's exit timeout lets trials resume.
The actuator recovers, and `close()` or SIGTERM comes during the ramp back. The agent stops after 2 s with part of the push in
force. A watchdog finishes the ramp.

**Cause** (from reading the code). `AsyncAgent._finish_work` waits until trials are no longer blocked, and then for at most
`FLUSH_TIMEOUT_SECONDS`. The move that `Recovery` takes over from the hold blocks no trials.

**Proposed fix** (untried). Also wait for a move of `Recovery` while its writes succeed, for at most the timeout of
`Recovery._compute_timeout`, counted from the call of `close()`. An actuator that is still offline then cannot block the exit.

**Test.** `test_close_finishes_the_ramp_back_after_an_outage` in `tests/agent/test_open_bugs.py`.
