"""Length-prefixed requests and replies on the standard streams of a child process."""

import asyncio
import signal
from typing import IO

LENGTH_BYTES = 8


async def send_request(process: asyncio.subprocess.Process, request: bytes) -> bytes:
    """Return the child's reply. Raises `OSError` or `EOFError` if the child has exited."""
    assert process.stdin and process.stdout
    if process.returncode is not None or process.stdin.is_closing():
        raise BrokenPipeError(f"the child has exited with returncode={process.returncode}")
    process.stdin.write(len(request).to_bytes(LENGTH_BYTES) + request)
    length = int.from_bytes(await process.stdout.readexactly(LENGTH_BYTES))
    return await process.stdout.readexactly(length)


def configure_child_signals() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # An interrupt ends the parent, and so the input.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)


def read_frame(stream: IO[bytes]) -> bytes:
    """Return no bytes at the end of `stream`."""
    return stream.read(int.from_bytes(stream.read(LENGTH_BYTES)))


def write_frame(stream: IO[bytes], data: bytes) -> None:
    stream.writelines([len(data).to_bytes(LENGTH_BYTES), data])
    stream.flush()
