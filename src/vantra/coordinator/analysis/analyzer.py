"""Analyses each observation on a node that has its receiver's evidence, and saves the result.

In a burst, that is whichever of the two is free first, so nodes of unequal speed finish together.
Any node can take over, because the compare-and-swap of a save counts an observation only once.
"""

import asyncio
from collections import Counter
from contextlib import suppress
from enum import Enum
from functools import partial

import msgspec
from msgspec.structs import replace

from vantra.coordinator.analysis.child import Detector, EncodedAnalysis, HoldInputs, analyze_stored_hold
from vantra.coordinator.analysis.node_slots import NodeSlots
from vantra.coordinator.analysis.outcomes import HoldReport, build_report_put
from vantra.coordinator.analysis.process import AnalysisProcess
from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.replication.replicas import REPLICA_COUNT
from vantra.coordinator.round_feed import ActiveRound, RoundFeed
from vantra.coordinator.statistics import VERDICT_SAVE, Statistics
from vantra.coordinator.tasks import RunBlocking, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.detection.analysis import HoldContext
from vantra.protocol.records import LeaseState, Observation
from vantra.store.batching import BATCH_SIZE, BatchingStore
from vantra.store.fleets import FLEET_HEAD_KEY, decode_fleet_head
from vantra.store.interface import Compare, Store, StoreError
from vantra.store.items import BundleStore
from vantra.store.receiver_states import EncodedState, get_root_key
from vantra.store.receivers import ReceiverRepository

# One batch is loaded while a second is analysed and a third is saved.
MAX_CONCURRENT_SAVES = 3 * BATCH_SIZE


class _AnalysisRequest(msgspec.Struct, frozen=True, array_like=True):
    inputs: HoldInputs
    report: HoldReport


class _Result(Enum):
    DONE = "done"
    FAILED = "failed"  # The detector or the node has failed.
    UNRECONCILED = "unreconciled"  # The receiver's state awaits a fleet change.


_ANALYZE = PeerMethod("analyze_hold", _AnalysisRequest, _Result, timeout_factor=20)


