"""Records what each agent sends and receives, for history checks and latency measurements."""

from typing import BinaryIO, Literal

import msgspec

from vantra.agent.transport import Connection
from vantra.agent.websocket import WebSocketConnection, WebSocketConnector
from vantra.clock import Clock
from vantra.protocol.messages import AgentMessage, CoordinatorMessage

Event = Literal["connected", "sent", "received", "closed"]


class MessageRow(msgspec.Struct, frozen=True, omit_defaults=True):
    time: float  # On the plant timeline.
    loop: str
    event: Event
    message: AgentMessage | CoordinatorMessage | None = None
    endpoint: str | None = None  # Of a new connection.


class RecordingConnector:
    """A `Connector` that appends one JSON line to `file` per event of its connections."""

    def __init__(self, connector: WebSocketConnector, loop_id: str, clock: Clock, file: BinaryIO) -> None:
        self._connector = connector
        self._loop_id = loop_id
        self._clock = clock
        self._file = file

    async def connect(self) -> Connection:
        return _RecordingConnection(await self._connector.connect(), self)

    async def close(self) -> None:
        await self._connector.close()

    def record_event(
        self,
        event: Event,
        message: AgentMessage | CoordinatorMessage | None = None,
        endpoint: str | None = None,
    ) -> None:
        row = MessageRow(self._clock.get_time(), self._loop_id, event, message, endpoint)
        self._file.write(msgspec.json.encode(row) + b"\n")


class _RecordingConnection:
    """Recorded from its first message on, so that a loop's connections never overlap in the log.

    An agent closes a new connection unused if its current one has received a `Welcome` meanwhile.
    """

    def __init__(self, connection: WebSocketConnection, recorder: RecordingConnector) -> None:
        self._connection = connection
        self._recorder = recorder
        self._is_used = False
        self.is_urgent = connection.is_urgent
        connection.is_urgent = lambda: self.is_urgent()  # The agent replaces the attribute.

    def send(self, message: AgentMessage) -> None:
        if not self._is_used:
            self._is_used = True
            self._recorder.record_event("connected", endpoint=self._connection.endpoint)
        self._recorder.record_event("sent", message)
        self._connection.send(message)

    async def receive(self) -> CoordinatorMessage:
        message = await self._connection.receive()
        self._recorder.record_event("received", message)
        return message

    def close(self) -> None:
        if self._is_used:
            self._recorder.record_event("closed")
        self._connection.close()
