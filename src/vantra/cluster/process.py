"""Child processes that end when their parent does, even if it is killed."""

import asyncio
import os
import signal
import socket
import subprocess
from collections.abc import Mapping, Sequence
from contextlib import nullcontext, suppress
from pathlib import Path

POLL_SECONDS = 0.05
STOP_TIMEOUT_SECONDS = 5.0

# Leads the child's process group. Only the parent holds its standard input open, so the end of the input
# means that the parent has exited. SIGKILL also ends a paused child.
_REAPER_COMMAND = ("/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0")


class ManagedProcess:
    """A restartable child. Its output is appended to `log_path`, or else inherited."""

    def __init__(
        self,
        name: str,
        command: Sequence[str],
        *,
        environment: Mapping[str, str] | None = None,
        standard_input: bytes = b"",
        log_path: Path | None = None,
    ) -> None:
        self.name = name
        self.log_path = log_path
        self._command = command
        self._environment = environment
        self._standard_input = standard_input
        self._process: subprocess.Popen[bytes] | None = None
        self._reaper: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        return self._process.pid if self._process and self.is_running else None

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def exit_code(self) -> int | None:
        return self._process.poll() if self._process else None

    def start(self) -> None:
        """Start the process unless it is running. Its standard input stays open."""
        if self.is_running:
            return
        self.kill()
        self._reaper = subprocess.Popen(
            _REAPER_COMMAND,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            process_group=0,
        )
        with self.log_path.open("ab") if self.log_path else nullcontext() as log:
            self._process = subprocess.Popen(
                self._command,
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=self._environment,
                process_group=self._reaper.pid,
            )
        assert self._process.stdin
        with suppress(BrokenPipeError):
            self._process.stdin.write(self._standard_input)

    def send_signal(self, signal_number: int) -> None:
        if self._process:
            self._process.send_signal(signal_number)

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        """Kill the process and its descendants, and wait for its exit."""
        if self._reaper is None:
            return
        with suppress(ProcessLookupError):
            os.killpg(self._reaper.pid, signal.SIGKILL)
        for process in (self._process, self._reaper):
            if process and process.stdin:
                process.stdin.close()
                process.wait()
        self._reaper = None

    async def wait_for_exit(self) -> None:
        while self.is_running:
            await asyncio.sleep(POLL_SECONDS)

    async def stop(self) -> None:
        """Send SIGTERM, then SIGKILL after `STOP_TIMEOUT_SECONDS`."""
        self.send_signal(signal.SIGTERM)
        self.resume()
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(STOP_TIMEOUT_SECONDS):
                    await self.wait_for_exit()
        finally:
            self.kill()


def reserve_port() -> socket.socket:
    """Return a bound loopback socket that does not listen.

    While it is open, Linux gives its port to no other socket, except to a server that asks for that port.
    """
    reservation = socket.socket()
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation
