"""The live nodes and the stored format, which the leader derives from the heartbeats."""

import asyncio
import logging
import math
from collections.abc import Collection
from contextlib import suppress

from vantra.coordinator.membership.election import CoordinatorRole, Election, Leadership
from vantra.coordinator.replication.peers import Peers
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.codec import Codec
from vantra.store.format import (
    EXTENDED_FORMAT_KEY,
    FIRST_FORMAT_VALUE,
    FORMAT_KEY,
    FORMAT_VALUE,
    FORMAT_VERSION,
    UPGRADE_RENEWAL_SECONDS,
    UPGRADED_NODE_PREFIX,
)
from vantra.store.interface import Compare, Delete, Put, Store, StoreError
from vantra.store.mirror import Mirror

logger = logging.getLogger(__name__)

MEMBERS_KEY = "cluster/members"
MARKER_WINDOW_FACTOR = 3  # So that a window contains a renewal and a later read.

_NAMES_CODEC = Codec(list[str])


class Members:
    def __init__(self, store: Store, election: Election, peers: Peers, timing: CoordinatorTiming) -> None:
        self._store = store
        self._election = election
        self._peers = peers
        self._timing = timing
        self._names = Mirror(store, MEMBERS_KEY, _NAMES_CODEC.decode, self._apply_names)
        self._format = Mirror(store, FORMAT_KEY, bytes)
        self._marker_revisions: dict[str, int] = {}
        self._marker_deadline = -math.inf

    @property
    def format_revision(self) -> int | None:
        """The revision from which the store has the current format; None while old nodes may run."""
        return self._format.revisions[""] if self._format.values.get("") == FORMAT_VALUE else None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._names.run())
            group.create_task(self._format.run())

    async def wait_until_loaded(self) -> None:
        await self._names.wait_until_loaded()
        await self._format.wait_until_loaded()

    async def publish_members(self, leadership: Leadership) -> None:
        while True:
            with suppress(StoreError):
                await self._publish_changes(leadership.fence)
            await asyncio.sleep(self._timing.heartbeat_seconds)

    async def _publish_changes(self, fence: Compare) -> None:
        heartbeats = self._election.heartbeats.values()
        current = [x for x in heartbeats if x.format_version >= FORMAT_VERSION]
        names = sorted({x.node_name for x in current if x.role is not CoordinatorRole.PLANNER})
        if names != self._names.values.get(""):
            await self._store.commit([fence], [Put(MEMBERS_KEY, _NAMES_CODEC.encode(names))])
        if len(current) == len(heartbeats) and self._format.values.get("") in (None, FIRST_FORMAT_VALUE):
            await self._switch_format(fence, names)
        elif writes := await self._list_extension_writes():
            await self._store.commit([fence], writes)

    async def _list_extension_writes(self) -> list[Put | Delete]:
        """Record that every configured node has the extended format, or that one has been rolled back."""
        heartbeats = self._election.heartbeats.values()
        is_recorded = EXTENDED_FORMAT_KEY.removeprefix(FORMAT_KEY) in self._format.values
        if not all(heartbeat.has_extended_format for heartbeat in heartbeats):
            return [Delete(EXTENDED_FORMAT_KEY)] if is_recorded else []
        if is_recorded or not await self._are_others_upgraded({x.node_name for x in heartbeats}):
            return []
        return [Put(EXTENDED_FORMAT_KEY, b"")]

    async def _switch_format(self, fence: Compare, live_names: list[str]) -> None:
        """A configured node that is not known to be upgraded may return with its old release."""
        guard = Compare(FORMAT_KEY, self._format.revisions.get("", 0))
        if not await self._are_others_upgraded(live_names):
            return
        writes: list[Put | Delete] = [
            Put(FORMAT_KEY, FORMAT_VALUE),
            Delete(UPGRADED_NODE_PREFIX, is_prefix=True),
            *await self._list_extension_writes(),
        ]
        if await self._store.commit([fence, guard], writes):
            logger.info("Every node is upgraded, so the store now has format %d", FORMAT_VERSION)

    async def _are_others_upgraded(self, live_names: Collection[str]) -> bool:
        """Return whether each other node's marker has changed within the last few renewal intervals."""
        if not (keys := [UPGRADED_NODE_PREFIX + x for x in self._peers.node_names if x not in live_names]):
            return True
        now = asyncio.get_running_loop().time()
        revisions = {entry.key: entry.revision for entry in await self._store.get_many(keys) if entry}
        if now > self._marker_deadline:
            self._marker_revisions = revisions
            self._marker_deadline = now + MARKER_WINDOW_FACTOR * max(
                UPGRADE_RENEWAL_SECONDS, self._timing.heartbeat_seconds
            )
        return all(revisions.get(key, 0) > self._marker_revisions.get(key, 0) for key in keys)

    def _apply_names(self, _: str, _old_names: list[str] | None, names: list[str] | None) -> None:
        self._peers.set_live_names(self._peers.node_names if names is None else names)
