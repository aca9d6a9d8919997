"""The leader's activation of a pending fleet version."""

import asyncio
from contextlib import suppress

import msgspec

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.detection.receiver import summarize_channels
from vantra.fleet.difference import compute_difference
from vantra.fleet.model import Fleet
from vantra.fleet.topology import ProbeChange, Topology, UnitChange
from vantra.planning.sweeps.scope import list_neighborhood, list_reconfigured_loops
from vantra.protocol.records import Lease, LeaseState
from vantra.store.codec import SkipCorruptRecord
from vantra.store.fleets import FleetRecord
from vantra.store.sweeps import require_commit

# Event-loop seconds between checks of the open leases; the interval doubles.
MIN_CHECK_SECONDS = 0.25
MAX_CHECK_SECONDS = 8.0


class FleetChange:
    """The constructor is CPU-bound."""

    def __init__(self, current: FleetVersion, version: int, fleet: Fleet) -> None:
        self.version = version
        self._current = current
        self._topology = Topology(fleet)
        self._difference = compute_difference(current.record.fleet, fleet)
        self._reconfigured_loops = list_reconfigured_loops(current.topology, self._difference)
        # These loops must not be in a round when the change takes effect.
        self.affected_loops = list_neighborhood([current.topology, self._topology], self._reconfigured_loops)

    def affects_round(self, active_round: ActiveRound) -> bool:
        return not self.affected_loops.isdisjoint(active_round.index.holds)

    async def activate_version(self, cluster: ClusterState, context: SweepContext) -> None:
        """Wait until the affected rounds are finished and the affected leases closed, and then save."""
        noise_units = await self._load_noise_units(cluster)
        while any(map(self.affects_round, cluster.rounds.rounds.values())):
            await cluster.rounds.wait_for_update()
        interval_seconds = MIN_CHECK_SECONDS
        while any(map(self._affects_lease, await cluster.leases.list_open_leases())):
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(2 * interval_seconds, MAX_CHECK_SECONDS)
        record = await cluster.run_blocking(self._build_record, cluster.service_clock.get_time(), noise_units)
        repository = cluster.fleets.repository
        require_commit(
            await repository.activate_version(context.head, self.version, record, context.compares)
        )

    def _affects_lease(self, lease: Lease) -> bool:
        old, new, sender = self._current.topology, self._topology, lease.sender
        if sender not in self._reconfigured_loops:
            return False
        if lease.state is LeaseState.ACTIVE or old.loops.get(sender) != new.loops.get(sender):
            return True
        # Only the settings change. A quarantine, which can last for days, then matters only for its locks.
        return old.list_locks(sender) != new.list_locks(sender)

    async def _load_noise_units(self, cluster: ClusterState) -> dict[tuple[str, str], float]:
        """Return them by loop and channel id, for the remaining loops that lose a channel or its unit."""
        old, noise_units = self._current.topology, dict[tuple[str, str], float]()
        for loop_id in self._difference.changed_loops:
            before, after = (
                {(x.id, x.unit) for x in topology.loops[loop_id].channels}
                for topology in (old, self._topology)
            )
            if before <= after:
                continue
            # Unreadable evidence must not block the activation.
            with SkipCorruptRecord(loop_id), suppress(msgspec.DecodeError):
                if state := (await cluster.receivers.load_receiver(loop_id)).state:
                    summaries = summarize_channels(state, old.loops[loop_id], old.settings)
                    noise_units |= {(loop_id, name): float(x.noise_unit) for name, x in summaries.items()}
        return noise_units

    def _build_record(self, now: float, noise_units: dict[tuple[str, str], float]) -> FleetRecord:
        """A loop that returns to the fleet may have changed meanwhile, and its diagnosis is retained."""
        old, difference, loops = self._current.record, self._difference, self._topology.loops
        goal_versions = {x: version for x, version in old.goal_change_versions.items() if x in loops}
        unit_changes = dict(old.unit_changes)
        for loop_id in (*difference.changed_loops, *difference.removed_loops):
            channels = {x.id: x for x in loops[loop_id].channels} if loop_id in loops else {}
            old_channels = self._current.topology.loops[loop_id].channels
            added_ids = tuple(sorted(channels.keys() - {x.id for x in old_channels}))
            for before in old_channels:
                after = channels.get(before.id)
                if after and after.goal != before.goal:
                    goal_versions[loop_id] = self.version
                if not after or after.unit != before.unit:
                    successors = (before.id,) if after else added_ids
                    change = UnitChange(
                        before.id, before.unit, now, successors, noise_units.get((loop_id, before.id))
                    )
                    unit_changes[loop_id] = (*unit_changes.get(loop_id, ()), change)
        probe_changes = dict(old.probe_changes)
        for loop_id in (*difference.invalidated_senders, *difference.removed_loops):
            if (loop := self._current.topology.loops[loop_id]).parameters:
                probe_change = ProbeChange(loop.parameters, loop.probes, now)
                probe_changes[loop_id] = (*probe_changes.get(loop_id, ()), probe_change)
        senders = difference.invalidated_senders + difference.added_loops
        receivers = difference.invalidated_receivers + difference.added_loops
        return FleetRecord(
            self._topology.fleet,
            self._update_change_times(old.sender_change_times, senders, now),
            self._update_change_times(old.receiver_change_times, receivers, now),
            goal_versions,
            unit_changes,
            probe_changes,
        )

    def _update_change_times(
        self, times: dict[str, float], loop_ids: tuple[str, ...], now: float
    ) -> dict[str, float]:
        return {x: time for x, time in times.items() if x in self._topology.loops} | dict.fromkeys(
            loop_ids, now
        )
