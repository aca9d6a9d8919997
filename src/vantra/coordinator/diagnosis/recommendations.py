"""Sends each diagnosed sender its recommended ranges, and keeps the harm of its ordinary trials current."""

import asyncio
import itertools
import math
import zlib
from collections.abc import Callable

from msgspec.structs import replace

from vantra.clock import sleep_for
from vantra.coordinator.diagnosis.results import load_protected_verdicts
from vantra.coordinator.diagnosis.validity import are_curves_valid, list_valid_limits
from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.tasks import RequestTasks, retry_store_errors
from vantra.diagnosis.operation import MEMORY_TRIALS, has_known_trial, list_removed_harms, update_operation
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import DiagnosisRecord
from vantra.protocol.messages import Recommendation
from vantra.protocol.records import TrialLog
from vantra.protocol.verdicts import Verdict
from vantra.store.diagnoses import SUMMARY_PREFIX, DiagnosisRepository, decode_summary, verify_summary
from vantra.store.interface import Store
from vantra.store.mirror import RETRY_SECONDS, Mirror

# The first report comes early, and later ones are further apart.
MIN_REPORT_TRIALS = 20
MAX_REPORT_TRIALS = 60
# Event-loop time. It bounds the reports of a large fleet, each of which is a write.
REPORT_SECONDS_PER_LOOP = 0.01

Send = Callable[[Recommendation], None]


class Recommendations:
    def __init__(
        self, store: Store, snapshots: MapSnapshots, clock: ServiceClock, tasks: RequestTasks
    ) -> None:
        self._repository = DiagnosisRepository(store)
        self._snapshots = snapshots
        self._clock = clock
        self._tasks = tasks
        self._summaries = Mirror(
            store, SUMMARY_PREFIX, verify_summary, lambda x, *_: self._restart_delivery(x)
        )
        # With each agent's `reports_trials`. A loop has several during a reconnection or a conflict.
        self._sessions: dict[str, dict[Send, bool]] = {}
        self._deliveries: dict[str, asyncio.Task[None]] = {}
        # By loop id, the end of the first of the consecutive logs without a known trial.
        self._unknown_since: dict[str, float] = {}

    async def run(self) -> None:
        await self._summaries.run()

    def has_diagnosis(self, loop_id: str) -> bool:
        return loop_id in self._summaries.values

    def add_session(self, loop_id: str, send: Send, reports_trials: bool) -> None:
        self._sessions.setdefault(loop_id, {})[send] = reports_trials
        self._restart_delivery(loop_id)

    def remove_session(self, loop_id: str, send: Send) -> None:
        if send in self._sessions.get(loop_id, ()):
            del self._sessions[loop_id][send]
            if not self._sessions[loop_id]:
                del self._sessions[loop_id]
            self._restart_delivery(loop_id)

    async def process_trial_log(self, loop_id: str, log: TrialLog) -> None:
        """Raises `InvalidMessageError` if `log` is invalid."""
        diagnosis, diagnosis_guard = await self._repository.load_diagnosis(loop_id)
        if diagnosis is None:
            return
        fleet, protected = await self._load_protected_verdicts(diagnosis)
        if (loop := (topology := fleet.topology).loops.get(loop_id)) is None:
            return
        receivers = {x.receiver for x in protected if are_curves_valid(fleet, diagnosis, x.receiver)}
        trial_seconds = loop.get_trial_seconds(topology.settings)
        bounds = [0.0, *log.times, log.end, self._clock.get_time() + trial_seconds]
        if not all(a <= b for a, b in itertools.pairwise(bounds)):
            raise InvalidMessageError(f"log.times and log.end={log.end} must be ordered, and in the past")
        if any(len(positions) != len(log.times) for positions in log.positions.values()):
            raise InvalidMessageError(f"log.positions must have {len(log.times)} values for each parameter")
        previous, guard = await self._repository.load_operation(loop_id)
        if operation := update_operation(
            _update_goals(topology, diagnosis), previous, log, loop, trial_seconds
        ):
            drifted = [x for x in operation.harms if x.drifted_since and x.receiver in receivers]
            stored = await self._repository.load_removed_harms(loop_id)
            removed = [
                x for x in list_removed_harms(diagnosis, operation, stored) if x.verdict.receiver in receivers
            ]
            await self._repository.save_operation(
                operation, drifted, [diagnosis_guard, guard], None if removed == stored else removed
            )
        elif previous and not has_known_trial(diagnosis, log):
            # One such log proves nothing, because a hold can end its window before the first trial.
            if self._unknown_since.get(loop_id, -math.inf) < previous.updated_at:
                self._unknown_since[loop_id] = log.end
            if log.end - self._unknown_since[loop_id] > MEMORY_TRIALS * trial_seconds:
                await self._repository.delete_operation(loop_id, [diagnosis_guard, guard])

    def _restart_delivery(self, loop_id: str) -> None:
        if task := self._deliveries.pop(loop_id, None):
            task.cancel()
        if loop_id in self._sessions and loop_id in self._summaries.values:
            summary = decode_summary(self._summaries.values[loop_id])
            self._deliveries[loop_id] = self._tasks.start_task(
                self._deliver_ranges(summary, self._sessions[loop_id])
            )

    async def _deliver_ranges(self, summary: DiagnosisRecord, sessions: dict[Send, bool]) -> None:
        # Sessions start together after a failover, and their reports should not.
        spread = 1 + zlib.crc32(summary.sender.encode()) / 2**33
        for count in itertools.count(1):
            fleet, protected = await retry_store_errors(
                lambda: self._load_protected_verdicts(summary), RETRY_SECONDS
            )
            if (loop := (topology := fleet.topology).loops.get(summary.sender)) is None:
                return
            ranges = {
                x.parameter: (min(x.low, x.high), max(x.low, x.high))
                for x in list_valid_limits(fleet, summary)
                if x.is_narrowed and protected
            }
            trial_seconds, now = loop.get_trial_seconds(topology.settings), self._clock.get_time()
            seconds = spread * max(
                min(count * MIN_REPORT_TRIALS, MAX_REPORT_TRIALS) * trial_seconds,
                REPORT_SECONDS_PER_LOOP * len(topology.loops) * self._clock.speed,
            )
            for send in tuple(sessions):
                send(Recommendation(summary.sweep_id, ranges, (now, now + seconds)))
            if not any(sessions.values()):
                await retry_store_errors(lambda: self._discard_operation(summary.sender), RETRY_SECONDS)
            await sleep_for(self._clock, seconds + trial_seconds)

    async def _discard_operation(self, sender: str) -> None:
        """The trials that an earlier agent has reported say nothing about one that reports none."""
        operation, guard = await self._repository.load_operation(sender)
        if operation:
            await self._repository.delete_operation(sender, [guard])

    async def _load_protected_verdicts(
        self, diagnosis: DiagnosisRecord
    ) -> tuple[FleetVersion, list[Verdict]]:
        snapshot = await self._snapshots.open_map(None)
        return snapshot.fleet, await load_protected_verdicts(snapshot, diagnosis)


def _update_goals(topology: Topology, diagnosis: DiagnosisRecord) -> DiagnosisRecord:
    """A curve has the effect, so the harm can follow a goal that has changed since."""
    goals = {
        (loop.id, channel.id, "mean"): channel.goal
        for loop in filter(None, map(topology.loops.get, diagnosis.receivers))
        for channel in loop.channels
    }
    channels = (
        replace(x, goal=goals.get((x.receiver, x.channel, x.moment), x.goal)) for x in diagnosis.channels
    )
    return replace(diagnosis, channels=tuple(channels))