class Analyzer:
    def __init__(
        self,
        store: Store,
        bundles: BundleStore,
        peers: Peers,
        feed: RoundFeed,
        election: Election,
        faults: LoopFaults,
        statistics: Statistics,
        run_blocking: RunBlocking,
        timing: CoordinatorTiming,
        process: AnalysisProcess | None,
        detector: Detector | None = None,
    ) -> None:
        """`process` runs only the default detector, so it is not used if `detector` is given."""
        self._store = BatchingStore(store, concurrency=2)
        self._receivers = ReceiverRepository(self._store, bundles)
        self._peers = peers
        self._feed = feed
        self._election = election
        self._faults = faults
        self._statistics = statistics
        self._run_blocking = run_blocking
        self._retry = partial(retry_store_errors, retry_seconds=timing.retry_seconds)
        self._timing = timing
        self._process = None if detector else process
        self._detector = detector
        self._analysis_lock = asyncio.Lock()
        self._save_limit = asyncio.Semaphore(MAX_CONCURRENT_SAVES)
        # Each request takes the next free connection, so a node's workers get as much as they complete.
        self._slots = NodeSlots(
            peers.node_names, max(BATCH_SIZE, MAX_CONCURRENT_SAVES // len(peers.node_names))
        )
        peers.register_handler(_ANALYZE, self._handle_request)

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._store.run())
                if self._process:
                    group.create_task(self._prepare_rounds(self._process))
                    for _ in range(self._process.pipeline_depth):
                        group.create_task(self._process.process_batches())
        finally:
            if self._process:
                await self._process.close()

    async def analyze_hold(self, inputs: HoldInputs, report: HoldReport) -> None:
        """Return once the result and `report` are saved, or the round has finished."""
        peers, request = self._peers, _AnalysisRequest(inputs, report)
        ranking = peers.rank_nodes(get_root_key(inputs.observation.loop))
        delay_seconds = self._timing.retry_seconds
        while True:
            result = _Result.FAILED
            async with self._slots.acquire_slot(
                [*filter(peers.is_available, ranking)][:REPLICA_COUNT]
            ) as node:
                if node == peers.node_name:
                    result = await self._analyze_locally(request)
                elif peers.is_available(node):
                    with suppress(StoreError):
                        result = await peers.call_method(node, _ANALYZE, request)
            if result is _Result.DONE:
                return
            # A wait inside the request would block other receivers' slots, and look like a node's failure.
            if result is _Result.UNRECONCILED:
                await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, self._timing.quorum_timeout_seconds)
                continue
            ranking.remove(node)
            while self._election.is_store_full:  # That node keeps its result, and repeats only the save.
                await asyncio.sleep(self._timing.heartbeat_seconds)

    async def _prepare_rounds(self, process: AnalysisProcess) -> None:
        """Send each round to the analysis process on delivery. Later, that would delay the round's leases."""
        prepared_ids: set[int] = set()
        while True:
            rounds = dict(self._feed.rounds)
            if not (new_ids := sorted(rounds.keys() - prepared_ids)):
                await self._feed.wait_for_update()
            prepared_ids = set(rounds)
            for index in (rounds[round_id].index for round_id in new_ids):
                if len(index.topology.loops) >= process.min_loop_count and not index.plan.is_diagnosis:
                    await process.prepare_round(index)

    async def _handle_request(self, request: _AnalysisRequest) -> _Result:
        try:
            return await self._analyze_locally(request)
        except Exception:  # The caller finally runs the detector itself, and reports the error.
            return _Result.FAILED

    async def _analyze_locally(self, request: _AnalysisRequest) -> _Result:
        observation = request.inputs.observation
        async with self._save_limit:
            active_round = await self._retry(lambda: self._feed.load_round(observation.round_id))
            while active_round and not active_round.is_finished:
                context = request.inputs.build_context(active_round.index)
                is_saved = await self._save_analysis(observation, context, request.report, active_round)
                if is_saved:
                    return _Result.DONE
                if await self._retry(partial(self._store.get, active_round.open_guard.key)) is None:
                    break
                if is_saved is None:
                    return _Result.UNRECONCILED
        self._statistics.counters["observations_discarded"] += 1
        return _Result.DONE

    async def _save_analysis(
        self, observation: Observation, context: HoldContext, report: HoldReport, active_round: ActiveRound
    ) -> bool | None:
        """Return False if the state has changed or the round has finished, and None if it is unreconciled.

        No retry of a store request repeats the analysis.
        """
        receivers, event_loop = self._receivers, asyncio.get_running_loop()
        (stored,) = await self._retry(lambda: receivers.load_encoded_receivers([observation.loop]))
        # The head is read after the state, so the save fails if a reconciliation changes the state.
        head, guard = decode_fleet_head(await self._retry(partial(self._store.get, FLEET_HEAD_KEY)))
        fleet = await self._retry(partial(self._feed.fleets.resolve_head, head, guard))
        round_guard, planned, analysis = active_round.retained_guard, active_round.fleet, None
        if stored and fleet.has_same_receiver(planned, observation.loop):
            version = fleet.record.get_neighborhood_version(fleet.topology.loops[observation.loop])
            if version > head.reconciled_version:
                return None
            if version > planned.version:
                context = replace(context, topology=fleet.topology)
            analysis = await self._run_detector(stored.state, observation, context)
        if not (stored and analysis and analysis.write):
            put = build_report_put(observation.round_id, observation.loop, report)
            await self._retry(lambda: self._store.commit([round_guard, Compare(put.key, 0)], [put]))
            return True
        completed_ids = {x.experiment_id for x in context.leases if x.state is LeaseState.COMPLETED}
        void_counts = Counter(reason for name, reason in analysis.voids.items() if name in completed_ids)
        put = build_report_put(
            observation.round_id, observation.loop, replace(report, void_counts=void_counts)
        )
        write, started_at = analysis.write, event_loop.time()
        await self._retry(lambda: receivers.save_evidence(write, stored.base))
        if not await self._retry(
            lambda: receivers.commit_write(write, stored.revision, [round_guard], [put])
        ):
            return False
        self._statistics.record_latency(VERDICT_SAVE, event_loop.time() - started_at)
        self._statistics.counters["observations_analyzed"] += 1
        self._statistics.counters["verdicts_saved"] += analysis.new_verdict_count
        return True

    async def _run_detector(
        self, state: EncodedState, observation: Observation, context: HoldContext
    ) -> EncodedAnalysis:
        process, loop_count = self._process, len(context.round_index.topology.loops)
        if (
            process
            and observation.times
            and loop_count >= process.min_loop_count
            and (analysis := await process.analyze_hold((state, observation, context)))
        ):
            return analysis
        async with self._analysis_lock:
            try:
                return await self._run_blocking(
                    analyze_stored_hold, state, observation, context, self._detector
                )
            except Exception as error:
                description = (
                    f"the service's detector failed with {type(error).__name__} (see the node's log)"
                )
                self._faults.record_fault(observation.loop, description, is_analysis_error=True)
                raise
