"""Analyses each observation on the node that received it, and saves the result."""

import asyncio
import logging
import math
from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from vantra.coordinator.analysis.hold_context import HoldContextReader
from vantra.coordinator.analysis.outcomes import HoldReport, build_report_put
from vantra.coordinator.analysis.pacing import AnalysisPacer
from vantra.coordinator.analysis.process import AnalysisProcess, EncodedAnalysis, analyze_stored_hold
from vantra.coordinator.analysis.trial_logs import RoundTrialLogs
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import ActiveRound, RoundFeed
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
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

logger = logging.getLogger(__name__)

# One batch is loaded while a second is analysed and a third is saved.
MAX_CONCURRENT_SAVES = 3 * BATCH_SIZE
MIN_PACED_HOLD_COUNT = 2000
# How far an observation may extend beyond its planned hold, in units of the loop's hold cap.
MAX_OVERRUN_CAPS = 1.0
# Progress messages wait for up to this event-loop time, so that their store requests are merged.
PROGRESS_INTERVAL_SECONDS = 0.5


def validate_observation(observation: Observation, index: RoundIndex) -> None:
    settings, loop = index.topology.settings, index.topology.loops[observation.loop]
    hold, times = index.holds[loop.id], observation.times
    margin = MAX_OVERRUN_CAPS * loop.get_max_hold_seconds(settings)
    earliest, latest = hold.start - margin, hold.end + margin
    if observation.start == observation.end and math.isfinite(observation.start) and not times:
        return
    if not earliest <= observation.start <= observation.end <= latest:
        raise ValueError(f"start={observation.start} and end={observation.end} do not match the planned hold")
    max_count = math.ceil((latest - earliest) / loop.get_trial_seconds(settings))
    if len(times) > max_count:
        raise ValueError(f"times may have {max_count} items, got {len(times)}")
    if not all(a < b for a, b in zip([earliest, *times], [*times, latest], strict=True)):
        raise ValueError(f"times must increase strictly between {earliest} and {latest}")
    if len(observation.time_errors) != len(times) or not all(
        0 <= x < math.inf for x in observation.time_errors
    ):
        raise ValueError(f"time_errors must have {len(times)} finite values of at least 0")
    lengths = {channel_id: len(values) for channel_id, values in observation.readings.items()}
    if times and lengths != {channel.id: len(times) for channel in loop.channels}:
        raise ValueError(f"readings must have {len(times)} values for each channel of the loop")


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

    async def process_progress(self, loop_id: str, progress: HoldProgress) -> None:
        await self._progress_timer.wait_for_batch(PROGRESS_INTERVAL_SECONDS)
        if active_round := self._feed.rounds.get(parse_round_id(progress.experiment_id)):
            await self._open_round(active_round).reader.publish_progress(loop_id, progress)

    async def process_trial_log(self, loop_id: str, round_id: int, log: TrialLog) -> None:
        if active_round := self._feed.rounds.get(round_id):
            logs = self._open_round(active_round).trial_logs
            await retry_store_errors(lambda: logs.publish_log(loop_id, log), self._timing.retry_seconds)

    async def process_observation(self, loop_id: str, observation: Observation) -> ObservationProcessed:
        """Return once the result is saved, or the observation is known to be of no use."""
        if observation.loop != loop_id:
            raise ValueError(f"observation.loop={observation.loop[:130]!r} is not the session's loop")
        feed, round_id = self._feed, observation.round_id
        active_round = feed.rounds.get(round_id) or await feed.load_round(round_id)
        if active_round is None or loop_id not in active_round.index.holds:
            self._statistics.counters["observations_discarded"] += 1
            return ObservationProcessed(round_id)
        try:
            validate_observation(observation, active_round.index)
        except ValueError as error:  # Recorded as a refused hold, so that the round does not wait.
            logger.warning("Invalid observation from loop %s in round %d: %s", loop_id, round_id, error)
            self._statistics.counters["invalid_messages"] += 1
            observation = Observation(loop_id, round_id, 0.0, 0.0, [], [], {}, VoidReason.MISSING_PHASE)
        state = self._open_round(active_round)
        reader, retry_seconds = state.reader, self._timing.retry_seconds
        await retry_store_errors(lambda: reader.publish_hold(observation, self._writer), retry_seconds)
        trial_logs = await retry_store_errors(lambda: state.trial_logs.read_logs(observation), retry_seconds)
        if len(active_round.index.holds) >= MIN_PACED_HOLD_COUNT:
            await state.pacer.wait_for_turn()
        context = await retry_store_errors(lambda: reader.read_context(observation), retry_seconds)
        context = replace(context, trial_logs=trial_logs)
        async with self._save_limit:
            await retry_store_errors(
                lambda: self._save_analysis(observation, context, active_round.retained_guard), retry_seconds
            )
        return ObservationProcessed(round_id)

    async def _save_analysis(
        self, observation: Observation, context: HoldContext, round_guard: Compare
    ) -> None:
        receivers, event_loop = self._receivers, asyncio.get_running_loop()
        completed_ids = {x.experiment_id for x in context.leases if x.state is LeaseState.COMPLETED}
        report = HoldReport(observation.end - observation.start, observation.abort_reason, {})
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
            return await self._run_blocking(analyze_stored_hold, compressed_state, observation, context)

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
