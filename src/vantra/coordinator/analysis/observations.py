"""Gathers what the analysis of an observation needs, on the node that received it."""

import asyncio
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from vantra.coordinator.analysis.analyzer import Analyzer
from vantra.coordinator.analysis.hold_context import HoldContextReader
from vantra.coordinator.analysis.investigation_recorder import is_investigated, save_investigation_hold
from vantra.coordinator.analysis.outcomes import HoldReport
from vantra.coordinator.analysis.pacing import AnalysisPacer
from vantra.coordinator.analysis.packed_observation import PackedObservation, pack_observation
from vantra.coordinator.analysis.recorder import save_recordings
from vantra.coordinator.analysis.trial_logs import RoundTrialLogs
from vantra.coordinator.analysis.validation import describe_unusable_readings, validate_observation
from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.replication.replicas import Replicas
from vantra.coordinator.round_feed import ActiveRound, RoundFeed
from vantra.coordinator.safety.incarnations import Incarnations
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.coordinator.statistics import Statistics
from vantra.coordinator.tasks import retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.experiment.round_index import RoundIndex
from vantra.planning.costs.objective_means import encode_means
from vantra.planning.sweeps.preemption import compute_release_time
from vantra.protocol.alignment import AlignmentRecord
from vantra.protocol.messages import HoldProgress, ObservationProcessed
from vantra.protocol.records import Observation, TrialLog, VoidReason
from vantra.store.batch_writer import BatchWriter
from vantra.store.batching import BATCH_SIZE, BatchTimer, create_batching_store
from vantra.store.interface import Store
from vantra.store.leases import parse_round_id

# Progress messages wait for up to this event-loop time, so that their store requests are merged.
PROGRESS_INTERVAL_SECONDS = 0.5
# In a large fleet, observations and trial logs wait for up to this long, for the same reason.
REPORT_INTERVAL_SECONDS = 0.25


def _discard_readings(observation: Observation, reason: VoidReason) -> PackedObservation:
    return pack_observation(Observation(observation.loop, observation.round_id, 0.0, 0.0, [], [], {}, reason))


def _has_outlasted_preemption(active_round: ActiveRound, observation: Observation) -> bool:
    """Return whether the hold may overlap the pushes of the work with priority, which no analysis knows."""
    preempted_at = active_round.preempted_loops.get(observation.loop)
    return preempted_at is not None and observation.end > compute_release_time(
        active_round.index, observation.loop, preempted_at
    )


def _has_changed_pair(planned: FleetVersion, current: FleetVersion, receiver: str) -> bool:
    """Return whether the receiver, or a sender that it still has, has changed since the plan.

    A loop that has joined is like any other without a coupling on the map: a diagnosis does not hold it.
    """
    senders = (x for x in planned.topology.list_senders(receiver) if x in current.topology.loops)
    return not (
        current.has_same_receiver(planned, receiver)
        and all(current.has_same_sender(planned, x) for x in senders)
    )


@dataclass(frozen=True, slots=True)
class _RoundState:
    reader: HoldContextReader
    trial_logs: RoundTrialLogs
    pacer: AnalysisPacer


