"""Keeps the stored alerts in step with the live map. It compares states, so it has no event to miss."""

import asyncio
import itertools
import logging
from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from vantra.coordinator.alerts.rules import EffectKey, compute_alerts
from vantra.coordinator.diagnosis.validity import are_curves_valid, is_harm_bounded
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.snapshots import MapSnapshot, MapSnapshots
from vantra.coordinator.tasks import wait_for_event
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.diagnoses import ChannelHarm, RemovedHarm
from vantra.protocol.verdicts import Verdict
from vantra.store.alerts import Alert, AlertIdentity, Pair, load_alerts, save_alerts
from vantra.store.diagnoses import (
    REMOVED_PREFIX,
    SUMMARY_PREFIX,
    DiagnosisRepository,
    decode_removed_harms,
    decode_summary,
    verify_summary,
)
from vantra.store.interface import Compare, Store, StoreError, StoreUnavailableError
from vantra.store.mirror import Mirror

logger = logging.getLogger(__name__)

UPDATE_INTERVAL_SECONDS = 5.0
# A full update also finds expired resolutions, and uncoupled verdicts that replace uncoupled ones.
UPDATES_PER_FULL_UPDATE = 60
PAIRS_PER_BATCH = 32


class AlertTracker:
    """Runs on the leader. Each alert in `alerts` is saved."""

    def __init__(
        self, store: Store, snapshots: MapSnapshots, fence: Compare, get_unix_time: Callable[[], float]
    ) -> None:
        self.alerts: dict[Pair, tuple[Alert, ...]] = {}
        self._store = store
        self._snapshots = snapshots
        self._fence = fence
        self._get_unix_time = get_unix_time
        # The inputs of the last update.
        self._topology: Topology | None = None
        self._rows: Mapping[str, Mapping[str, Verdict]] = {}
        self._drifted_pairs: set[Pair] = set()
        self._removed_harms = Mirror(store, REMOVED_PREFIX, decode_removed_harms, self._note_removal_change)
        self._summaries = Mirror(store, SUMMARY_PREFIX, verify_summary, self._note_diagnosis_change)
        self._changed_pairs: set[Pair] = set()  # Their removed harms may have changed since the last update.
        # The destinations that have accepted an alert, by identity and `resolved_at`, until that is saved.
        self._deliveries: dict[tuple[AlertIdentity, float | None], set[int]] = {}
        self._has_deliveries = asyncio.Event()

    async def require_leadership(self) -> None:
        """Raise `StoreError` unless the store confirms that no other node has changed `alerts`."""
        entry = await self._store.get(self._fence.key)
        if (entry.revision if entry else 0) != self._fence.revision:
            raise StoreUnavailableError("another node has become the leader")

    def is_delivery_due(self, alert: Alert, destination: int) -> bool:
        """Each destination gets a resolution once, because Alertmanager notifies of every repetition."""
        return not alert.is_silent and destination not in self._add_deliveries(alert).notified_destinations

    def is_announced(self, alert: Alert, destination: int) -> bool:
        return self._add_deliveries(alert).is_announced(destination)

    def record_delivery(self, alerts: Iterable[Alert], destination: int) -> None:
        for alert in alerts:
            if alert.resolved_at is not None or not alert.is_announced(destination):
                self._deliveries.setdefault((alert.identity, alert.resolved_at), set()).add(destination)
                self._has_deliveries.set()

    async def is_cleared_after(self, pair: Pair, channel: str, service_time: float) -> bool:
        """Return whether a verdict from after `service_time` clears `channel` at the full amplitude."""
        snapshot = await self._snapshots.open_couplings(None)
        if not is_candidate_pair(snapshot.fleet.topology, *pair):
            return False
        verdict = await _load_verdict(snapshot, *pair)
        if verdict is None or verdict.coupled or verdict.is_withdrawn or verdict.amplitude < 1:
            return False
        return verdict.decided_at > service_time and any(x.channel == channel for x in verdict.bounds)

    def _add_deliveries(self, alert: Alert) -> Alert:
        announced = self._deliveries.get((alert.identity, None))
        if announced and alert.announced_destinations is not None:
            alert = replace(
                alert, announced_destinations=tuple(sorted({*alert.announced_destinations, *announced}))
            )
        if alert.resolved_at is None or not (
            destinations := self._deliveries.get((alert.identity, alert.resolved_at))
        ):
            return alert
        return replace(
            alert, notified_destinations=tuple(sorted({*alert.notified_destinations, *destinations}))
        )

    def _note_removal_change(self, _sender: str, *harm_lists: list[RemovedHarm] | None) -> None:
        self._changed_pairs.update(
            (x.verdict.sender, x.verdict.receiver) for harms in harm_lists for x in harms or ()
        )

    def _note_diagnosis_change(self, sender: str, *_summaries: bytes | None) -> None:
        self._note_removal_change(sender, self._removed_harms.values.get(sender))

    def _list_removed_harms(self, fleet: FleetVersion, verdict: Verdict) -> list[EffectKey]:
        summary = self._summaries.values.get(verdict.sender)
        return [
            (harm.channel, harm.moment)
            for harm in self._removed_harms.values.get(verdict.sender, ())
            if harm.verdict.receiver == verdict.receiver
            and (not summary or is_harm_bounded(fleet, decode_summary(summary), harm.verdict, verdict))
        ]

    def _is_drift_valid(self, fleet: FleetVersion, harm: ChannelHarm) -> bool:
        summary = self._summaries.values.get(harm.sender)
        return not summary or are_curves_valid(fleet, decode_summary(summary), harm.receiver)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._removed_harms.run())
            group.create_task(self._summaries.run())
            await self._removed_harms.wait_until_loaded()
            await self._summaries.wait_until_loaded()
            await self._repeat_updates()

    async def _repeat_updates(self) -> None:
        while True:
            try:
                # A save that failed may have committed.
                self.alerts = await load_alerts(self._store, self._fence)
                for index in itertools.count():
                    self._has_deliveries.clear()
                    await self._update_alerts(is_full_update=index % UPDATES_PER_FULL_UPDATE == 0)
                    # A successor repeats a resolution whose delivery is not saved.
                    await wait_for_event(self._has_deliveries, UPDATE_INTERVAL_SECONDS)
            except StoreError as error:
                logger.warning("Alerts are delayed: %s", error)
            except Exception:  # A corrupt record must not stop the leader's other work.
                logger.exception("Updating the alerts failed")
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)

    async def _update_alerts(self, *, is_full_update: bool) -> None:
        drifts: dict[Pair, list[ChannelHarm]] = {}
        for harm in await DiagnosisRepository(self._store).load_drifted_harms():
            drifts.setdefault((harm.sender, harm.receiver), []).append(harm)
        snapshot = await self._snapshots.open_couplings(None)
        topology, rows = snapshot.fleet.topology, snapshot.view_couplings().copy_rows()
        deliveries = {key: set(destinations) for key, destinations in self._deliveries.items()}
        pairs = self._drifted_pairs | drifts.keys() | {(x.sender, x.receiver) for x, _ in deliveries}
        # After a failure, the next update is a full one.
        pairs, self._changed_pairs = pairs | self._changed_pairs, set()
        if is_full_update or self._topology is None or topology.settings != self._topology.settings:
            pairs, self._rows = pairs | self.alerts.keys(), {}
        elif loop_ids := set(topology.list_changed_loops(self._topology)):
            coupled_pairs = ((sender, x) for x, row in rows.items() for sender in row)
            pairs.update(x for x in itertools.chain(self.alerts, coupled_pairs) if not loop_ids.isdisjoint(x))
        for first, second in ((rows, self._rows), (self._rows, rows)):
            pairs.update(
                (sender, x) for x, row in first.items() if row is not second.get(x) for sender in row
            )
        pending = list(pairs)
        for start in range(0, len(pending), PAIRS_PER_BATCH):
            changes = {}
            for pair in pending[start : start + PAIRS_PER_BATCH]:
                verdict, harms, alerts = None, [], self.alerts.get(pair, ())
                if is_candidate_pair(topology, *pair):
                    verdict = rows[pair[1]].get(pair[0]) if pair[1] in rows else None
                    harms = [x for x in drifts.get(pair, ()) if self._is_drift_valid(snapshot.fleet, x)]
                    if verdict is None and any(
                        x.cleared_sweep_id or (x.reference and x.resolved_at is None) for x in alerts
                    ):
                        verdict = await _load_verdict(snapshot, *pair)
                removed = self._list_removed_harms(snapshot.fleet, verdict) if verdict else []
                successors = compute_alerts(topology, alerts, verdict, harms, self._get_unix_time(), removed)
                if (successors := tuple(map(self._add_deliveries, successors))) != alerts:
                    changes[pair] = successors
            await (self._save_changes(changes) if changes else asyncio.sleep(0))
        self._topology, self._rows, self._drifted_pairs = topology, rows, set(drifts)
        self._deliveries = {key: x for key, x in self._deliveries.items() if x != deliveries.get(key)}

    async def _save_changes(self, changes: dict[Pair, tuple[Alert, ...]]) -> None:
        if await save_alerts(self._store, changes, self._fence) is None:
            raise StoreUnavailableError("another node has become the leader")
        for pair, alerts in changes.items():
            if alerts:
                self.alerts[pair] = alerts
            else:
                del self.alerts[pair]


async def _load_verdict(snapshot: MapSnapshot, sender: str, receiver: str) -> Verdict | None:
    states = await snapshot.receivers.load_map_states([receiver])
    return next((x for state in states for x in state.verdicts if x.sender == sender), None)
