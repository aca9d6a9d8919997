# A command that could not be killed outlived the proof of neutral

**Found by** a review of the sidecar, and shown with refused signals in place of `sudo`.

**Cause.** A refused `SIGKILL` was ignored. The timeout then waited for the command to end, and later writes counted although it could still replace them.

**Fix.** The timeout returns. While a process group of a failed run refuses signals, each later run is made but counts as failed. The agent thus repeats neutral, and proves it only after that command has ended.

**Limits.** A watchdog or a restarted sidecar does not know that group, and relies on `max_apply_seconds`. Nor is a privileged child noticed beside a process that can be signalled. `sudo timeout N COMMAND` bounds both.

**Cost.** A trial's write returns 502 for that long.

**Test.** `test_no_write_succeeds_while_a_command_that_cannot_be_killed_is_running` in `tests/agent/test_sidecar_writes.py`.
