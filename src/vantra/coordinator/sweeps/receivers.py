"""The leader's view of the receivers' demands, and its bulk changes to their states."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from vantra.coordinator.sweeps.context import ClusterState
from vantra.coordinator.sweeps.opening import ReceiverUpdater, Transform
from vantra.detection.receiver import abandon_pairs, apply_lag_policies, open_pairs, resume_pairs
from vantra.detection.reconfiguration import (
    apply_hold_cap,
    discard_channels,
    list_active_senders,
    reindex_responses,
    restart_pairs,
)
from vantra.fleet.difference import compute_difference, list_unchanged_channels
from vantra.fleet.topology import Topology
from vantra.planning.rounds.policies import LagTotals, update_policies
from vantra.planning.sweeps.returns import ReturnedLoops
from vantra.planning.sweeps.scope import expand_scope, list_changed_pairs
from vantra.protocol.sweeps import Sweep, SweepProgress
from vantra.protocol.verdicts import ReceiverDemand, ReceiverState, UndecidedReason
from vantra.store.batching import BATCH_SIZE
from vantra.store.interface import Compare
from vantra.store.mirror import Mirror
from vantra.store.pair_codes import decode_pair_code
from vantra.store.receivers import DEMAND_PREFIX, decode_demand
from vantra.store.sweeps import require_commit

RECEIVERS_PER_READ = 128


class SweepReceivers:
    def __init__(self, cluster: ClusterState, fence: Compare) -> None:
        self.has_progress = asyncio.Event()
        self._cluster = cluster
        self._fence = fence
        self._updater = ReceiverUpdater(cluster.receivers, [fence])
        self._mirror = Mirror(cluster.store, DEMAND_PREFIX, decode_demand, self._count_change)
        self.demands = self._mirror.values
        self._lag_totals: LagTotals = {}
        # By sweep id: the open, coupled, uncoupled and undecided pairs.
        self._pair_counts: dict[int, list[int]] = defaultdict(lambda: [0, 0, 0, 0])

    async def run(self) -> None:
        await self._mirror.run()

    async def synchronize_demands(self) -> None:
        """Wait until `demands` reflects every save that has committed."""
        await self._wait_for_barrier()
        if corrupt_ids := sorted(self._mirror.corrupt_names & self._cluster.fleets.topology.loops.keys()):
            await self.rebuild_demands(self._cluster.fleets.topology, corrupt_ids)

    async def _wait_for_barrier(self) -> None:
        revision = await self._cluster.receivers.write_demand_barrier(self._fence)
        await self._mirror.wait_for_revision(require_commit(revision))

    def select_open_demands(self, topology: Topology) -> dict[str, ReceiverDemand]:
        return {x: demand for x in topology.loops if (demand := self.demands.get(x)) and demand.open_count}

    def add_pair_counts(
        self, progress: SweepProgress, sweep_id: int, scope_size: int | None
    ) -> SweepProgress:
        """`scope_size` is a retest's pair count; its receivers also have undecided pairs of other sweeps."""
        open_count, coupled_count, uncoupled_count, undecided_count = self._pair_counts[sweep_id]
        if scope_size is not None:
            undecided_count = max(0, scope_size - open_count - coupled_count - uncoupled_count)
        return replace(
            progress,
            pair_count=open_count + coupled_count + uncoupled_count + undecided_count,
            open_count=open_count,
            coupled_count=coupled_count,
            uncoupled_count=uncoupled_count,
            undecided_count=undecided_count,
        )

    async def load_open_senders(self, receiver_ids: Sequence[str]) -> dict[str, list[str]]:
        senders = {}
        for start in range(0, len(receiver_ids), RECEIVERS_PER_READ):
            batch = receiver_ids[start : start + RECEIVERS_PER_READ]
            for receiver, codes in zip(
                batch, await self._cluster.receivers.load_pair_codes(batch), strict=True
            ):
                senders[receiver] = [sender for sender, code in codes.items() if decode_pair_code(code)[1]]
        return senders

    async def load_returned_pairs(
        self, topology: Topology, loop_ids: Collection[str], unseen_spans: Mapping[str, tuple[float, float]]
    ) -> dict[str, set[str]]:
        """Return the senders, by receiver, of the pairs that the return of `loop_ids` concerns."""
        returned = await self._cluster.run_blocking(ReturnedLoops, topology, loop_ids, unseen_spans)
        pairs = {}
        for start in range(0, len(returned.receiver_ids), BATCH_SIZE):
            batch = returned.receiver_ids[start : start + BATCH_SIZE]
            for state in await self._cluster.receivers.load_map_states(batch):
                if senders := returned.select_senders(state):
                    pairs[state.receiver] = senders
        return pairs

    async def rebuild_demands(self, topology: Topology, receiver_ids: Sequence[str]) -> None:
        """Derive the demands from the states again, in the layout of this release and of `topology`."""
        await self.update_receivers(
            topology,
            receiver_ids,
            lambda x, state: state and open_pairs(topology, x, state, state.sweep_id, ()),
        )

    async def update_hold_caps(self, topology: Topology) -> None:
        """Give each open receiver the cap of its agent."""
        presence, caps = self._cluster.presence, {}
        for loop_id, demand in self.select_open_demands(topology).items():
            seconds = presence.get_max_hold_seconds(loop_id)
            cap = (
                seconds if seconds < topology.loops[loop_id].get_max_hold_seconds(topology.settings) else None
            )
            if cap != demand.max_hold_seconds and presence.is_online(loop_id):
                caps[loop_id] = cap
        if caps:
            await self.update_receivers(
                topology, list(caps), lambda x, state: state and apply_hold_cap(topology, state, caps[x])
            )

    async def update_lag_policies(self, topology: Topology, is_final: bool) -> bool:
        """Apply what the couplings show of each kind of resource. Return whether anything changed."""
        demands = [demand for x in topology.loops if (demand := self.demands.get(x))]
        try:
            changes = await self._cluster.run_blocking(update_policies, demands, is_final, self._lag_totals)
        except msgspec.DecodeError:
            await self.rebuild_demands(topology, [demand.receiver for demand in demands])
            return True
        if changes:
            now = self._cluster.service_clock.get_time()
            remaining_ids = await self._cluster.policy_updates.share_changes(
                changes, self._mirror.revisions, is_final, now, self._fence
            )
            await self.update_receivers(
                topology,
                remaining_ids,
                lambda x, state: state and apply_lag_policies(topology, state, changes[x], is_final, now),
            )
        return bool(changes)

    async def open_all_pairs(self, topology: Topology, sweep: Sweep) -> None:
        await self._updater.open_unclaimed_shards(topology, sweep)
        await self.synchronize_demands()
        remaining = [
            x for x in topology.loops if x not in self.demands or self.demands[x].sweep_id != sweep.id
        ]
        await self._updater.open_receivers(topology, remaining, sweep)

    async def reopen_pairs(
        self, topology: Topology, sweep: Sweep, senders: Mapping[str, Collection[str]]
    ) -> None:
        await self.update_receivers(
            topology,
            sorted(senders),
            lambda x, state: open_pairs(topology, x, state, sweep.id, senders[x], sweep.started_at),
        )

    async def resume_pairs(
        self, topology: Topology, sweep: Sweep, senders: Mapping[str, Collection[str]]
    ) -> None:
        await self.update_receivers(
            topology,
            sorted(senders),
            lambda x, state: resume_pairs(topology, x, state, sweep.id, senders[x], sweep.started_at),
        )

    async def abandon_pairs(
        self, topology: Topology, reasons: Mapping[str, Mapping[str, UndecidedReason]]
    ) -> None:
        await self.update_receivers(
            topology, list(reasons), lambda x, state: state and abandon_pairs(topology, state, reasons[x])
        )

    async def abandon_all_pairs(self, topology: Topology, reason: UndecidedReason) -> None:
        await self.synchronize_demands()
        await self.update_receivers(
            topology,
            # A full store loses its open demands; see `full_store`.
            [x for x in topology.loops if x not in self.demands or self.demands[x].open_count],
            lambda _, state: (
                state and abandon_pairs(topology, state, dict.fromkeys(state.open_senders, reason))
            ),
        )

    async def reconcile_fleet(self, old: Topology, new: Topology, sweep: Sweep | None) -> None:
        """Remove the pairs that `new` lacks, restart its changed ones, and open those that `sweep` covers."""
        run_blocking = self._cluster.run_blocking
        difference = await run_blocking(compute_difference, old.fleet, new.fleet)
        changed_pairs = await run_blocking(list_changed_pairs, old, new, difference)
        scope = await run_blocking(expand_scope, new, sweep.scope) if sweep and sweep.scope else None

        changed_senders = set(difference.invalidated_senders)
        changed_receivers = set(difference.invalidated_receivers)

        def reconcile_receiver(receiver: str, state: ReceiverState | None) -> ReceiverState | None:
            if receiver not in new.loops:
                # This tombstone keeps versions increasing if the loop joins again.
                return state and ReceiverState(
                    receiver, 0, state.version + 1, state.last_round_id, (), (), {}, b""
                )
            changed = changed_pairs[receiver]
            if state and receiver in changed_receivers:
                state = discard_channels(state, list_unchanged_channels(old, new, receiver))
            if state and state.evidence and not changed_senders.isdisjoint(changed):
                state = reindex_responses(old, new, state, changed_senders)
            is_active = sweep and state and state.sweep_id == sweep.id
            if sweep and (scope is None or receiver in scope or is_active):
                opened = changed if scope is None else changed.intersection(scope.get(receiver, ()))
                if state and is_active:  # The return of a loop opens pairs outside the scope.
                    opened |= changed & list_active_senders(state)
                return restart_pairs(new, receiver, state, sweep.id, changed, opened, sweep.started_at)
            return state and restart_pairs(new, receiver, state, state.sweep_id, changed, set(), 0.0)

        await self.update_receivers(new, [*changed_pairs, *difference.removed_loops], reconcile_receiver)

    async def update_receivers(
        self, topology: Topology, receiver_ids: Sequence[str], transform: Transform
    ) -> None:
        await self._updater.update_receivers(topology, receiver_ids, transform)
        await self._wait_for_barrier()

    def _count_change(self, _: str, old: ReceiverDemand | None, new: ReceiverDemand | None) -> None:
        for demand, sign in ((old, -1), (new, 1)):
            if demand:
                counts = self._pair_counts[demand.sweep_id]
                counts[0] += sign * demand.open_count
                counts[1] += sign * demand.coupled_count
                counts[2] += sign * demand.uncoupled_count
                counts[3] += sign * demand.undecided_count
        self.has_progress.set()
