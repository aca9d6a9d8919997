"""Adapts receivers' states to a new fleet version, on all nodes at once.

A loop that joins or leaves changes about 60 receivers, and the leader alone updates about 100 a second.
"""

import asyncio
from functools import partial

import msgspec
from msgspec.structs import replace

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.sweeps.opening import ReceiverUpdater
from vantra.coordinator.sweeps.policy_updates import MIN_SHARED_COUNT, REQUESTS_PER_NODE
from vantra.coordinator.tasks import RunBlocking
from vantra.detection.receiver import abandon_pairs
from vantra.detection.reconfiguration import discard_channels, reindex_responses, restart_pairs
from vantra.fleet.difference import list_unchanged_channels
from vantra.planning.sweeps.changed_pairs import ChangedPairs
from vantra.planning.sweeps.succession import inherit_couplings
from vantra.protocol.sweeps import Sweep
from vantra.protocol.verdicts import ReceiverState, UndecidedReason
from vantra.store.batching import BATCH_SIZE
from vantra.store.interface import Compare, Delete, Put, StoreError
from vantra.store.receivers import ReceiverRepository
from vantra.store.sweeps import require_commit

# It exists while the nodes may save. A delayed request would otherwise undo later analyses and changes.
RECONCILIATION_KEY = "reconciliation"


def reconcile_receiver(
    pairs: ChangedPairs, receiver: str, state: ReceiverState | None
) -> ReceiverState | None:
    """Remove the pairs that the new fleet lacks, and restart its changed ones."""
    old, new, sweep = pairs.old, pairs.new, pairs.sweep
    if state is None:
        return None
    if receiver not in new.loops:
        # This tombstone keeps versions increasing if the loop joins again.
        return ReceiverState(receiver, 0, state.version + 1, state.last_round_id, (), (), {}, b"")
    restarted = pairs.list_restarted_senders(receiver)
    if receiver in pairs.changed_receivers:
        state = discard_channels(state, list_unchanged_channels(old, new, receiver))
    if state.evidence and not pairs.changed_senders.isdisjoint(restarted):
        state = reindex_responses(old, new, state, pairs.changed_senders & restarted)
    is_active = sweep and state.sweep_id == sweep.id
    opened = pairs.select_opened_senders(state, restarted) if is_active else set()
    state = inherit_couplings(new, state, state.verdicts, pairs.successors, pairs.join_times)
    started_at = sweep.started_at if sweep and is_active else 0.0
    state = restart_pairs(new, receiver, state, state.sweep_id, restarted, opened, started_at)
    if is_active and (senders := pairs.select_exhausted_senders(receiver, state.open_senders)):
        return abandon_pairs(new, state, dict.fromkeys(senders, UndecidedReason.FLEET_CHANGED))
    return state


class _ReconciliationRequest(msgspec.Struct, frozen=True, array_like=True):
    old_version: int
    new_version: int
    sweep: Sweep | None
    receiver_ids: list[str]
    guard: Compare  # Of `RECONCILIATION_KEY`.
    compares: list[Compare]


# The response says whether all were saved. A worker's first request may load two versions of the fleet.
_RECONCILE_RECEIVERS = PeerMethod("reconcile_receivers", _ReconciliationRequest, bool, timeout_factor=30)


class ReceiverChanges:
    def __init__(
        self, peers: Peers, receivers: ReceiverRepository, fleets: FleetRegistry, run_blocking: RunBlocking
    ) -> None:
        self._peers = peers
        self._receivers = receivers
        self._fleets = fleets
        self._run_blocking = run_blocking
        self._lock = asyncio.Lock()
        self._last_pairs: tuple[_ReconciliationRequest, ChangedPairs] | None = None
        peers.register_handler(_RECONCILE_RECEIVERS, self._handle_request)

    async def load_pairs(self, old_version: int, new_version: int, sweep: Sweep | None) -> ChangedPairs:
        old, new = [await self._fleets.load_version(x) for x in (old_version, new_version)]
        return await self._run_blocking(
            ChangedPairs, old.version, old.topology, old.record, new.topology, new.record, sweep
        )

    async def share_receivers(
        self, pairs: ChangedPairs, new_version: int, receiver_ids: list[str], compares: list[Compare]
    ) -> list[str]:
        """Return the receivers that the caller still has to reconcile. No node saves one afterwards."""
        if len(receiver_ids) < MIN_SHARED_COUNT:
            return receiver_ids
        store = self._receivers.store
        revision = require_commit(await store.commit(compares, [Put(RECONCILIATION_KEY, b"")]))
        guard = Compare(RECONCILIATION_KEY, revision)
        starts, saved_ids = iter(range(0, len(receiver_ids), BATCH_SIZE)), set[str]()

        async def send_batches(node_name: str) -> None:
            for start in starts:
                batch = receiver_ids[start : start + BATCH_SIZE]
                request = _ReconciliationRequest(
                    pairs.old_version, new_version, pairs.sweep, batch, guard, compares
                )
                try:
                    if not await self._peers.call_method(node_name, _RECONCILE_RECEIVERS, request):
                        return
                except StoreError:
                    return
                saved_ids.update(batch)

        async with asyncio.TaskGroup() as group:
            for node_name in [*filter(self._peers.is_available, self._peers.node_names)] * REQUESTS_PER_NODE:
                group.create_task(send_batches(node_name))
        require_commit(await store.commit(compares, [Delete(RECONCILIATION_KEY)]))
        return [x for x in receiver_ids if x not in saved_ids]

    async def _handle_request(self, request: _ReconciliationRequest) -> bool:
        """A worker serves one request at a time, because more threads would starve its event loop."""
        updater = ReceiverUpdater(self._receivers, [request.guard, *request.compares], self._run_blocking)
        key, is_saved = replace(request, receiver_ids=[]), False
        try:
            async with self._lock:
                if not self._last_pairs or self._last_pairs[0] != key:
                    self._last_pairs = key, await self.load_pairs(key.old_version, key.new_version, key.sweep)
                pairs = self._last_pairs[1]
                transform = partial(reconcile_receiver, pairs)
                await updater.update_receivers(pairs.new, request.receiver_ids, transform)
            is_saved = True
        except* StoreError:
            pass  # The leader reconciles the rest.
        return is_saved
