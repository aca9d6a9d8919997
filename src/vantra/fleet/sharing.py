"""Reduces the memory of a large fleet, which every process of a node holds."""

import functools
import sys
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from vantra.fleet.model import Channel, Fleet, Loop, Parameter

Value = TypeVar("Value")


def share_equal_values(fleet: Fleet) -> Fleet:
    """Return an equal fleet in which equal texts, channels and parameters are one object.

    They are copies, since each retained object of `fleet` would keep an arena of the allocator in use.
    """

    @functools.cache
    def decode_shared(data: bytes, value_type: Any) -> Any:
        value = msgspec.msgpack.decode(data, type=value_type)
        if isinstance(value, Channel):
            resources = value.resources and tuple(map(share, value.resources))
            return replace(value, id=share(value.id), unit=share(value.unit), resources=resources)
        return sys.intern(value) if isinstance(value, str) else value

    def share(value: Value, value_type: Any = str) -> Value:
        return decode_shared(msgspec.msgpack.encode(value), value_type)  # type: ignore[no-any-return]

    def share_loop(loop: Loop) -> Loop:
        return replace(
            loop,
            id=share(loop.id),
            resources=tuple(map(share, loop.resources)),
            channels=tuple([share(channel, Channel) for channel in loop.channels]),
            parameters=share(loop.parameters, dict[str, Parameter]),
            kind=share(loop.kind),
            owner=share(loop.owner),
            labels=share(loop.labels, dict[str, str]),
        )

    loops = tuple(map(share_loop, fleet.loops))
    decode_shared.cache_clear()
    return replace(fleet, loops=loops)
