"""Kills a target's command when its timeout elapses or the sidecar dies, even if the sidecar is stopped.

The sidecar runs this file as a script, as the leader of the command's process group. Its argument is the
timeout in seconds. On stdin it gets the command's process id, and an end of file if the sidecar dies.
"""

import contextlib
import os
import select
import signal
import sys
import time


def kill_process_groups(*group_ids: int) -> None:
    for group_id in group_ids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(group_id, signal.SIGKILL)


def is_privileged_group(group_id: int) -> bool:
    """Return whether the group has processes, and all of them refuse this user's signals."""
    try:
        os.killpg(group_id, 0)
    except OSError as error:
        return isinstance(error, PermissionError)
    return False


def guard_command(timeout_seconds: float) -> None:
    deadline, descriptor, text = time.monotonic() + timeout_seconds, sys.stdin.fileno(), b""
    while select.select([descriptor], [], [], max(deadline - time.monotonic(), 0))[0]:
        if not (data := os.read(descriptor, select.PIPE_BUF)):
            break
        text += data
    # A command such as `timeout` moves to a process group of its own.
    kill_process_groups(*map(int, text.split()), os.getpgrp())


if __name__ == "__main__":
    guard_command(float(sys.argv[1]))
