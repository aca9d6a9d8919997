"""Applies new lag policies on all nodes at once.

A receiver takes about 10 ms, so the leader alone would delay the next round of 40,000 loops by minutes.
"""

from collections.abc import Mapping

import msgspec

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.sweeps.batch_sharing import share_batches
from vantra.coordinator.tasks import RunBlocking
from vantra.detection.receiver import apply_lag_policies, summarize_demand
from vantra.experiment.demand import LagPolicy
from vantra.protocol.verdicts import ReceiverDemand, ReceiverState
from vantra.store.interface import Compare
from vantra.store.receiver_recovery import restart_recovered_pairs
from vantra.store.receivers import DEMAND_PREFIX, ReceiverRepository


class _PolicyRequest(msgspec.Struct, frozen=True, array_like=True):
    fleet_version: int
    # By receiver: the revision of the demand on which the leader decided, and the policies by resource kind.
    changes: dict[str, tuple[int, dict[str, LagPolicy]]]
    is_final: bool
    time: float
    fence: Compare


# The response lists the receivers that were saved.
_APPLY_POLICIES = PeerMethod("apply_lag_policies", _PolicyRequest, list[str], timeout_factor=10)


class PolicyUpdates:
    def __init__(
        self, peers: Peers, receivers: ReceiverRepository, fleets: FleetRegistry, run_blocking: RunBlocking
    ) -> None:
        self._peers = peers
        self._receivers = receivers
        self._fleets = fleets
        self._run_blocking = run_blocking
        peers.register_handler(_APPLY_POLICIES, self._handle_request)

    async def share_changes(
        self,
        fleet_version: int,
        changes: Mapping[str, dict[str, LagPolicy]],
        demand_revisions: Mapping[str, int],
        is_final: bool,
        time: float,
        fence: Compare,
    ) -> list[str]:
        """Return the receivers that the caller still has to change."""

        async def send_batch(node_name: str, receiver_ids: list[str]) -> list[str]:
            batch = {x: (demand_revisions.get(x, 0), changes[x]) for x in receiver_ids}
            request = _PolicyRequest(fleet_version, batch, is_final, time, fence)
            return await self._peers.call_method(node_name, _APPLY_POLICIES, request)

        return await share_batches(self._peers, list(changes), send_batch)

    async def _handle_request(self, request: _PolicyRequest) -> list[str]:
        """Each save compares its demand's revision, so a delayed request cannot replace a later policy."""
        topology = (await self._fleets.load_version(request.fleet_version)).topology

        def apply_policies(state: ReceiverState) -> tuple[ReceiverState, ReceiverDemand]:
            policies = request.changes[state.receiver][1]
            state = restart_recovered_pairs(topology, state)
            state = apply_lag_policies(topology, state, policies, request.is_final, request.time)
            return state, summarize_demand(topology, state)

        saved_ids = []
        for receiver, (revision, _) in request.changes.items():
            stored = await self._receivers.load_receiver(receiver)
            if stored.state:
                state, demand = await self._run_blocking(apply_policies, stored.state)
                compares = [request.fence, Compare(DEMAND_PREFIX + receiver, revision)]
                if await self._receivers.save_receiver(stored, state, demand, compares=compares):
                    saved_ids.append(receiver)
        return saved_ids
