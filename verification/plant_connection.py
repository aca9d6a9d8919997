"""Blocking requests to a plant process."""

import socket
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import msgspec

TIMEOUT_SECONDS = 60

_HEADER = struct.Struct(">I")


@contextmanager
def connect_to_plant(address: str) -> Iterator[Callable[..., Any]]:
    """Yield a function that sends a request's name and fields to HOST:PORT, and returns the reply."""
    host, _, port = address.rpartition(":")
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as peer, peer.makefile("rb") as replies:

        def call_plant(*request: object) -> Any:
            payload = msgspec.msgpack.encode((0, request))
            peer.sendall(_HEADER.pack(len(payload)) + payload)
            (size,) = _HEADER.unpack(replies.read(_HEADER.size))
            return msgspec.msgpack.decode(replies.read(size))[1]

        yield call_plant


def flush_actuation_log(address: str) -> None:
    """Return once the log file of the plant at `address` has every actuation so far."""
    with connect_to_plant(address) as call_plant:
        call_plant("ReadActuationLog", 0)
