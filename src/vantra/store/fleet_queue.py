"""Changes of the fleet that are saved, and not yet in force.

fleet/queue/counter            the last version number that was assigned
fleet/queue/pending            the parts of examined requests that must wait
fleet/queue/request/<version>  a request, which any node appends, until the leader has examined it
fleet/status                   why the pending parts wait

The newest fleet is the one in force, with `pending` and then the requests applied. Patches are idempotent,
so that stays true between the leader's activation of a request and its deletion.
"""

from collections.abc import Sequence

import msgspec

from vantra.fleet.patch import FleetPatch, merge_patches
from vantra.protocol.fleets import PendingChanges
from vantra.store.chunks import list_chunked_deletes, resolve_chunked, save_chunked
from vantra.store.codec import Codec
from vantra.store.fleets import FLEET_HEAD_KEY, FleetHead, decode_fleet_head
from vantra.store.interface import Compare, Delete, Entry, Put, Store
from vantra.store.mirror import decode_optional

QUEUE_COUNTER_KEY = "fleet/queue/counter"
QUEUE_STATUS_KEY = "fleet/status"

_QUEUE_PREFIX = "fleet/queue/"
_PENDING_KEY = "fleet/queue/pending"
_REQUEST_PREFIX = "fleet/queue/request/"


class QueueCounter(msgspec.Struct, frozen=True):
    version: int
    # Of the last request. The leader assigns the later numbers, to parts of requests that had to wait.
    requested_version: int


class QueueStatus(msgspec.Struct, frozen=True):
    examined_version: int = 0  # Of the last request that the leader has examined.
    changes: PendingChanges = PendingChanges()


class FleetQueue(msgspec.Struct, frozen=True):
    """The head and the queue at one revision."""

    head: FleetHead
    head_guard: Compare
    counter: QueueCounter
    counter_guard: Compare
    status: QueueStatus
    pending: FleetPatch
    requests: dict[int, FleetPatch]  # By version, in order.

    def merge_patches(self) -> FleetPatch:
        return merge_patches([self.pending, *self.requests.values()])


_COUNTER_CODEC = Codec(QueueCounter)
_PATCH_CODEC = Codec(FleetPatch)
_STATUS_CODEC = Codec(QueueStatus)


def build_counter_put(counter: QueueCounter) -> Put:
    return Put(QUEUE_COUNTER_KEY, _COUNTER_CODEC.encode(counter))


def decode_status(entry: Entry | None) -> QueueStatus:
    """The leader's next examination replaces a corrupt status."""
    return decode_optional(entry, _STATUS_CODEC.decode) or QueueStatus()


class QueueRepository:
    """Each write returns its revision, or None if a compare is false."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_queue(self, max_request_count: int = 0) -> FleetQueue:
        """Read all requests, or with `max_request_count` about that many of the oldest."""
        page = await self._store.get_range(_QUEUE_PREFIX, limit=max_request_count)
        head_entry, status_entry = await self._store.get_many(
            [FLEET_HEAD_KEY, QUEUE_STATUS_KEY], revision=page.revision
        )
        head, head_guard = decode_fleet_head(head_entry)
        counter, counter_guard = QueueCounter(head.version, head.version), Compare(QUEUE_COUNTER_KEY, 0)
        patches = {}
        for entry in page.entries:
            if entry.key == QUEUE_COUNTER_KEY:
                counter, counter_guard = (
                    _COUNTER_CODEC.decode(entry.value),
                    Compare(entry.key, entry.revision),
                )
            else:
                data = await resolve_chunked(self._store, entry.key, entry.value, page.revision)
                patches[entry.key] = _PATCH_CODEC.decode(data)
        pending = patches.pop(_PENDING_KEY, FleetPatch())
        requests = {int(key.removeprefix(_REQUEST_PREFIX)): patch for key, patch in patches.items()}
        return FleetQueue(
            head, head_guard, counter, counter_guard, decode_status(status_entry), pending, requests
        )

    async def load_status(self) -> tuple[QueueStatus, QueueCounter | None]:
        status, counter = await self._store.get_many([QUEUE_STATUS_KEY, QUEUE_COUNTER_KEY])
        return decode_status(status), _COUNTER_CODEC.decode(counter.value) if counter else None

    async def save_request(
        self,
        version: int,
        patch: FleetPatch,
        compares: Sequence[Compare],
        operations: Sequence[Put | Delete] = (),
    ) -> int | None:
        put = build_counter_put(QueueCounter(version, version))
        key, value = _get_request_key(version), _PATCH_CODEC.encode(patch)
        return await save_chunked(self._store, key, value, compares, [put, *operations])

    async def replace_requests(
        self, queue: FleetQueue, pending: FleetPatch, status: QueueStatus, compares: Sequence[Compare]
    ) -> int | None:
        """Replace the requests of `queue` with `pending`, which has all of their parts that must wait."""
        operations: list[Put | Delete] = [Put(QUEUE_STATUS_KEY, _STATUS_CODEC.encode(status))]
        operations += (
            x for version in queue.requests for x in list_chunked_deletes(_get_request_key(version))
        )
        if pending == queue.pending:
            return await self._store.commit(compares, operations)
        return await save_chunked(
            self._store, _PENDING_KEY, _PATCH_CODEC.encode(pending), compares, operations
        )


def _get_request_key(version: int) -> str:
    return f"{_REQUEST_PREFIX}{version:010d}"
