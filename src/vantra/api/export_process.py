"""Child processes that turn stored receiver states into export records.

A serving worker can spare only a fraction of one core, which is too little for millions of verdicts.
A child has no state, and exits at the end of its input.
"""

import asyncio
import gc
import logging
import os
import signal
import sys
from contextlib import suppress

import msgspec

from vantra.api.export_formats import ROW_ENCODERS
from vantra.protocol.views import build_verdict_row
from vantra.store.receivers import decode_inline_state

logger = logging.getLogger(__name__)

NICENESS = 5
LENGTH_BYTES = 8
READ_BUFFER_BYTES = 8 * 2**20


class EncoderPool:
    """Starts one child per concurrent call of `encode_states`."""

    def __init__(self, export_format: str) -> None:
        self.processes: list[asyncio.subprocess.Process] = []
        self._idle_processes: list[asyncio.subprocess.Process] = []
        self._command = (sys.executable, "-P", "-m", __name__, export_format)
        self._has_failed = False

    async def encode_states(self, manifests: list[bytes]) -> bytes | None:
        """Return the records of the inline `manifests`, or None once a child has failed."""
        if self._has_failed:
            return None
        try:
            process = self._idle_processes.pop() if self._idle_processes else await self._start_process()
            assert process.stdin and process.stdout
            if process.returncode is not None or process.stdin.is_closing():
                raise BrokenPipeError(f"the child has exited with returncode={process.returncode}")
            request = msgspec.msgpack.encode(manifests)
            process.stdin.write(len(request).to_bytes(LENGTH_BYTES) + request)
            length = int.from_bytes(await process.stdout.readexactly(LENGTH_BYTES))
            records = await process.stdout.readexactly(length)
        except (OSError, EOFError) as error:
            logger.warning("An export process failed: %r", error)
            self._has_failed = True
            return None
        self._idle_processes.append(process)
        return records

    async def aclose(self) -> None:
        for process in self.processes:
            with suppress(ProcessLookupError):
                process.kill()
        for process in self.processes:
            await process.communicate()

    async def _start_process(self) -> asyncio.subprocess.Process:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *self._command, stdin=pipe, stdout=pipe, limit=READ_BUFFER_BYTES
        )
        self.processes.append(process)
        return process


def _serve_requests(export_format: str) -> None:
    while length := int.from_bytes(sys.stdin.buffer.read(LENGTH_BYTES)):
        states = map(decode_inline_state, msgspec.msgpack.decode(sys.stdin.buffer.read(length)))
        encode_rows = ROW_ENCODERS[export_format]
        records = b"".join([encode_rows(list(map(build_verdict_row, state.verdicts))) for state in states])
        sys.stdout.buffer.writelines([len(records).to_bytes(LENGTH_BYTES), records])
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # An interrupt ends the parent, and so the input.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    gc.freeze()
    os.nice(NICENESS)
    _serve_requests(sys.argv[1])
