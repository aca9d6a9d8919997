"""The stored form of a worker's sessions.

presence/<worker>/<index>                  a shard: the loops with that index, by hash
presence/<worker>/log/<generation>/<index>  changes, which override the shards and the earlier changes

Every worker watches these keys. A worker with many sessions therefore logs its changes, and rewrites its
shards only to end a generation of the log.
"""

import math
import zlib

import msgspec

from vantra.protocol.records import VoidReason
from vantra.store.codec import Codec

SHARD_COUNT = 32
LOG_PREFIX = "log/"


class GuardrailAlarm(msgspec.Struct, frozen=True, array_like=True):
    channel_index: int | None  # In `Loop.channels`; None for all channels with a guardrail.
    reason: VoidReason
    start: float
    end: float  # Infinite while the loop is silent.

    @property
    def is_silence(self) -> bool:
        return self.end == math.inf


class LoopPresence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    available_at: float = 0.0  # Service time until which the agent refuses holds.
    alarms: tuple[GuardrailAlarm, ...] = ()
    reports_trials: bool = False
    process_ids: tuple[int, ...] = ()  # Of the connected agents, without watchdogs.
    supports_diagnosis: bool = False
    # Set from a connection during a round until the next guardrail report. A later session inherits it.
    unreported_since: float | None = None
    max_hold_seconds: float | None = None  # As in `Hello`.
    has_veto: bool | None = None  # As in `Availability`.
    unseen_span: tuple[float, float] | None = None  # A process ran trials then, before its first session.
    can_align: bool = False  # As in `Availability`.
    ignores_preemption: bool = False  # Its `Hello` lacks `accepts_preemption`.


Shard = dict[str, LoopPresence | None]  # In the log, None ends a session.
SHARD_CODEC = Codec(dict[str, LoopPresence])
LOG_CODEC = Codec(Shard)  # It also decodes a shard.


def find_shard_index(loop_id: str) -> int:
    return zlib.crc32(loop_id.encode()) % SHARD_COUNT


def format_generation_prefix(generation: int) -> str:
    return f"{LOG_PREFIX}{generation:08d}/"


def parse_generation(log_name: str) -> int:
    """`log_name` is the part of a key from `LOG_PREFIX` on. Such names sort in the order of their writes."""
    return int(log_name.split("/")[1])
