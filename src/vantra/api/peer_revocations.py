"""The revocations that a worker without a quorum learns from the other nodes, for emergency stops.

A revocation is never withdrawn, so a peer with an outdated list refuses no credential that was never revoked.
"""

import asyncio
from collections.abc import Callable

from vantra.api.access import AccessControl, Revocation, compute_file_name, reject_if_revoked
from vantra.api.credentials import Principal
from vantra.coordinator.replication.peers import PeerMethod, Peers

QUERY_INTERVAL_SECONDS = 1.0

_LIST_REVOCATIONS = PeerMethod("list_revocations", bool, dict[str, Revocation], timeout_factor=0.4)


class PeerRevocations:
    def __init__(self, access: AccessControl, peers: Peers, has_quorum: Callable[[], bool]) -> None:
        self.is_loaded = asyncio.Event()  # The first query has ended, with or without answers.
        self._peers = peers
        self._has_quorum = has_quorum
        self._revocations: dict[str, set[Revocation]] = {}  # By `compute_file_name`.
        peers.register_handler(_LIST_REVOCATIONS, lambda _: access.read_known_revocations())

    async def run(self) -> None:
        while True:
            if self._has_quorum():
                self._revocations.clear()  # A restore may have removed some.
            else:
                for answer in await self._peers.query_peers(_LIST_REVOCATIONS, True):
                    for name, revocation in answer.items():
                        self._revocations.setdefault(name, set()).add(revocation)
            self.is_loaded.set()
            await asyncio.sleep(QUERY_INTERVAL_SECONDS)

    def check_revocation(self, principal: Principal) -> None:
        for revocation in self._revocations.get(compute_file_name(principal), ()):
            reject_if_revoked(principal, revocation)
