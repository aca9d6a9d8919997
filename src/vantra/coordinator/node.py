"""One coordinator: all of its services, wired to a store and a clock."""

import asyncio
import random
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from urllib.parse import quote

from vantra.clock import Clock
from vantra.coordinator.analysis.analyzer import Analyzer
from vantra.coordinator.analysis.child import Detector
from vantra.coordinator.analysis.detector_service import DetectorService
from vantra.coordinator.analysis.observations import ObservationRouter
from vantra.coordinator.analysis.outcomes import Outcomes
from vantra.coordinator.analysis.process import AnalysisProcess
from vantra.coordinator.audit import AuditedStore, AuditLog
from vantra.coordinator.costs.estimates import EstimateService
from vantra.coordinator.costs.hold_history import HoldHistory
from vantra.coordinator.costs.objectives import ObjectiveCostService
from vantra.coordinator.costs.start_conditions import StartConditionReader
from vantra.coordinator.diagnosis.recommendations import Recommendations
from vantra.coordinator.diagnosis.service import DiagnosisService
from vantra.coordinator.diagnosis.work import DiagnosisWork
from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.full_store import free_space_periodically
from vantra.coordinator.investigations.runner import run_investigations
from vantra.coordinator.investigations.screen_runner import ScreenRunner
from vantra.coordinator.investigations.screening import ScreeningScheduler
from vantra.coordinator.investigations.service import InvestigationService
from vantra.coordinator.investigations.side_diagnosis import SideDiagnosisRunner
from vantra.coordinator.maintenance import Maintenance
from vantra.coordinator.maps.reader import MapReader
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.maps.undo_recorder import UndoRecorder
from vantra.coordinator.membership.election import CoordinatorRole, Election, Leadership
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.membership.node_registry import NodeRegistry
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.quorum import QuorumMonitor
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.membership.wall_clock_vote import WallClockVote
from vantra.coordinator.owner_requests import OwnerRequests
from vantra.coordinator.plans import Plans
from vantra.coordinator.priority_claims import PriorityClaims
from vantra.coordinator.replication.drains import NodeDrains
from vantra.coordinator.replication.handoff import EvidenceHandoff
from vantra.coordinator.replication.members import Members
from vantra.coordinator.replication.peers import Peers, PeerTransport, SingleNodeTransport
from vantra.coordinator.replication.reconciliation import Reconciler
from vantra.coordinator.replication.replicas import Replicas
from vantra.coordinator.replication.store_latencies import StoreLatencies
from vantra.coordinator.retention import prune_periodically
from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.safety.amplitudes import Amplitudes, ReducedAmplitude
from vantra.coordinator.safety.full_store_reports import FullStoreReports
from vantra.coordinator.safety.guardrails import Guardrails
from vantra.coordinator.safety.incarnations import Incarnations
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.restore_confirmation import Restores
from vantra.coordinator.safety.stop_storage import MemoryStopStorage, StopStorage
from vantra.coordinator.safety.stops import Stops
from vantra.coordinator.safety.suspect_pushes import SuspectPushes
from vantra.coordinator.safety.violations import ViolationRecorder
from vantra.coordinator.sessions.connections import AgentConnection, Connections
from vantra.coordinator.sessions.placement import PlacementPublisher
from vantra.coordinator.sessions.routing import AgentRouter
from vantra.coordinator.sessions.session import SessionServices
from vantra.coordinator.statistics import Statistics
from vantra.coordinator.sweeps.context import run_until_first_returns
from vantra.coordinator.sweeps.driver import SweepDriver
from vantra.coordinator.sweeps.opening import share_sweep_opening
from vantra.coordinator.sweeps.operations import SweepService
from vantra.coordinator.sweeps.owner import own_partitions
from vantra.coordinator.sweeps.policy_updates import PolicyUpdates
from vantra.coordinator.sweeps.receiver_changes import ReceiverChanges
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.coordinator.tasks import RequestTasks, RunBlocking, run_inline, supervise_job
from vantra.coordinator.timing import CoordinatorTiming
from vantra.protocol.messages import CoordinatorMessage
from vantra.store.batching import PacedStore
from vantra.store.groups import GroupedStore, wrap_stores
from vantra.store.history import HistoryRepository
from vantra.store.interface import Compare, Store
from vantra.store.items import ItemStore
from vantra.store.receivers import ReceiverRepository
from vantra.store.traffic import ClassifiedStore, TrafficClass
from vantra.store.undo_log import UndoLog

# A needless reconnection costs more in a large fleet, so the quorum timeout doubles up to this size.
DOUBLED_TIMEOUT_LOOP_COUNT = 40_000