class ObservationRouter:
    def __init__(
        self,
        store: Store,
        feed: RoundFeed,
        presence: Presence,
        incarnations: Incarnations,
        faults: LoopFaults,
        leases: Leases,
        quarantines: Quarantines,
        clock: ServiceClock,
        statistics: Statistics,
        timing: CoordinatorTiming,
        replicas: Replicas,
        analyzer: Analyzer,
    ) -> None:
        self._store = create_batching_store(store)
        self._replicas = replicas
        self._analyzer = analyzer
        self._feed = feed
        self._presence = presence
        self._incarnations = incarnations
        self._faults = faults
        self._leases = leases
        self._quarantines = quarantines
        self._clock = clock
        self._statistics = statistics
        self._timing = timing
        self._writer = BatchWriter(store, timing.retry_seconds)
        self._rounds: dict[int, _RoundState] = {}
        self._recording_limit = asyncio.Semaphore(BATCH_SIZE)
        self._progress_timer, self._report_timer = BatchTimer(), BatchTimer()
        feed.add_listener(lambda _: self._drop_finished_rounds())

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for service in (self._writer, self._store, self._analyzer):
                group.create_task(service.run())

    async def process_progress(self, loop_id: str, incarnation: str, progress: HoldProgress) -> None:
        await self._progress_timer.wait_for_batch(PROGRESS_INTERVAL_SECONDS)
        if progress.start < await self._read_sole_writer_time(loop_id, incarnation):
            progress = replace(progress, end=progress.start)
        if active_round := self._feed.rounds.get(parse_round_id(progress.experiment_id)):
            await self._open_round(active_round).reader.publish_progress(loop_id, progress)

    async def process_trial_log(self, loop_id: str, incarnation: str, round_id: int, log: TrialLog) -> None:
        await self._wait_for_batch()
        since = await self._read_sole_writer_time(loop_id, incarnation)
        if active_round := self._feed.rounds.get(round_id):
            planned = active_round.fleet.topology.loops.get(loop_id)
            is_changed = not self._feed.fleets.current.has_same_sender(active_round.fleet, loop_id)
            if is_changed and not (planned and log.positions.keys() <= planned.parameters.keys()):
                log = TrialLog(loop_id, log.end, [], {})  # It has a new parameter, which is no fault.
            logs = self._open_round(active_round).trial_logs
            await retry_store_errors(
                lambda: logs.publish_log(loop_id, log, since), self._timing.retry_seconds
            )

    async def process_alignment(
        self, loop_id: str, incarnation: str, round_id: int, record: AlignmentRecord
    ) -> None:
        since = await self._read_sole_writer_time(loop_id, incarnation)
        if active_round := self._feed.rounds.get(round_id):
            alignments = self._open_round(active_round).reader.alignments
            alignments.publish_record(loop_id, record, since, self._writer)

    async def process_observation(
        self, loop_id: str, incarnation: str, packed: PackedObservation
    ) -> ObservationProcessed:
        """Return once the result is saved, or the observation is known to be of no use."""
        header = packed.header
        if header.loop != loop_id:
            raise InvalidMessageError(f"observation.loop={header.loop[:130]!r} is not the session's loop")
        feed, round_id = self._feed, header.round_id
        active_round = feed.rounds.get(round_id) or await feed.load_round(round_id)
        if active_round is None or loop_id not in active_round.index.holds:
            self._statistics.counters["observations_discarded"] += 1
            return ObservationProcessed(round_id)
        state = self._open_round(active_round)
        header, _ = packed = self._replace_invalid_observation(packed, active_round.index)
        held_seconds = header.end - header.start
        await self._wait_for_batch()
        since = await self._read_sole_writer_time(loop_id, incarnation)
        if held_seconds and header.start < since:
            header, _ = packed = _discard_readings(header, VoidReason.AGENT_RESTARTED)
        if _has_outlasted_preemption(active_round, header):
            header, _ = packed = _discard_readings(header, VoidReason.CANCELLED)
        if since > (planned_start := active_round.index.holds[loop_id].start):
            held_seconds = max(held_seconds, header.end - planned_start)  # Another process may have held.
        means = encode_means(active_round.fleet.topology.loops[loop_id], header.objective_means)
        report = HoldReport(held_seconds, header.abort_reason, {}, means)
        reader, retry_seconds = state.reader, self._timing.retry_seconds
        await retry_store_errors(lambda: reader.publish_hold(header, self._writer), retry_seconds)
        if header.abort_reason and is_investigated(active_round, loop_id):  # The other holds only serve it.
            now = self._clock.get_time()
            await retry_store_errors(lambda: feed.repository.cancel_round(round_id, now), retry_seconds)
        trial_logs = await retry_store_errors(lambda: state.trial_logs.read_logs(header), retry_seconds)
        if len(active_round.index.holds) >= LARGE_LOOP_COUNT:
            await state.pacer.wait_for_turn()
        context = await retry_store_errors(lambda: reader.read_context(header), retry_seconds)
        context = replace(context, trial_logs=trial_logs)
        if active_round.index.plan.is_investigation:
            save_hold = partial(save_investigation_hold, self._store, active_round, packed.unpack())
            await retry_store_errors(partial(save_hold, context, report), retry_seconds)
        elif active_round.index.plan.is_diagnosis:
            guard = active_round.retained_guard
            fleet = await retry_store_errors(self._feed.fleets.load_current, retry_seconds)
            if _has_changed_pair(active_round.fleet, fleet, loop_id):
                packed = _discard_readings(header, VoidReason.CONTAMINATED)
            async with self._recording_limit:
                await retry_store_errors(
                    lambda: save_recordings(self._store, packed.unpack(), context, report, guard),
                    retry_seconds,
                )
        else:
            await self._analyzer.analyze_hold(active_round, packed, context, report)
        return ObservationProcessed(round_id)

    async def _wait_for_batch(self) -> None:
        if len(self._feed.fleets.topology.loops) >= LARGE_LOOP_COUNT:
            await self._report_timer.wait_for_batch(REPORT_INTERVAL_SECONDS)

    async def _read_sole_writer_time(self, loop_id: str, incarnation: str) -> float:
        read_time = partial(self._incarnations.read_sole_writer_time, loop_id, incarnation)
        return await retry_store_errors(read_time, self._timing.retry_seconds)

    def _replace_invalid_observation(self, packed: PackedObservation, index: RoundIndex) -> PackedObservation:
        """An invalid observation counts as a refused hold, so that the round does not wait for another."""
        observation = packed.unpack()
        try:
            validate_observation(observation, index)
        except InvalidMessageError as error:
            self._statistics.counters["invalid_messages"] += 1
            self._faults.record_fault(observation.loop, f"invalid observation: {error}")
            return _discard_readings(observation, VoidReason.MISSING_PHASE)
        if description := describe_unusable_readings(observation):
            self._faults.record_fault(observation.loop, description)
        return packed

    def _open_round(self, active_round: ActiveRound) -> _RoundState:
        index, plan, clock = active_round.index, active_round.index.plan, self._clock
        if plan.id not in self._rounds:
            reader = HoldContextReader(
                index, self._store, self._leases, self._quarantines, self._presence, clock, self._timing
            )
            rest_seconds = index.topology.settings.min_rest_seconds
            self._rounds[plan.id] = _RoundState(
                reader,
                RoundTrialLogs(
                    active_round, self._replicas, self._presence, clock, reader.report_timeout_seconds
                ),
                AnalysisPacer(
                    clock, BATCH_SIZE, plan.end, rest_seconds, active_round.is_closed, self._statistics
                ),
            )
        return self._rounds[plan.id]

    def _drop_finished_rounds(self) -> None:
        self._rounds = {x: state for x, state in self._rounds.items() if x in self._feed.rounds}
