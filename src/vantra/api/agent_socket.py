"""Connects an agent's WebSocket to a coordinator session."""

import asyncio
import logging
from collections import deque

import msgspec
from aiohttp import WSCloseCode, WSMsgType, web

from vantra.api.credentials import Role
from vantra.api.routing import RequestContext, RouteTable
from vantra.protocol.messages import (
    AGENT_PATH,
    CoordinatorMessage,
    decode_agent_message,
    encode_message,
)

logger = logging.getLogger(__name__)
routes = RouteTable()

# A connection that is silent for this long is pinged, and closed after half as long again.
HEARTBEAT_SECONDS = 20.0
CLOSE_TIMEOUT_SECONDS = 1.0
MAX_MESSAGE_BYTES = 16 * 2**20
MAX_QUEUED_MESSAGES = 1000


class _MessageWriter:
    """Adapts the session's synchronous callbacks. A task exists only while there is output."""

    def __init__(self, socket: web.WebSocketResponse, transport: asyncio.Transport) -> None:
        self.is_closing = False
        self._socket = socket
        self._transport = transport
        self._frames: deque[bytes] = deque()
        self._task: asyncio.Task[None] | None = None

    def send_message(self, message: CoordinatorMessage) -> None:
        if len(self._frames) >= MAX_QUEUED_MESSAGES:
            self.close()
        elif not self.is_closing:
            self._frames.append(encode_message(message))
            self._start_flush()

    def close(self) -> None:
        """Send the queued messages, then close; abort if the agent does not read them."""
        if not self.is_closing:
            self.is_closing = True
            asyncio.get_running_loop().call_later(CLOSE_TIMEOUT_SECONDS, self._transport.abort)
            self._start_flush()

    def _start_flush(self) -> None:
        if self._task is None:
            self._task = asyncio.create_task(self._flush_frames())

    async def _flush_frames(self) -> None:
        try:
            while self._frames:
                await self._socket.send_bytes(self._frames.popleft())
            if self.is_closing:
                await self._socket.close()
        except OSError:
            self.is_closing = True
            self._transport.abort()
        finally:
            self._task = None


@routes.register_route("GET", AGENT_PATH, (Role.LOOP,), requires_ready=False)
async def connect_agent(context: RequestContext) -> web.StreamResponse:
    """Upgrade to the agent WebSocket. The connection speaks only for the credential's loop."""
    access, metrics, principal = context.services.access, context.services.metrics, context.principal
    socket = web.WebSocketResponse(
        timeout=CLOSE_TIMEOUT_SECONDS,
        heartbeat=HEARTBEAT_SECONDS,
        compress=False,
        max_msg_size=MAX_MESSAGE_BYTES,
    )
    await socket.prepare(context.request)
    if context.request.transport is None:
        return socket
    writer = _MessageWriter(socket, context.request.transport)
    session = context.coordinator.open_session(writer.send_message, writer.close, principal.subject)
    access.track_connection(principal, writer.close)
    metrics.agent_connection_count += 1
    try:
        with context.services.keepalives.register_socket(socket, context.request.transport):
            async for frame in socket:
                # An unready coordinator only delivers stops. All else waits for the revocation list.
                if not access.is_loaded and context.coordinator.is_ready:
                    await access.wait_until_loaded()
                if writer.is_closing or frame.type is not WSMsgType.BINARY:
                    break
                try:
                    message = decode_agent_message(frame.data)
                except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                    logger.warning("Invalid agent message: %s", error, extra={"loop": principal.subject})
                    await socket.close(code=WSCloseCode.INVALID_TEXT)
                    break
                session.handle_message(message)
    finally:
        metrics.agent_connection_count -= 1
        access.untrack_connection(principal, writer.close)
        writer.is_closing = True
        session.close()
    return socket
