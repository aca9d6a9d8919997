"""The live nodes, which the leader derives from the heartbeats."""

import asyncio
import logging
from contextlib import suppress

from vantra.coordinator.membership.election import Election, Leadership
from vantra.coordinator.replication.peers import Peers
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.codec import Codec
from vantra.store.interface import Compare, Put, Store, StoreError
from vantra.store.mirror import Mirror

logger = logging.getLogger(__name__)

MEMBERS_KEY = "cluster/members"

_NAMES_CODEC = Codec(list[str])


class Members:
    def __init__(self, store: Store, election: Election, peers: Peers, timing: CoordinatorTiming) -> None:
        self._store = store
        self._election = election
        self._peers = peers
        self._timing = timing
        self._names = Mirror(store, MEMBERS_KEY, _NAMES_CODEC.decode, self._apply_names)

    async def run(self) -> None:
        await self._names.run()

    async def wait_until_loaded(self) -> None:
        await self._names.wait_until_loaded()

    async def publish_members(self, leadership: Leadership) -> None:
        while True:
            with suppress(StoreError):
                await self._publish_changes(leadership.fence)
            await asyncio.sleep(self._timing.heartbeat_seconds)

    async def _publish_changes(self, fence: Compare) -> None:
        heartbeats = self._election.heartbeats.values()
        names = sorted({x.node_name for x in heartbeats if x.is_server})
        if names != self._names.values.get(""):
            await self._store.commit([fence], [Put(MEMBERS_KEY, _NAMES_CODEC.encode(names))])

    def _apply_names(self, _: str, _old_names: list[str] | None, names: list[str] | None) -> None:
        self._peers.set_live_names(self._peers.node_names if names is None else names)
