"""The interface between an agent and the network."""

from collections.abc import Callable
from typing import Protocol

from vantra.protocol.messages import AgentMessage, CoordinatorMessage


class Connection(Protocol):
    """A session with one coordinator. Messages may be lost, repeated, delayed or reordered."""

    # The agent may replace it. While it returns False, the transport may tolerate a longer silence.
    is_urgent: Callable[[], bool]

    def send(self, message: AgentMessage) -> None:
        """Queue `message`. Never blocks or raises."""

    async def receive(self) -> CoordinatorMessage:
        """Return the next message.

        Raises:
            TimeoutError: The peer is unresponsive. The transport must detect that within a few
                seconds; the agent sends no heartbeat of its own.
            OSError: The connection is closed.
        """

    def close(self) -> None:
        """Start to close the connection. Idempotent."""


class Connector(Protocol):
    async def connect(self) -> Connection:
        """Connect, trying a different coordinator first on each call. Raises `OSError` on failure."""

    async def close(self) -> None:
        """Release the connector's resources."""
