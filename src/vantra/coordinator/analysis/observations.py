"""Analyses each observation on the node that received it, and saves the result."""

import asyncio
from collections import Counter
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from vantra.coordinator.analysis.child import EncodedAnalysis, analyze_stored_hold
from vantra.coordinator.analysis.hold_context import HoldContextReader
from vantra.coordinator.analysis.outcomes import HoldReport, build_report_put
from vantra.coordinator.analysis.pacing import AnalysisPacer
from vantra.coordinator.analysis.process import AnalysisProcess
from vantra.coordinator.analysis.recorder import save_recordings
from vantra.coordinator.analysis.trial_logs import RoundTrialLogs
from vantra.coordinator.analysis.validation import describe_unusable_readings, validate_observation
from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import ActiveRound, RoundFeed
from vantra.coordinator.safety.incarnations import Incarnations
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.coordinator.statistics import VERDICT_SAVE, Statistics
from vantra.coordinator.tasks import RunBlocking, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.detection.analysis import HoldContext
from vantra.experiment.round_index import RoundIndex
from vantra.protocol.messages import HoldProgress, ObservationProcessed
from vantra.protocol.records import LeaseState, Observation, TrialLog, VoidReason
from vantra.store.batch_writer import BatchWriter
from vantra.store.batching import BATCH_SIZE, Batcher, BatchingStore, BatchTimer
from vantra.store.interface import Compare, Store
from vantra.store.leases import parse_round_id
from vantra.store.receivers import ReceiverRepository

# One batch is loaded while a second is analysed and a third is saved.
MAX_CONCURRENT_SAVES = 3 * BATCH_SIZE
# Progress messages wait for up to this event-loop time, so that their store requests are merged.
PROGRESS_INTERVAL_SECONDS = 0.5


