"""A planning process's view of the receivers' demands, and its bulk changes to their states."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from vantra.coordinator.sweeps.batch_sharing import is_worth_sharing
from vantra.coordinator.sweeps.context import ClusterState
from vantra.coordinator.sweeps.opening import ReceiverUpdater
from vantra.coordinator.sweeps.receiver_changes import abandon_receiver, reconcile_receiver
from vantra.coordinator.sweeps.reconciled_updates import LayoutTransform, ReconciledUpdater
from vantra.coordinator.tasks import Observable
from vantra.detection.receiver import abandon_pairs, apply_lag_policies, open_pairs, resume_pairs
from vantra.detection.reconfiguration import (
    apply_hold_cap,
)
from vantra.fleet.topology import Topology
from vantra.planning.rounds.policies import LagTotals, update_policies
from vantra.planning.sweeps.changed_pairs import ChangedPairs
from vantra.planning.sweeps.false_alarm_pool import FalseAlarmPool
from vantra.planning.sweeps.returns import ReturnedLoops
from vantra.planning.sweeps.succession import inherit_couplings
from vantra.protocol.sweeps import Sweep, SweepProgress
from vantra.protocol.verdicts import ReceiverDemand, ReceiverState, UndecidedReason, Verdict
from vantra.store.batching import BATCH_SIZE
from vantra.store.grouped_mirror import GroupedMirror
from vantra.store.groups import revoke_stale_fences
from vantra.store.interface import Compare
from vantra.store.mirror import SlicedMirror
from vantra.store.pair_codes import decode_pair_code
from vantra.store.receivers import DEMAND_PREFIX, decode_demand
from vantra.store.selected_mirror import SelectedMirror
from vantra.store.sweeps import require_commit

RECEIVERS_PER_READ = 128
# Owners plan such a fleet by default, and the payloads are two thirds of a demand's memory.
MIN_SUMMARIZED_LOOP_COUNT = 20_000


class SweepReceivers(Observable[[str]]):
    """Listeners get each receiver whose count of open pairs has grown."""

    def __init__(
        self,
        cluster: ClusterState,
        fence: Compare,
        false_alarms: FalseAlarmPool,
        lag_totals: LagTotals,
        loads_all: bool = True,
        may_omit_payloads: bool = False,
    ) -> None:
        """Without `loads_all`, `demands` has only the receivers that `select_receivers` has added.

        With `may_omit_payloads`, a large fleet's demands are unfit for planning, and set `lacks_payloads`.
        """
        super().__init__()
        self.may_omit_payloads = may_omit_payloads
        self.lacks_payloads = False
        self.has_progress = asyncio.Event()
        self.fleet = cluster.fleets.current  # The driver sets the version whose pairs the states hold.
        self._cluster = cluster
        self._fence = fence
        self._false_alarms = false_alarms
        self._updater = ReceiverUpdater(cluster.receivers, [fence], cluster.run_blocking)
        self._reconciled_updater = ReconciledUpdater(cluster.fleets, self._updater)
        # Applying 150,000 demands at once takes 2 s, in which a new leader would lose its role.
        mirror_type = SlicedMirror if loads_all else SelectedMirror
        self._mirror = GroupedMirror[ReceiverDemand](
            cluster.store,
            lambda store: mirror_type(store, DEMAND_PREFIX, self._decode_demand, self._count_change),
        )
        self.demands = self._mirror.values
        self.lag_totals = lag_totals
        # By sweep id: the open, coupled, uncoupled and undecided pairs.
        self._pair_counts: dict[int, list[int]] = defaultdict(lambda: [0, 0, 0, 0])

    async def run(self) -> None:
        await self._mirror.run()

    async def select_receivers(self, receiver_ids: Iterable[str]) -> None:
        await self._mirror.select_names(receiver_ids)

    async def synchronize_demands(self) -> None:
        """Wait until `demands` reflects every save that has committed."""
        finished_plans = self._false_alarms.pop_finished_plans()
        await self._wait_for_barrier()
        for plan in finished_plans:
            self._false_alarms.recover_grants(plan)
        if corrupt_ids := sorted(self._mirror.corrupt_names & self.fleet.topology.loops.keys()):
            await self.rebuild_demands(self.fleet.topology, corrupt_ids)

    async def _wait_for_barrier(self) -> None:
        revisions = await self._cluster.receivers.write_demand_barrier(self._fence)
        await self._mirror.wait_for_revisions([require_commit(x) for x in revisions])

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
        self,
        topology: Topology,
        loop_ids: Collection[str],
        unseen_spans: Mapping[str, tuple[float, float]],
        placement_times: Mapping[str, float],
    ) -> dict[str, set[str]]:
        """Return the senders, by receiver, of the pairs that the return of `loop_ids` concerns."""
        returned = await self._cluster.run_blocking(
            ReturnedLoops, topology, loop_ids, unseen_spans, placement_times
        )
        pairs = {}
        for start in range(0, len(returned.receiver_ids), BATCH_SIZE):
            batch = returned.receiver_ids[start : start + BATCH_SIZE]
            states = {x.receiver: x for x in await self._cluster.receivers.load_map_states(batch)}
            for receiver in batch:
                state = states.get(receiver) or ReceiverState(receiver, 0, 0, -1, (), (), {}, b"")
                if senders := returned.select_senders(state):
                    pairs[receiver] = senders
        return pairs

    async def rebuild_demands(self, topology: Topology, receiver_ids: Sequence[str]) -> None:
        """Derive the demands from the states again, in the layout of this release and of `fleet`."""
        await self._update_idle_receivers(
            receiver_ids,
            lambda current, x, state: state and open_pairs(current, x, state, state.sweep_id, ()),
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
            await self._update_idle_receivers(
                list(caps), lambda current, x, state: state and apply_hold_cap(current, state, caps[x])
            )

    async def update_lag_policies(self, topology: Topology, is_final: bool) -> bool:
        """Apply what the couplings show of each kind of resource. Return whether anything changed.

        A receiver that is being reconciled is skipped, if a later round will cause another call.
        """
        demands = [demand for x in topology.loops if (demand := self.demands.get(x))]
        try:
            changes = await self._cluster.run_blocking(update_policies, demands, is_final, self.lag_totals)
        except msgspec.DecodeError:
            await self.rebuild_demands(topology, [demand.receiver for demand in demands])
            return True
        if changes:
            now = self._cluster.service_clock.get_time()
            revisions = {x: self._mirror.revisions.get(x, 0) for x in changes}
            layouts = await self._reconciled_updater.load_layouts()  # It must follow the demands' revisions.
            fleet = layouts.reconciled
            idle = {
                x: y
                for x, y in changes.items()
                if x in fleet.topology.loops and not layouts.is_reconciling(x)
            }
            remaining_ids = await self._cluster.policy_updates.share_changes(
                fleet.version, idle, revisions, is_final, now, self._fence
            )
            is_last = is_final or not any(x.open_count for x in demands)
            await (self.update_receivers if is_last else self._update_idle_receivers)(
                [*remaining_ids, *(x for x in changes if x not in idle)],
                lambda current, x, state: (
                    state and apply_lag_policies(current, state, changes[x], is_final, now)
                ),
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
            sorted(senders),
            lambda current, x, state: open_pairs(current, x, state, sweep.id, senders[x], sweep.started_at),
        )

    async def resume_pairs(
        self, topology: Topology, sweep: Sweep, senders: Mapping[str, Collection[str]]
    ) -> None:
        def resume_receiver(
            current: Topology, receiver: str, state: ReceiverState | None
        ) -> ReceiverState | None:
            remaining_senders = set(senders[receiver]).intersection(current.list_senders(receiver))
            return resume_pairs(current, receiver, state, sweep.id, remaining_senders, sweep.started_at)

        await self.update_receivers(sorted(senders), resume_receiver)

    async def abandon_pairs(
        self, topology: Topology, reasons: Mapping[str, Mapping[str, UndecidedReason]]
    ) -> None:
        await self.update_receivers(
            list(reasons), lambda current, x, state: state and abandon_pairs(current, state, reasons[x])
        )

    async def abandon_all_pairs(self, topology: Topology, reason: UndecidedReason) -> None:
        await self.synchronize_demands()
        # A full store loses its open demands; see `full_store`.
        receiver_ids = [x for x in topology.loops if x not in self.demands or self.demands[x].open_count]
        if is_worth_sharing(len(receiver_ids)):
            _, control_guard = await self._cluster.sweeps.repository.load_control()
            receiver_ids = await self._cluster.receiver_changes.share_abandonment(
                receiver_ids, reason, [self._fence, control_guard]
            )
        await self.update_receivers(receiver_ids, partial(abandon_receiver, reason))

    async def reconcile_fleet(self, pairs: ChangedPairs, new_version: int, compares: list[Compare]) -> None:
        """The head must name `new_version` as reconciling. Other nodes save under `compares`."""
        new = pairs.new
        await revoke_stale_fences(self._cluster.store)  # Those of the earlier head.

        def inherit_as_receiver(receiver: str, state: ReceiverState | None) -> ReceiverState | None:
            state = state or ReceiverState(receiver, 0, 0, -1, (), (), {}, b"")
            state = inherit_couplings(new, state, inherited[receiver], pairs.successors, pairs.join_times)
            return reconcile_receiver(pairs, receiver, state)

        # A successor is saved before its predecessor's verdicts are deleted.
        inherited: dict[str, list[Verdict]] = defaultdict(list)
        replaced_ids = list(pairs.successors)
        for start in range(0, len(replaced_ids), BATCH_SIZE):
            for state in await self._cluster.receivers.load_map_states(
                replaced_ids[start : start + BATCH_SIZE]
            ):
                inherited[pairs.successors[state.receiver]] += (x for x in state.verdicts if x.coupled)
        await self._updater.update_receivers(new, list(inherited), inherit_as_receiver)
        remaining_ids = await self._cluster.receiver_changes.share_receivers(
            pairs, new_version, [x for x in pairs.receiver_ids if x not in inherited], compares
        )
        await self._updater.update_receivers(new, remaining_ids, partial(reconcile_receiver, pairs))
        await self._wait_for_barrier()

    async def update_receivers(self, receiver_ids: Sequence[str], transform: LayoutTransform) -> None:
        await self._reconciled_updater.update_receivers(receiver_ids, transform)
        await self._wait_for_barrier()

    async def _update_idle_receivers(self, receiver_ids: Sequence[str], transform: LayoutTransform) -> None:
        await self._reconciled_updater.update_idle_receivers(receiver_ids, transform)
        await self._wait_for_barrier()

    def _decode_demand(self, value: bytes) -> ReceiverDemand:
        demand = decode_demand(value)
        if self.may_omit_payloads and len(self._cluster.fleets.topology.loops) >= MIN_SUMMARIZED_LOOP_COUNT:
            self.lacks_payloads = True
            return replace(demand, payload=b"")
        return demand

    def _count_change(self, receiver: str, old: ReceiverDemand | None, new: ReceiverDemand | None) -> None:
        self._false_alarms.update_demand(receiver, new)
        for demand, sign in ((old, -1), (new, 1)):
            if demand:
                counts = self._pair_counts[demand.sweep_id]
                counts[0] += sign * demand.open_count
                counts[1] += sign * demand.coupled_count
                counts[2] += sign * demand.uncoupled_count
                counts[3] += sign * demand.undecided_count
        self.has_progress.set()
        if new and new.open_count > (old.open_count if old else 0):
            self._notify_listeners(receiver)
