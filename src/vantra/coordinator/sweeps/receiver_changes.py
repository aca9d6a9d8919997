"""Adapts receivers' states to a new fleet version or to a cancellation, on all nodes at once.

A loop that joins or leaves changes about 60 receivers, and the leader alone updates about 100 a second.
"""

import asyncio
from functools import partial

import msgspec
from msgspec.structs import replace

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.sweeps.batch_sharing import is_worth_sharing, share_batches
from vantra.coordinator.sweeps.opening import ReceiverUpdater
from vantra.coordinator.sweeps.reconciled_updates import ReconciledUpdater
from vantra.coordinator.tasks import RunBlocking
from vantra.detection.receiver import abandon_pairs
from vantra.detection.reconfiguration import discard_channels, reindex_responses, restart_pairs
from vantra.fleet.difference import list_unchanged_channels
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.changed_pairs import ChangedPairs
from vantra.planning.sweeps.succession import inherit_couplings
from vantra.protocol.sweeps import Sweep
from vantra.protocol.verdicts import ReceiverState, UndecidedReason
from vantra.store.groups import revoke_stale_fences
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


def abandon_receiver(
    reason: UndecidedReason, topology: Topology, _: str, state: ReceiverState | None
) -> ReceiverState | None:
    return state and abandon_pairs(topology, state, dict.fromkeys(state.open_senders, reason))


class _AbandonmentRequest(msgspec.Struct, frozen=True, array_like=True):
    receiver_ids: list[str]
    reason: UndecidedReason
    compares: list[Compare]


class _ReconciliationRequest(msgspec.Struct, frozen=True, array_like=True):
    old_version: int
    new_version: int
    sweep: Sweep | None
    receiver_ids: list[str]
    guard: Compare  # Of `RECONCILIATION_KEY`.
    compares: list[Compare]


# The response says whether all were saved. A worker's first request may load two versions of the fleet.
_RECONCILE_RECEIVERS = PeerMethod("reconcile_receivers", _ReconciliationRequest, bool, timeout_factor=30)
# The response lists the receivers whose pairs are closed.
_ABANDON_PAIRS = PeerMethod("abandon_pairs", _AbandonmentRequest, list[str], timeout_factor=30)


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
        peers.register_handler(_ABANDON_PAIRS, self._handle_abandonment)

    async def load_pairs(self, old_version: int, new_version: int, sweep: Sweep | None) -> ChangedPairs:
        old, new = [await self._fleets.load_version(x) for x in (old_version, new_version)]
        return await self._run_blocking(
            ChangedPairs, old.version, old.topology, old.record, new.topology, new.record, sweep
        )

    async def share_receivers(
        self, pairs: ChangedPairs, new_version: int, receiver_ids: list[str], compares: list[Compare]
    ) -> list[str]:
        """Return the receivers that the caller still has to reconcile. No node saves one afterwards."""
        if not is_worth_sharing(len(receiver_ids)):
            return receiver_ids
        store = self._receivers.store
        revision = require_commit(await store.commit(compares, [Put(RECONCILIATION_KEY, b"")]))
        guard = Compare(RECONCILIATION_KEY, revision)

        async def send_batch(node_name: str, batch: list[str]) -> list[str] | None:
            request = _ReconciliationRequest(
                pairs.old_version, new_version, pairs.sweep, batch, guard, compares
            )
            return batch if await self._peers.call_method(node_name, _RECONCILE_RECEIVERS, request) else None

        remaining_ids = await share_batches(self._peers, receiver_ids, send_batch)
        require_commit(await store.commit(compares, [Delete(RECONCILIATION_KEY)]))
        await revoke_stale_fences(store)
        return remaining_ids

    async def share_abandonment(
        self, receiver_ids: list[str], reason: UndecidedReason, compares: list[Compare]
    ) -> list[str]:
        """Close all open pairs, and return the receivers whose pairs the caller still has to close.

        `compares` must fail once a pair can be opened again, because a request may be delayed.
        """

        async def send_batch(node_name: str, batch: list[str]) -> list[str] | None:
            request = _AbandonmentRequest(batch, reason, compares)
            return await self._peers.call_method(node_name, _ABANDON_PAIRS, request) or None

        return await share_batches(self._peers, receiver_ids, send_batch)

    async def _handle_abandonment(self, request: _AbandonmentRequest) -> list[str]:
        updater = ReceiverUpdater(self._receivers, request.compares, self._run_blocking)
        closed_ids = []
        try:
            async with self._lock:
                skipped_ids = await ReconciledUpdater(self._fleets, updater).update_idle_receivers(
                    request.receiver_ids, partial(abandon_receiver, request.reason)
                )
            closed_ids = [x for x in request.receiver_ids if x not in skipped_ids]
        except* StoreError:
            pass  # The leader closes the rest.
        return closed_ids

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
