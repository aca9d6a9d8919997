"""Child processes that turn stored receiver states into export records.

A serving worker can spare only a fraction of one core, which is too little for millions of verdicts.
A child has no state, and exits at the end of its input.
"""

import asyncio
import gc
import logging
import os
import sys
from contextlib import suppress

import msgspec

from vantra.api.export_formats import ROW_ENCODERS
from vantra.coordinator.child_pipes import (
    configure_child_signals,
    read_frame,
    send_request,
    write_frame,
)
from vantra.protocol.views import build_verdict_row
from vantra.store.receivers import decode_inline_state

logger = logging.getLogger(__name__)

NICENESS = 5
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
            records = await send_request(process, msgspec.msgpack.encode(manifests))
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
    while data := read_frame(sys.stdin.buffer):
        states = map(decode_inline_state, msgspec.msgpack.decode(data))
        encode_rows = ROW_ENCODERS[export_format]
        records = b"".join([encode_rows(list(map(build_verdict_row, state.verdicts))) for state in states])
        write_frame(sys.stdout.buffer, records)


if __name__ == "__main__":
    configure_child_signals()
    gc.freeze()
    os.nice(NICENESS)
    _serve_requests(sys.argv[1])
