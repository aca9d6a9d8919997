"""Keeps the stored alerts in step with the live map. It compares states, so it has no event to miss."""

import asyncio
import itertools
import logging
from collections.abc import Callable, Mapping

from vantra.coordinator.alerts.rules import compute_alerts
from vantra.coordinator.maps.snapshots import MapSnapshot, MapSnapshots
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.diagnoses import ChannelHarm
from vantra.protocol.verdicts import Verdict
from vantra.store.alerts import Alert, Pair, load_alerts, save_alerts
from vantra.store.diagnoses import DiagnosisRepository
from vantra.store.interface import Compare, Store, StoreError, StoreUnavailableError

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
        self._fleet_version: int | None = None
        self._rows: Mapping[str, Mapping[str, Verdict]] = {}
        self._drifted_pairs: set[Pair] = set()

    async def run(self) -> None:
        while True:
            try:
                self.alerts = await load_alerts(self._store)  # A save that failed may have committed.
                for index in itertools.count():
                    await self.update_alerts(is_full_update=index % UPDATES_PER_FULL_UPDATE == 0)
                    await asyncio.sleep(UPDATE_INTERVAL_SECONDS)
            except StoreError as error:
                logger.warning("Alerts are delayed: %s", error)
            except Exception:  # A corrupt record must not stop the leader's other work.
                logger.exception("Updating the alerts failed")
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)

    async def update_alerts(self, *, is_full_update: bool) -> None:
        drifts: dict[Pair, list[ChannelHarm]] = {}
        for harm in await DiagnosisRepository(self._store).load_drifted_harms():
            drifts.setdefault((harm.sender, harm.receiver), []).append(harm)
        snapshot = await self._snapshots.open_couplings(None)
        topology, rows = snapshot.fleet.topology, snapshot.view_couplings().copy_rows()
        pairs = self._drifted_pairs | drifts.keys()
        if is_full_update or snapshot.fleet.version != self._fleet_version:
            pairs, self._rows = pairs | self.alerts.keys(), {}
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
                    verdict = rows.get(pair[1], {}).get(pair[0])
                    harms = drifts.get(pair, [])
                    if verdict is None and any(x.reference and x.resolved_at is None for x in alerts):
                        verdict = await _load_verdict(snapshot, *pair)
                successors = compute_alerts(topology, alerts, verdict, harms, self._get_unix_time())
                if successors != alerts:
                    changes[pair] = successors
            await (self._save_changes(changes) if changes else asyncio.sleep(0))
        self._fleet_version, self._rows, self._drifted_pairs = snapshot.fleet.version, rows, set(drifts)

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
