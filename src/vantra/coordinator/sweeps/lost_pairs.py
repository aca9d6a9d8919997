"""Opens the pairs again that corrupt records have dropped from the running sweep.

A recovered state lacks the sweep's id if its demand was corrupt too, the open pairs if its pair codes were,
and the verdicts of a corrupt part. See `store.receiver_recovery`.
"""

import logging
from collections.abc import Mapping
from functools import partial

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.sweeps.context import ClusterState
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.detection.receiver import open_pairs
from vantra.detection.reconfiguration import list_active_senders
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import ReceiverDemand, ReceiverState

logger = logging.getLogger(__name__)


class LostPairs:
    def __init__(self, cluster: ClusterState, receivers: SweepReceivers) -> None:
        self._cluster = cluster
        self._receivers = receivers
        self._completed: set[tuple[int, str]] = set()  # Sweep id and receiver. It bounds the repetitions.

    async def reopen_detached_receivers(self, fleet: FleetVersion, sweep: Sweep) -> None:
        """Add the open receivers without a sweep id to `sweep`, because no round would count for them."""
        demands = self._receivers.select_open_demands(fleet.topology)
        await self._reopen_pairs(fleet, sweep, [x for x in demands if not demands[x].sweep_id])

    async def reopen_missing_pairs(self, fleet: FleetVersion, sweep: Sweep) -> bool:
        """Call it when no pair is open. Return whether a full sweep lacks a result for some pair."""
        if sweep.kind != "full":
            return False
        demands = dict(self._receivers.demands)
        incomplete = await self._cluster.run_blocking(_list_incomplete_receivers, fleet, demands, sweep)
        receiver_ids = [x for x in incomplete if (sweep.id, x) not in self._completed]
        is_reopened = await self._reopen_pairs(fleet, sweep, receiver_ids)
        self._completed.update((sweep.id, x) for x in receiver_ids if is_reopened)
        return is_reopened

    async def _reopen_pairs(self, fleet: FleetVersion, sweep: Sweep, receiver_ids: list[str]) -> bool:
        if not receiver_ids or sweep.diagnosis or sweep.state is not SweepState.RUNNING:
            return False
        logger.warning("Reopening the lost pairs of %d receivers in sweep %d", len(receiver_ids), sweep.id)
        await self._receivers.update_receivers(receiver_ids, partial(_open_lost_pairs, fleet, sweep))
        return True


def _list_covered_senders(fleet: FleetVersion, sweep: Sweep, receiver: str) -> set[str]:
    """The sweep may leave out the pairs of a loop that has joined or changed since its start."""
    senders = fleet.topology.list_senders(receiver)
    return {x for x in senders if fleet.record.get_change_time(x, receiver) <= sweep.started_at}


def _list_incomplete_receivers(
    fleet: FleetVersion, demands: Mapping[str, ReceiverDemand], sweep: Sweep
) -> list[str]:
    pair_counts = {
        name: x.open_count + x.coupled_count + x.uncoupled_count + x.undecided_count
        for name, x in demands.items()
        if x.sweep_id == sweep.id
    }
    return [
        x for x in fleet.topology.loops if pair_counts.get(x, 0) < len(_list_covered_senders(fleet, sweep, x))
    ]


def _open_lost_pairs(
    fleet: FleetVersion, sweep: Sweep, topology: Topology, receiver: str, state: ReceiverState | None
) -> ReceiverState:
    senders = None
    if state and state.sweep_id == sweep.id:
        senders = _list_covered_senders(fleet, sweep, receiver) - list_active_senders(state)
        senders -= state.undecided.keys()
    elif state and sweep.kind != "full":
        senders = set(state.open_senders)
    return open_pairs(topology, receiver, state, sweep.id, senders, sweep.started_at)
