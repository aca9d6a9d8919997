"""The form in which an observation waits for its analysis.

All loops of a round report within seconds, and most then wait. Decoded, their readings take four times the
memory, which the interpreter does not return afterwards (journal/node-memory.md).
"""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from vantra.protocol.records import Observation

_decode_observation = msgspec.msgpack.Decoder(Observation).decode


class PackedObservation(NamedTuple):
    header: Observation  # Without readings. `times` keeps its first element, to tell whether there are any.
    data: bytes

    def unpack(self) -> Observation:
        return _decode_observation(self.data)


def pack_observation(observation: Observation) -> PackedObservation:
    header = replace(observation, times=observation.times[:1], time_errors=[], readings={})
    return PackedObservation(header, msgspec.msgpack.encode(observation))