def _discard_readings(observation: Observation, reason: VoidReason) -> Observation:
    return Observation(observation.loop, observation.round_id, 0.0, 0.0, [], [], {}, reason)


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
        run_blocking: RunBlocking,
        timing: CoordinatorTiming,
        analysis_process: AnalysisProcess | None,
    ) -> None:
        self._store = BatchingStore(store)
        self._receivers = ReceiverRepository(self._store)
        self._analysis_process = analysis_process
        self._analyses = (
            Batcher(analysis_process.analyze_holds, analysis_process.batch_size) if analysis_process else None
        )
        self._feed = feed
        self._presence = presence
        self._incarnations = incarnations
        self._faults = faults
        self._leases = leases
        self._quarantines = quarantines
        self._clock = clock
        self._statistics = statistics
        self._run_blocking = run_blocking
        self._timing = timing
        self._writer = BatchWriter(store, timing.retry_seconds)
        self._rounds: dict[int, _RoundState] = {}
        self._save_limit = asyncio.Semaphore(MAX_CONCURRENT_SAVES)
        self._progress_timer = BatchTimer()
        self._analysis_lock = asyncio.Lock()
        feed.add_listener(lambda _: self._drop_finished_rounds())

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                for service in (self._writer, self._store, self._analyses):
                    if service:
                        group.create_task(service.run())
        finally:
            if self._analysis_process:
                await self._analysis_process.close()

    async def process_progress(self, loop_id: str, incarnation: str, progress: HoldProgress) -> None:
        await self._progress_timer.wait_for_batch(PROGRESS_INTERVAL_SECONDS)
        if progress.start < await self._read_sole_writer_time(loop_id, incarnation):
            progress = replace(progress, end=progress.start)
        if active_round := self._feed.rounds.get(parse_round_id(progress.experiment_id)):
            await self._open_round(active_round).reader.publish_progress(loop_id, progress)

    async def process_trial_log(self, loop_id: str, incarnation: str, round_id: int, log: TrialLog) -> None:
        since = await self._read_sole_writer_time(loop_id, incarnation)
        if active_round := self._feed.rounds.get(round_id):
            logs = self._open_round(active_round).trial_logs
            await retry_store_errors(
                lambda: logs.publish_log(loop_id, log, since), self._timing.retry_seconds
            )

    async def process_observation(
        self, loop_id: str, incarnation: str, observation: Observation
    ) -> ObservationProcessed:
        """Return once the result is saved, or the observation is known to be of no use."""
        if observation.loop != loop_id:
            raise InvalidMessageError(
                f"observation.loop={observation.loop[:130]!r} is not the session's loop"
            )
        feed, round_id = self._feed, observation.round_id
        active_round = feed.rounds.get(round_id) or await feed.load_round(round_id)
        if active_round is None or loop_id not in active_round.index.holds:
            self._statistics.counters["observations_discarded"] += 1
            return ObservationProcessed(round_id)
        state = self._open_round(active_round)
        observation = self._replace_invalid_observation(observation, active_round.index)
        held_seconds = observation.end - observation.start
        if held_seconds and observation.start < await self._read_sole_writer_time(loop_id, incarnation):
            observation = _discard_readings(observation, VoidReason.AGENT_RESTARTED)
        report = HoldReport(held_seconds, observation.abort_reason, {})
        reader, retry_seconds = state.reader, self._timing.retry_seconds
        await retry_store_errors(lambda: reader.publish_hold(observation, self._writer), retry_seconds)
        trial_logs = await retry_store_errors(lambda: state.trial_logs.read_logs(observation), retry_seconds)
        if len(active_round.index.holds) >= LARGE_LOOP_COUNT:
            await state.pacer.wait_for_turn()
        context = await retry_store_errors(lambda: reader.read_context(observation), retry_seconds)
        context = replace(context, trial_logs=trial_logs)
        async with self._save_limit:
            await retry_store_errors(
                lambda: self._save_analysis(observation, context, report, active_round.retained_guard),
                retry_seconds,
            )
        return ObservationProcessed(round_id)

    async def _read_sole_writer_time(self, loop_id: str, incarnation: str) -> float:
        read_time = partial(self._incarnations.read_sole_writer_time, loop_id, incarnation)
        return await retry_store_errors(read_time, self._timing.retry_seconds)

    def _replace_invalid_observation(self, observation: Observation, index: RoundIndex) -> Observation:
        """An invalid observation counts as a refused hold, so that the round does not wait for another."""
        try:
            validate_observation(observation, index)
        except InvalidMessageError as error:
            self._statistics.counters["invalid_messages"] += 1
            self._faults.record_fault(observation.loop, f"invalid observation: {error}")
            return _discard_readings(observation, VoidReason.MISSING_PHASE)
        if description := describe_unusable_readings(observation):
            self._faults.record_fault(observation.loop, description)
        return observation

    async def _save_analysis(
        self, observation: Observation, context: HoldContext, report: HoldReport, round_guard: Compare
    ) -> None:
        if context.round_index.plan.is_diagnosis:
            await save_recordings(self._store, observation, context, report, round_guard)
            return
        receivers, event_loop = self._receivers, asyncio.get_running_loop()
        completed_ids = {x.experiment_id for x in context.leases if x.state is LeaseState.COMPLETED}
        while True:
            stored = await receivers.load_compressed_state(observation.loop)
            analysis = await self._analyze_hold(stored.value, observation, context) if stored else None
            if not (stored and analysis and analysis.write):
                put = build_report_put(observation.round_id, observation.loop, report)
                await self._store.commit([round_guard, Compare(put.key, 0)], [put])
                return
            void_counts = Counter(reason for name, reason in analysis.voids.items() if name in completed_ids)
            put = build_report_put(
                observation.round_id, observation.loop, replace(report, void_counts=void_counts)
            )
            started_at = event_loop.time()
            if await receivers.commit_write(analysis.write, stored.revision, [round_guard], [put]):
                self._statistics.record_latency(VERDICT_SAVE, event_loop.time() - started_at)
                self._statistics.counters["observations_analyzed"] += 1
                self._statistics.counters["verdicts_saved"] += analysis.new_verdict_count
                return
            if await self._feed.load_round(observation.round_id) is None:
                self._statistics.counters["observations_discarded"] += 1
                return

    async def _analyze_hold(
        self, compressed_state: bytes, observation: Observation, context: HoldContext
    ) -> EncodedAnalysis:
        process, loop_count = self._analysis_process, len(context.round_index.topology.loops)
        is_large = process and observation.times and loop_count >= process.min_loop_count
        if (
            is_large
            and self._analyses
            and (analysis := await self._analyses.submit_item((compressed_state, observation, context)))
        ):
            return analysis
        async with self._analysis_lock:
            try:
                return await self._run_blocking(analyze_stored_hold, compressed_state, observation, context)
            except Exception as error:
                description = (
                    f"the service's detector failed with {type(error).__name__} (see the node's log)"
                )
                self._faults.record_fault(observation.loop, description, is_analysis_error=True)
                raise

    def _open_round(self, active_round: ActiveRound) -> _RoundState:
        index, plan, clock = active_round.index, active_round.index.plan, self._clock
        if plan.id not in self._rounds:
            reader = HoldContextReader(
                index, self._store, self._leases, self._quarantines, clock, self._timing
            )
            rest_seconds = index.topology.settings.min_rest_seconds
            self._rounds[plan.id] = _RoundState(
                reader,
                RoundTrialLogs(
                    active_round, self._store, self._presence, clock, reader.report_timeout_seconds
                ),
                AnalysisPacer(clock, BATCH_SIZE, plan.end, rest_seconds, active_round.is_closed),
            )
        return self._rounds[plan.id]

    def _drop_finished_rounds(self) -> None:
        self._rounds = {x: state for x, state in self._rounds.items() if x in self._feed.rounds}
