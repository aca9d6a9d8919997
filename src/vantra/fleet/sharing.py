"""Reduces the memory of a large fleet, which every process of a node holds."""

import sys
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from vantra.fleet.model import Channel, Loop, Resource

Value = TypeVar("Value")


class ValueSharer:
    """Returns equal loops and resources in which equal texts, channels and parameters are one object.

    Use it on each batch while decoding. The allocator then reuses the memory of the duplicates, whereas the
    retained objects of a whole fleet would keep all of it in use.
    """

    def __init__(self) -> None:
        # By their encoding, which tells 0.0 from -0.0.
        self._channels: dict[bytes, Channel] = {}
        self._values: dict[bytes, Any] = {}
        self._encode = msgspec.msgpack.Encoder().encode

    def share_resource(self, resource: Resource) -> Resource:
        return Resource(sys.intern(resource.id), sys.intern(resource.kind))

    def share_loop(self, loop: Loop) -> Loop:
        return replace(
            loop,
            id=sys.intern(loop.id),
            resources=tuple(map(sys.intern, loop.resources)),
            channels=tuple(map(self._share_channel, loop.channels)),
            parameters=self._share_value(loop.parameters),
            probes=self._share_value(loop.probes),
            kind=sys.intern(loop.kind),
            owner=sys.intern(loop.owner),
            labels=self._share_value(loop.labels),
        )

    def _share_value(self, value: Value) -> Value:
        shared: Value = self._values.setdefault(self._encode(value), value)
        return shared

    def _share_channel(self, channel: Channel) -> Channel:
        if (shared := self._channels.get(data := self._encode(channel))) is None:
            shared = self._channels[data] = replace(
                channel,
                id=sys.intern(channel.id),
                resources=channel.resources and self._share_value(tuple(map(sys.intern, channel.resources))),
                unit=sys.intern(channel.unit),
            )
        return shared
