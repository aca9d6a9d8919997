# The watchdog repeated its restore in a restarted tuner's first trial

**Found by** an independent test of the agent on real processes. The trial was not marked as disturbed, and nothing wrote the tuner's value again.

**Cause.** A regression from [an earlier fix](restart_repeats_watchdog_restore.md). A new agent drops a restored hold, and starts its trials before it has saved
its own marker. The watchdog saw the old marker under a lock, and enforced its deadlines.

**Fix.** While the lock is held, the watchdog ignores a marker that is recorded as restored, as the agent does.

**Cost.** One more small read in each poll.

**Test.** `test_watchdog_does_not_repeat_its_restore_while_a_new_agent_saves_its_marker` in `tests/agent/test_restores.py`.
