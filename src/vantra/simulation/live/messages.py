"""Requests to a plant process, and its replies. Times are on the plant timeline unless named `local_`."""

import msgspec

from vantra.simulation.run_record import Mode, WaitRow
from vantra.simulation.scenario import Unavailability

Address = tuple[str, int]
Values = dict[str, float]
Reading = dict[str, float | None]


class _Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class AgentWrite(msgspec.Struct, frozen=True, array_like=True):
    """An `Actuation`. The plant runs on the agent's machine and rejects it after `local_deadline`."""

    loop: str
    values: Values
    token: int | None
    deadline_seconds: float | None
    revoked_token: int | None
    local_deadline: float


class ReadChannels(_Message, frozen=True):
    loops: list[str]


class ReadParameters(_Message, frozen=True):
    loops: list[str]


class WriteTrials(_Message, frozen=True):
    writes: list[tuple[str, Values]]


class WriteActuations(_Message, frozen=True):
    """Answered once every shard with a coupled channel has recorded the writes."""

    writes: list[AgentWrite]


class RecordWaits(_Message, frozen=True):
    waits: list[tuple[str, float]]  # The loop id and the `Trial.alignment_seconds` of trials that start now.


class ForwardChanges(_Message, frozen=True):
    changes: list[tuple[str, Values, float]]  # Loop id, values and time.


class HostReport(_Message, frozen=True):
    name: str
    process_id: int
    connected_count: int
    lag_seconds: float  # The event loop's longest recent delay, in real seconds.


class StartTuner(_Message, frozen=True):
    """Adds the loop to the plant. A shard that does not own it ignores this and `EndTuner`."""

    loop: str


class EndTuner(_Message, frozen=True):
    """Answered once the tuner's host has sent `RemoveLoop`."""

    loop: str


class RemoveLoop(_Message, frozen=True):
    loop: str


TunerEvent = StartTuner | EndTuner | RemoveLoop


class ReadTunerEvents(_Message, frozen=True):
    """Answered once the shard has `min_count` events from the index `offset` on."""

    offset: int
    min_count: int


class GetTime(_Message, frozen=True):
    pass


class GetStatus(_Message, frozen=True):
    pass


class ListLoops(_Message, frozen=True):
    mode: Mode


class ReadActuationLog(_Message, frozen=True):
    offset: int


class ReadWaits(_Message, frozen=True):
    offset: int


class Waits(_Message, frozen=True):
    rows: list[WaitRow]


class Results(_Message, frozen=True):
    """One per item of the request: a reading, the reason for a rejected write, or None for a write."""

    items: list[Reading | str | None]


class Time(_Message, frozen=True):
    time: float


class PlantStatus(_Message, frozen=True):
    addresses: list[Address]  # Of all shards.
    speed: float
    loop_count: int
    held_count: int
    lag_seconds: float
    hosts: list[HostReport]
    unavailable_loops: dict[str, Unavailability] = msgspec.field(default_factory=dict)
    has_changes: bool = False


class LoopIds(_Message, frozen=True):
    loops: list[str]


class TunerEvents(_Message, frozen=True):
    events: list[TunerEvent]


class LogChunk(_Message, frozen=True):
    data: bytes  # Empty at the end of the log.


Request = (
    ReadChannels
    | ReadParameters
    | WriteTrials
    | WriteActuations
    | RecordWaits
    | ForwardChanges
    | HostReport
    | TunerEvent
    | ReadTunerEvents
    | GetTime
    | GetStatus
    | ListLoops
    | ReadActuationLog
    | ReadWaits
)
Reply = Results | Time | PlantStatus | LoopIds | TunerEvents | LogChunk | Waits
