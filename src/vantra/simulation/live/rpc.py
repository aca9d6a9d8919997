"""Pipelined requests over TCP. A frame is a length, then a request id and a message as MessagePack."""

import asyncio
import itertools
import struct
from collections.abc import Callable
from typing import Self, TypeVar, cast

import msgspec

from vantra.simulation.live.messages import Address, Reply, Request

CONNECT_RETRY_SECONDS = 0.05
MAX_FRAME_BYTES = 64 * 1024**2

ReplyT = TypeVar("ReplyT", bound=Reply)
RequestHandler = Callable[[Request, Callable[[Reply], None]], None]

_HEADER = struct.Struct(">I")
_encode_frame = msgspec.msgpack.Encoder().encode
_decode_request = msgspec.msgpack.Decoder(tuple[int, Request]).decode
_decode_reply = msgspec.msgpack.Decoder(tuple[int, Reply]).decode


class _FrameProtocol(asyncio.Protocol):
    def __init__(self) -> None:
        self._buffer = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        while len(self._buffer) >= _HEADER.size:
            end = _HEADER.size + _HEADER.unpack_from(self._buffer)[0]
            if end > MAX_FRAME_BYTES:
                self.close()
            if end > len(self._buffer):
                return
            frame = self._buffer[_HEADER.size : end]
            del self._buffer[:end]
            self._handle_frame(frame)

    def close(self) -> None:
        self._transport.close()

    def _send_frame(self, request_id: int, message: Request | Reply) -> None:
        if not self._transport.is_closing():
            payload = _encode_frame((request_id, message))
            self._transport.write(_HEADER.pack(len(payload)) + payload)

    def _handle_frame(self, frame: bytearray) -> None:
        raise NotImplementedError


class ServerConnection(_FrameProtocol):
    """Passes each request to `handle_request`, with a function that sends its reply."""

    def __init__(self, handle_request: RequestHandler) -> None:
        super().__init__()
        self._handle_request = handle_request

    def _handle_frame(self, frame: bytearray) -> None:
        request_id, request = _decode_request(frame)
        self._handle_request(request, lambda reply: self._send_frame(request_id, reply))


class ClientConnection(_FrameProtocol):
    """Once the connection is lost, every request raises `ConnectionError`."""

    def __init__(self, address: Address) -> None:
        super().__init__()
        self._address = address
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Reply]] = {}

    @classmethod
    async def connect(cls, address: Address, timeout_seconds: float) -> Self:
        """Retry until the process at `address` listens."""
        event_loop = asyncio.get_running_loop()
        deadline = event_loop.time() + timeout_seconds
        while True:
            try:
                return (await event_loop.create_connection(lambda: cls(address), *address))[1]
            except OSError as error:
                if event_loop.time() >= deadline:
                    raise ConnectionError(
                        f"no plant process at {address[0]}:{address[1]} after {timeout_seconds:g} s: {error}"
                    ) from error
            await asyncio.sleep(CONNECT_RETRY_SECONDS)

    def send_request(self, request: Request, reply_type: type[ReplyT]) -> asyncio.Future[ReplyT]:
        request_id = next(self._request_ids)
        future = self._replies[request_id] = asyncio.get_running_loop().create_future()
        self._send_frame(request_id, request)
        if self._transport.is_closing():
            self.connection_lost(None)
        return future

    def connection_lost(self, exc: Exception | None) -> None:
        host, port = self._address
        while self._replies:
            if not (future := self._replies.popitem()[1]).done():
                future.set_exception(ConnectionError(f"the plant process at {host}:{port} disconnected"))

    def _handle_frame(self, frame: bytearray) -> None:
        request_id, reply = _decode_reply(frame)
        if not (future := self._replies.pop(request_id)).done():
            future.set_result(reply)
