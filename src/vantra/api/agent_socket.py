"""Connects an agent's WebSocket to a coordinator session."""

import asyncio
import logging
from collections import deque

import msgspec
from aiohttp import WSCloseCode, WSMsgType, web

from vantra.api.agent_limits import MESSAGES_PER_SECOND
from vantra.api.credentials import Role
from vantra.api.errors import ApiError, ErrorBody
from vantra.api.routing import RequestContext, RouteTable
from vantra.api.tcp_reset import reset_if_unacknowledged
from vantra.fleet.model import Loop
from vantra.protocol.messages import (
    AGENT_PATH,
    CoordinatorMessage,
    Fragment,
    Hello,
    Rejected,
    Welcome,
    decode_agent_message,
    encode_message,
)

logger = logging.getLogger(__name__)
routes = RouteTable()

CLOSE_TIMEOUT_SECONDS = 1.0
RELEASE_DELAY_SECONDS = 10 * CLOSE_TIMEOUT_SECONDS  # aiohttp uses a socket until it has closed.
MAX_MESSAGE_BYTES = 16 * 2**20
MAX_QUEUED_MESSAGES = 1000
FRAMES_PER_YIELD = 32
# An agent leaves a node that is silent for 2.4 s, so a link needs about 7 kbit/s for frames of this size.
FRAGMENT_BYTES = 2048


def _split_message(data: bytes) -> list[bytes]:
    if len(data) <= FRAGMENT_BYTES:
        return [data]
    return [
        encode_message(Fragment(data[start : start + FRAGMENT_BYTES], start + FRAGMENT_BYTES >= len(data)))
        for start in range(0, len(data), FRAGMENT_BYTES)
    ]


class _MessageWriter:
    """Adapts the session's synchronous callbacks. A task exists only while there is output."""

    def __init__(self, socket: web.WebSocketResponse, transport: asyncio.Transport, owner: str) -> None:
        self.is_closing = False
        self.uses_fragments = False
        self._welcome: Welcome | None = None  # The last one sent.
        self._socket = socket
        self._transport = transport
        self._owner = owner
        self._messages: deque[bytes] = deque()
        self._task: asyncio.Task[None] | None = None

    def send_message(self, message: CoordinatorMessage) -> None:
        if isinstance(message, Welcome):
            if self.reject_other_owner(message.loop):
                return
            if message is self._welcome:  # TCP loses none, and copies would fill a slow link.
                return
            self._welcome = message
        if len(self._messages) >= MAX_QUEUED_MESSAGES:
            self.close()
        elif not self.is_closing:
            self._messages.append(encode_message(message))
            self._start_flush()

    def reject_other_owner(self, loop: Loop | None) -> bool:
        """Close the connection if its credential has an owner, and `loop` has another."""
        if loop is None or self._owner in ("", loop.owner):
            return False
        self.send_message(
            Rejected(f"loop={loop.id!r} does not belong to the credential's owner {self._owner!r}")
        )
        self.close()
        return True

    def close(self) -> None:
        """Send the queued messages, then close; abort if the agent does not read them."""
        if not self.is_closing:
            self.is_closing = True
            asyncio.get_running_loop().call_later(CLOSE_TIMEOUT_SECONDS, self.abort)
            self._start_flush()

    def abort(self) -> None:
        self.is_closing = True
        reset_if_unacknowledged(self._transport)
        self._transport.abort()

    def _start_flush(self) -> None:
        if self._task is None:
            self._task = asyncio.create_task(self._flush_frames())

    async def _flush_frames(self) -> None:
        try:
            while self._messages:
                data = self._messages.popleft()
                for frame in _split_message(data) if self.uses_fragments else [data]:
                    await self._socket.send_bytes(frame)
            if self.is_closing:
                await self._socket.close()
        except OSError:
            self.abort()
        finally:
            self._task = None


@routes.register_route("GET", AGENT_PATH, (Role.LOOP,), requires_ready=False, serves_owners=True)
async def connect_agent(context: RequestContext) -> web.StreamResponse:
    """Upgrade to the agent WebSocket. The connection speaks only for the credential's loop."""
    access, metrics, principal = context.services.access, context.services.metrics, context.principal
    limits = context.services.loop_limits[principal.subject]
    if context.coordinator.router.is_draining and context.coordinator.is_ready:
        body = msgspec.json.encode(ErrorBody("not_ready", "the node is draining"))
        refusal = web.Response(status=503, body=body, content_type="application/json")
        refusal.force_close()  # Behind a load balancer, the agent's next attempt would reuse the connection.
        return refusal
    if not limits.admit_connection():
        raise ApiError(429, "too_many_requests", f"loop={principal.subject!r} exceeds its message rate")
    socket = web.WebSocketResponse(
        autoping=False,  # So that pings count toward the message rate.
        timeout=CLOSE_TIMEOUT_SECONDS,
        compress=False,
        max_msg_size=MAX_MESSAGE_BYTES,
    )
    await socket.prepare(context.request)
    if context.request.transport is None:
        return socket
    writer = _MessageWriter(socket, context.request.transport, principal.owner)
    session = context.coordinator.open_session(writer.send_message, writer.close, principal.subject)
    access.track_connection(principal, writer.close)
    limits.add_pending_connection(writer.close)
    metrics.agent_connection_count += 1
    frame_count, keepalives = 0, context.services.keepalives
    try:
        with (
            keepalives.register_socket(socket, context.request.transport) as keepalive,
            keepalives.silence_monitor.register_socket(socket, context.request.transport) as silence,
        ):
            await keepalives.announce_interval(socket)
            async for frame in socket:
                silence.record_frame()
                if not limits.admit_message(len(frame.data) if frame.type is WSMsgType.BINARY else 0):
                    description = f"disconnected for sending over {MESSAGES_PER_SECOND} messages per second"
                    context.coordinator.faults.record_fault(principal.subject, description)
                    writer.abort()
                    break
                frame_count += 1
                if frame_count % FRAMES_PER_YIELD == 0:  # Reading a buffered frame does not yield.
                    await asyncio.sleep(0)
                if frame.type is WSMsgType.PING:
                    keepalive.record_ping(frame.data)
                    await socket.pong(frame.data)
                if frame.type in (WSMsgType.PING, WSMsgType.PONG):
                    continue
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
                loop = context.coordinator.fleets.topology.loops.get(principal.subject)
                if writer.reject_other_owner(loop):
                    continue
                session.handle_message(message)
                if isinstance(message, Hello):
                    limits.remove_pending_connection(writer.close)
                    writer.uses_fragments = message.accepts_fragments
                del message  # An agent may send nothing for minutes after its observation.
    finally:
        limits.remove_pending_connection(writer.close)
        metrics.agent_connection_count -= 1
        access.untrack_connection(principal, writer.close)
        writer.is_closing = True
        session.close()
        # aiohttp leaves the socket in a reference cycle with 130 KB of TLS buffers, which only a full
        # collection would free.
        asyncio.get_running_loop().call_later(RELEASE_DELAY_SECONDS, vars(socket).clear)
    return socket