class Coordinator:
    def __init__(
        self,
        node_id: str,
        store: Store,
        clock: Clock,
        rng: random.Random,
        *,
        get_unix_time: Callable[[], float],
        timing: CoordinatorTiming | None = None,
        run_blocking: RunBlocking = run_inline,
        stop_storage: StopStorage | None = None,
        clock_domain: str = "",
        analysis_processes: Sequence[AnalysisProcess] = (),
        role: CoordinatorRole = CoordinatorRole.COMBINED,
        wall_clock_vote: WallClockVote | None = None,
        peer_transport: PeerTransport | None = None,
        item_store: ItemStore | None = None,
        undo_log: UndoLog | None = None,
        detector: Detector | None = None,
    ) -> None:
        """Create a coordinator, which does nothing until `run` is called.

        `rng` must not repeat the sequence of an earlier process of the same `node_id`.
        `get_unix_time` only sets the origins of service time and of tokens.
        Coordinators with the same non-empty `clock_domain` must read the same `clock`.
        Without `undo_log`, a cursor expires when its revision is compacted.
        """
        self.timing = timing = timing or CoordinatorTiming()
        self.node_id = node_id
        store = wrap_stores(store, AuditedStore)
        self.store: Store = store
        control_store = ClassifiedStore(store, TrafficClass.CONTROL)
        guardrail_store = ClassifiedStore(store, TrafficClass.GUARDRAIL)
        # The control store's load must not grow with the rate of observations. See `journal/data-groups.md`.
        self._paced_store = PacedStore(store) if isinstance(store, GroupedStore) else None
        observation_store = self._paced_store or store
        self.run_blocking = run_blocking
        self.statistics = Statistics()
        self.tasks = RequestTasks()
        self.service_clock = service_clock = ServiceClock(
            clock, get_unix_time, timing.max_clock_rate_error, clock_domain
        )
        incarnation = f"{quote(node_id, safe='')}@{rng.getrandbits(48):012x}"
        self.peers = peers = Peers(peer_transport or SingleNodeTransport(node_id), timing)
        wall_clock_vote = wall_clock_vote or WallClockVote(peers.node_name)
        quorum = QuorumMonitor(incarnation, timing)
        self._store_latencies = StoreLatencies(quorum, peers)
        self.election = Election(
            incarnation, control_store, quorum, service_clock, rng, timing, role, wall_clock_vote
        )
        self.audit = AuditLog(store, service_clock, rng)
        self.fleets = FleetRegistry(store, self.audit, run_blocking)
        self.owner_requests = OwnerRequests(
            store, self.fleets.requests, self.audit, service_clock, run_blocking
        )
        self.rounds = RoundFeed(store, self.fleets, run_blocking)
        self.nodes = NodeRegistry(store)
        self.nodes.add_listener(lambda: peers.set_draining_names(self.nodes.drains))
        self.drains = NodeDrains(store, self.nodes, peers, self.audit)
        self.router = AgentRouter(store, self.nodes, peers, timing)
        self._members = Members(store, self.election, peers, timing)
        item_store = item_store or ItemStore()
        self._replicas = Replicas(peers, item_store, run_blocking, self.statistics, timing)
        self.reconciler = Reconciler(
            store, self.fleets, peers, self._members, self._replicas, item_store, run_blocking, timing
        )
        self._handoff = EvidenceHandoff(store, self.nodes, peers, self._replicas, item_store, run_blocking)
        self.receivers = ReceiverRepository(store, self._replicas)
        self.receiver_changes = ReceiverChanges(peers, self.receivers, self.fleets, run_blocking)
        self.policy_updates = PolicyUpdates(peers, self.receivers, self.fleets, run_blocking)
        self.history = HistoryRepository(store)
        self.amplitudes = Amplitudes(guardrail_store, self.audit, service_clock)
        self.sweeps = SweepService(
            store,
            self.fleets,
            self.rounds,
            service_clock,
            self.audit,
            run_blocking,
            lambda topology: self.stops.list_stopped_resources(topology),
        )
        self.snapshots = MapSnapshots(store, self.fleets, run_blocking, undo_log, peers, self.statistics)
        self._undo_recorder = UndoRecorder(store, undo_log, run_blocking) if undo_log else None
        self.maps = MapReader(store, self.fleets, self.snapshots, run_blocking)
        self.diagnoses = DiagnosisService(
            store, self.snapshots, self.sweeps, self.amplitudes, self.audit, run_blocking
        )
        hold_history = HoldHistory(self.rounds, run_blocking)
        self.objective_costs = ObjectiveCostService(
            self.fleets, hold_history, self.diagnoses, service_clock, run_blocking
        )
        self._recommendations = Recommendations(store, self.snapshots, service_clock, self.tasks)
        plans = Plans(self.fleets, self.rounds, self.election)
        self.presence = Presence(control_store, self.election, timing)
        self.priority_claims = PriorityClaims(store)
        self.investigations = InvestigationService(
            store, self.fleets, self.maps, self.presence, service_clock, self.audit
        )
        conditions = StartConditionReader(
            hold_history, self.rounds, self.presence, self.amplitudes, service_clock, run_blocking
        )
        self.estimates = EstimateService(
            self.fleets,
            self.sweeps,
            self.diagnoses,
            self.investigations,
            self.receivers,
            conditions,
            service_clock,
            run_blocking,
        )
        self.faults = LoopFaults(store, self.presence, service_clock, timing)
        self._incarnations = Incarnations(observation_store, self.presence, service_clock, self.tasks, timing)
        self.quarantines = Quarantines(store, lambda: plans.topology, self.audit, service_clock)
        stop_storage = stop_storage or MemoryStopStorage()
        self.stops = Stops(
            control_store,
            stop_storage,
            peers,
            lambda: plans.topology,
            self.election,
            self.presence,
            self.quarantines,
            self.audit,
            service_clock,
            rng,
            timing,
        )
        self.restores = Restores(
            store,
            self.fleets,
            self.election,
            self.presence,
            self.quarantines,
            self.audit,
            service_clock,
            timing,
        )
        self._full_store_reports = FullStoreReports(
            store,
            stop_storage,
            peers,
            self.election,
            self.presence,
            self.faults,
            self.quarantines,
            service_clock,
            timing,
        )
        self.outcomes = Outcomes(store)
        self._guardrails = Guardrails(self.presence, service_clock)
        self.leases = Leases(
            ClassifiedStore(store, TrafficClass.LEASE),
            plans,
            self.election,
            self.stops,
            self.quarantines,
            self._guardrails,
            self.amplitudes,
            self.presence,
            service_clock,
            self.statistics,
            timing,
        )
        detectors = DetectorService(
            self.receivers,
            peers,
            self.faults,
            self.statistics,
            run_blocking,
            timing,
            analysis_processes,
            detector,
        )
        self._analyzer = Analyzer(observation_store, self.fleets, detectors, self.statistics, timing)
        self._observations = ObservationRouter(
            observation_store,
            self.rounds,
            self.presence,
            self._incarnations,
            self.faults,
            self.leases,
            self.quarantines,
            service_clock,
            self.statistics,
            timing,
            self._replicas,
            self._analyzer,
        )
        self._maintenance = Maintenance(store, plans, self.leases, self.quarantines, service_clock)
        self._rng = rng
        self._role = role
        self._heartbeat_seconds = timing.heartbeat_seconds
        self._is_loaded = False
        self._ready = asyncio.Event()

        # These listeners precede those of the sessions, so a lease is revoked before its session closes.
        self.fleets.add_listener(self._apply_fleet)
        self.rounds.add_listener(lambda _: self.leases.revoke_unsafe_leases())
        for source in (self.election, self.stops):
            source.add_listener(self.leases.revoke_unsafe_leases)
        self._guardrails.add_listener(self.leases.revoke_guarded_leases)
        self.election.add_listener(self._update_readiness)
        self._suspect_pushes = SuspectPushes(
            guardrail_store,
            stop_storage,
            peers,
            self.fleets,
            self.amplitudes,
            self.tasks,
            timing.retry_seconds,
        )
        self._violations = ViolationRecorder(
            self.presence,
            plans,
            self.quarantines,
            self.amplitudes,
            self._suspect_pushes,
            service_clock,
            self.tasks,
            timing,
        )
        session_services = SessionServices(
            service_clock,
            self.election,
            plans,
            self.leases,
            self.quarantines,
            self.stops,
            self.presence,
            self._incarnations,
            self.faults,
            self._observations,
            self._recommendations,
            self.router,
            self.statistics,
            self.tasks,
            timing,
        )
        self.connections = Connections(session_services, self._ready.is_set)
        self.election.get_load = lambda: (self.connections.session_count, self.router.is_draining)
        if role is CoordinatorRole.SERVER:  # The others may plan, which takes the reservations of all rounds.
            self.rounds.should_load = self.connections.needs_round

    @property
    def is_readable(self) -> bool:
        """Whether this node has loaded the cluster's state and reaches a quorum. That needs no leader."""
        return self._is_loaded and self.election.has_quorum

    @property
    def is_ready(self) -> bool:
        """Whether this node is readable, and a leader has given it the service time."""
        return self._ready.is_set()

    @property
    def is_leader(self) -> bool:
        return self.is_ready and self.election.leadership is not None

    async def wait_until_ready(self) -> None:
        await self._ready.wait()

    def open_session(
        self,
        send: Callable[[CoordinatorMessage], None],
        close: Callable[[], None],
        authorized_loop: str | None = None,
    ) -> AgentConnection:
        """Accept a connection whose credential is for `authorized_loop`, or for any loop if None.

        Neither callback may block or call back into the connection. `close` ends the transport
        after the messages that were passed to `send`.
        """
        return AgentConnection(self.connections, send, close, authorized_loop)

    async def run(self) -> None:
        """Serve until cancelled. Cancellation writes nothing, so it is equivalent to a crash."""
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self.election.run(self._lead_cluster))
                group.create_task(self.snapshots.serve_heads(self._analyzer.has_backlog))
                for service in (
                    self.fleets,
                    self.rounds,
                    self.presence,
                    self.stops,
                    self.quarantines,
                    self.amplitudes,
                    self.priority_claims.mirror,
                    self.faults,
                    self._incarnations,
                    self._guardrails,
                    self._suspect_pushes,
                    self.leases,
                    self._observations,
                    self.nodes,
                    self.router,
                    self._members,
                    self._replicas,
                    self._store_latencies,
                ):
                    group.create_task(service.run())
                if self._paced_store:
                    group.create_task(self._paced_store.run())
                for job in (
                    self._suspect_pushes.resume_reductions,
                    self._full_store_reports.run,
                    self.snapshots.run,
                    self._recommendations.run,
                    partial(share_sweep_opening, self.receivers, self.fleets),
                ):
                    group.create_task(supervise_job(job))
                if self._role is not CoordinatorRole.PLANNER:
                    group.create_task(supervise_job(self.fleets.prepare_requests))
                if self._role is not CoordinatorRole.SERVER:  # Every node has a worker with another role.
                    for job in (
                        self.reconciler.run,
                        partial(own_partitions, self, self._rng),
                        self._handoff.run,
                        partial(free_space_periodically, self.store, self.election, self._heartbeat_seconds),
                    ):
                        group.create_task(supervise_job(job))
                    if self._undo_recorder:
                        group.create_task(supervise_job(self._undo_recorder.run))
                for source in (
                    self.nodes,
                    self._members,
                    self.fleets,
                    self.rounds,
                    self.presence,
                    self.stops,
                    self.quarantines.mirror,
                ):
                    await source.wait_until_loaded()
                self._is_loaded = True
                self._update_readiness()
        finally:
            self._is_loaded = False
            self._ready.clear()
            self.connections.close_sessions()
            await self.tasks.close()
            await self.estimates.dry_runs.close()

    def create_diagnosis_work(
        self, amplitudes: Mapping[str, ReducedAmplitude], fence: Compare
    ) -> DiagnosisWork:
        return DiagnosisWork(self, self.diagnoses, amplitudes, fence)

    async def drive_sweeps(self, leadership: Leadership) -> None:
        async def run_priority_work(
            rounds: SweepRounds, receivers: SweepReceivers, has_new_control: asyncio.Event
        ) -> None:
            fence = leadership.fence
            diagnosis = self.create_diagnosis_work(rounds.amplitudes.values, fence)
            await run_until_first_returns(
                run_investigations(self, self.investigations, fence, self._rng, rounds, ScreenRunner),
                ScreeningScheduler(self, self.investigations, receivers, fence).run(has_new_control),
                SideDiagnosisRunner(self, diagnosis, rounds, fence, self._rng).run(),
            )

        await SweepDriver(self, self._rng).run(leadership, run_priority_work)

    async def _lead_cluster(self, leadership: Leadership) -> None:
        await self.wait_until_ready()
        async with asyncio.TaskGroup() as group:
            for job in (
                partial(self._members.publish_members, leadership),
                partial(self._publish_placement, leadership),
                partial(self._maintenance.run, leadership),
                partial(prune_periodically, self.store, self.fleets),
                self.restores.follow_fleet,
                self.diagnoses.follow_sweeps,
                partial(self.drive_sweeps, leadership),
            ):
                group.create_task(supervise_job(job))

    async def _publish_placement(self, leadership: Leadership) -> None:
        await PlacementPublisher(self.store, self.nodes, self.peers, self.timing, leadership.fence).run()

    def _apply_fleet(self) -> None:
        topology = self.fleets.topology
        self._guardrails.set_topology(topology)
        if self._guardrails.has_guardrails:
            self.amplitudes.start_mirror()
        self.election.quorum.timeout_factor = 1 + min(len(topology.loops) / DOUBLED_TIMEOUT_LOOP_COUNT, 1)
        self.election.quorum.tolerates_lag = len(topology.loops) >= DOUBLED_TIMEOUT_LOOP_COUNT

    def _update_readiness(self) -> None:
        if self.is_readable and self.service_clock.is_synchronized and self.election.epoch:
            self._ready.set()
        else:
            self._ready.clear()
        self.connections.refresh_sessions()
