"""The leader's view of a running diagnosis. It takes the place of `SweepReceivers` in the sweep driver.

The store has the recordings and the finished senders. All else is derived, so a new leader starts from them.
"""

import asyncio
import functools
import math
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from vantra.coordinator.diagnosis.curve_bounds import mark_understated_receivers, narrow_understated_limits
from vantra.coordinator.diagnosis.selection import Couplings
from vantra.coordinator.diagnosis.service import DiagnosisService
from vantra.coordinator.diagnosis.shares import has_smaller_share
from vantra.coordinator.diagnosis.succession import (
    record_tolerances,
    retain_protection,
    should_replace,
)
from vantra.coordinator.diagnosis.validity import is_harm_bounded, is_outdated
from vantra.coordinator.safety.amplitudes import ReducedAmplitude, select_amplitudes
from vantra.coordinator.sweeps.context import ClusterState
from vantra.diagnosis.assessment import Assessment, PushRequest
from vantra.diagnosis.cases import Case
from vantra.diagnosis.recordings import Recording
from vantra.diagnosis.report import build_diagnosis
from vantra.diagnosis.sustained import FitCache
from vantra.fleet.topology import Topology
from vantra.planning.diagnoses.estimate import DiagnosisWorkModel, SenderProgress
from vantra.planning.diagnoses.planner import DiagnosisPlanner
from vantra.planning.rounds.request import RoundRequest
from vantra.planning.sweeps.workload import Workload
from vantra.protocol.diagnoses import OUTDATED_AGENT_REASON, DiagnosisRecord, DiagnosisRequest
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.sweeps import Sweep, SweepProgress
from vantra.protocol.verdicts import ReceiverDemand, UndecidedReason
from vantra.store.diagnoses import PairCounts
from vantra.store.interface import Compare
from vantra.store.sweeps import require_commit

# The fraction of the hold cap for each attempt at a sustained push, by the number of earlier ones that were
# void. Frequent faults, or a cap that an agent does not report, would void every push of the full length.
SUSTAINED_CAP_FRACTIONS = (1.0, 1.0, 0.5, 0.5, *[0.25] * 8)


@dataclass
class _OpenSender:
    case: Case
    requests: list[PushRequest] = field(default_factory=list)  # Empty until the first assessment.
    is_stale: bool = True  # It needs an assessment.
    amplitude: float = 1.0  # For which `requests` were made.
    abandoned: dict[str, str] = field(default_factory=dict)  # Reasons by receiver.
    recording_count: int = 0
    has_sustained_attempt: bool = False  # Planned since the last assessment.
    fits: FitCache = field(default_factory=FitCache)
    void_count: int = 0  # Of sustained pushes. A new leader starts from 0.
    short_pulse_count: int = 0
    sustained_count: int = 0

    def count_voids(self, recording_count: int) -> None:
        self.void_count += self.has_sustained_attempt and recording_count == self.recording_count
        self.recording_count, self.has_sustained_attempt = recording_count, False
        if self.void_count >= len(SUSTAINED_CAP_FRACTIONS):
            self.abandoned = (
                dict.fromkeys(self.list_open_receivers(), UndecidedReason.REPEATED_VOIDS.value)
                | self.abandoned
            )

    def count_pushes(self, recordings: Sequence[Recording]) -> None:
        experiments = {tuple(x.tokens): x for x in recordings}.values()
        self.short_pulse_count = sum(len(x.pushes) for x in experiments if not x.is_sustained)
        self.sustained_count = sum(x.is_sustained for x in experiments)

    def list_requests(self) -> list[PushRequest]:
        fraction = SUSTAINED_CAP_FRACTIONS[min(self.void_count, len(SUSTAINED_CAP_FRACTIONS) - 1)]
        return [request._replace(cap_fraction=fraction) for request in self.requests]

    def list_open_receivers(self) -> set[str]:
        receivers = {target.receiver for request in self.requests for target in request.lags}
        return receivers or {verdict.receiver for verdict in self.case.verdicts}

    def abandon_receivers(self, reason: str) -> None:
        self.abandoned = dict.fromkeys((x.receiver for x in self.case.verdicts), reason) | self.abandoned
        self.is_stale = True


class ComponentPlanner:
    """Takes the place of a component's `RoundPlanner` and `WorkloadModel`. All methods are CPU-bound."""

    def __init__(self, topology: Topology, senders: list[_OpenSender]) -> None:
        self._topology = topology
        self._senders = {sender.case.sender.id: sender for sender in senders}

    @functools.cached_property
    def _planner(self) -> DiagnosisPlanner:
        return DiagnosisPlanner(self._topology)

    @functools.cached_property
    def _work_model(self) -> DiagnosisWorkModel:
        return DiagnosisWorkModel(self._topology, [sender.case for sender in self._senders.values()])

    def _get_requests(self) -> dict[str, list[PushRequest]]:
        return {loop_id: sender.list_requests() for loop_id, sender in self._senders.items()}

    def plan_round(self, request: RoundRequest) -> RoundPlan | None:
        plan = self._planner.plan_round(request, self._get_requests())
        for experiment in plan.experiments if plan else ():
            sender = self._senders[experiment.sender]
            sender.is_stale, sender.has_sustained_attempt = True, experiment.is_sustained
        return plan

    def measure_workload(self, demands: Mapping[str, ReceiverDemand]) -> Workload:
        progress = {
            loop_id: SenderProgress(x.list_requests(), x.short_pulse_count, x.sustained_count)
            for loop_id, x in self._senders.items()
            if x.requests or x.is_stale
        }
        seconds, duration, _ = self._work_model.measure_work(progress) if progress else ({}, 0.0, 0.0)
        return Workload(sum(demand.open_count for demand in demands.values()), seconds, duration, [])

    def select_infeasible_pairs(
        self,
        demands: Mapping[str, ReceiverDemand],
        workload: Workload,
        usable_seconds: float,
        hold_budgets: Mapping[str, float],
    ) -> dict[str, dict[str, UndecidedReason]]:
        """Every pulse improves a limit, so no pair is given up before the deadline."""
        return {}


class DiagnosisWork:
    _couplings: Couplings

    def __init__(
        self,
        cluster: ClusterState,
        service: DiagnosisService,
        amplitudes: Mapping[str, ReducedAmplitude],
        fence: Compare,
    ) -> None:
        self.has_progress = asyncio.Event()
        self._service = service
        self._presence = cluster.presence
        self._clock = cluster.service_clock
        self._get_amplitudes = functools.partial(select_amplitudes, amplitudes)
        self._run_blocking = cluster.run_blocking
        self._fence = fence
        self._sweep_id = self._fleet_version = 0
        self._senders: dict[str, _OpenSender] = {}
        self._finished: dict[str, PairCounts] = {}
        self._hold_caps: dict[str, float] = {}  # Of the agents, when they were last online.

    async def load_senders(self, sweep: Sweep, fleet_version: int, request: DiagnosisRequest) -> None:
        sweep_id = sweep.id
        if (sweep_id, fleet_version) != (self._sweep_id, self._fleet_version):
            self._couplings = await self._service.load_couplings()
            cases = await self._service.load_cases(self._couplings, request, sweep.started_at)
            self._finished = await self._service.repository.load_finished_senders(sweep_id)
            self._senders = {x: _OpenSender(case) for x, case in cases.items() if x not in self._finished}
            self._sweep_id, self._fleet_version = sweep_id, fleet_version

    def create_planner(self, topology: Topology) -> ComponentPlanner:
        senders = [self._senders[x] for x in topology.loops if x in self._senders]
        return ComponentPlanner(topology, senders)

    def list_open_loops(self) -> set[str]:
        """Return the loops that the remaining rounds may hold."""
        targets = (x for sender in self._senders.values() for x in sender.case.targets)
        return set(self._senders).union(*((x.receiver, *x.neighbors) for x in targets))

    async def synchronize_demands(self) -> None:
        """Nothing is mirrored: an assessment reads the recordings from the store."""

    async def rebuild_demands(self, topology: Topology, receiver_ids: Sequence[str]) -> None:
        """No demand is stored, so none is outdated."""

    def select_open_demands(self, topology: Topology) -> dict[str, ReceiverDemand]:
        senders = (self._senders[x] for x in topology.loops if x in self._senders)
        counts = Counter(receiver for sender in senders for receiver in sender.list_open_receivers())
        return {x: ReceiverDemand(x, self._sweep_id, 0, counts[x], 0, 0, 0, b"") for x in sorted(counts)}

    async def update_hold_caps(self, topology: Topology) -> None:
        """Size each target's sustained pushes for the caps of the sender's and the receiver's agents."""
        presence, caps = self._presence, self._hold_caps
        caps.update((x, presence.get_max_hold_seconds(x)) for x in topology.loops if presence.is_online(x))

        def get_cap(loop_id: str) -> float:
            return min(
                topology.loops[loop_id].get_max_hold_seconds(topology.settings), caps.get(loop_id, math.inf)
            )

        for loop_id in topology.loops.keys() & self._senders.keys():
            sender = self._senders[loop_id]
            targets = [
                x._replace(max_hold_seconds=min(get_cap(loop_id), get_cap(x.receiver)))
                for x in sender.case.targets
            ]
            if targets != list(sender.case.targets):
                sender.case, sender.is_stale = (
                    Case(sender.case.sender, sender.case.verdicts, targets, sender.case.tolerances),
                    True,
                )

    async def update_lag_policies(self, topology: Topology, is_final: bool) -> bool:
        """Called before each round of `topology`. A diagnosis learns its lags from its own recordings."""
        await self._update_senders(topology)
        return False

    async def load_open_senders(self, receiver_ids: Sequence[str]) -> dict[str, list[str]]:
        senders: dict[str, list[str]] = {receiver: [] for receiver in receiver_ids}
        for loop_id, sender in self._senders.items():
            for receiver in sender.list_open_receivers() & senders.keys():
                senders[receiver].append(loop_id)
        return senders

    async def abandon_pairs(
        self, topology: Topology, reasons: Mapping[str, Mapping[str, UndecidedReason]]
    ) -> None:
        for receiver, sender_reasons in reasons.items():
            for loop_id, reason in sender_reasons.items():
                if sender := self._senders.get(loop_id):
                    sender.abandoned[receiver], sender.is_stale = reason.value, True

    async def abandon_all_pairs(self, topology: Topology, reason: UndecidedReason) -> None:
        for sender in self._senders.values():
            sender.abandon_receivers(reason.value)
        await self._update_senders(topology)

    def add_pair_counts(
        self, progress: SweepProgress, sweep_id: int, scope_size: int | None
    ) -> SweepProgress:
        """A diagnosed pair counts as coupled, and an incomplete one as undecided."""
        open_count = sum(len(sender.case.verdicts) for sender in self._senders.values())
        diagnosed_count = sum(counts.diagnosed_count for counts in self._finished.values())
        incomplete_count = sum(counts.incomplete_count for counts in self._finished.values())
        return replace(
            progress,
            pair_count=open_count + diagnosed_count + incomplete_count,
            open_count=open_count,
            coupled_count=diagnosed_count,
            undecided_count=incomplete_count,
            incomplete_reasons=tuple(
                sorted({x for counts in self._finished.values() for x in counts.reasons})
            ),
        )

    async def _update_senders(self, topology: Topology) -> None:
        """Assess the senders that may have new recordings or limits, and save those that are finished."""
        amplitudes = self._get_amplitudes(topology)
        for loop_id in topology.loops:
            if sender := self._senders.get(loop_id):
                if self._presence.is_online(loop_id) and not self._presence.supports_diagnosis(loop_id):
                    sender.abandon_receivers(OUTDATED_AGENT_REASON)
                if not (amplitude := amplitudes.get(loop_id, 1.0)):  # Its record is corrupt.
                    sender.abandon_receivers(UndecidedReason.GUARDRAIL.value)
                if sender.is_stale or sender.amplitude != amplitude:
                    await self._update_sender(sender, amplitude or sender.amplitude)

    async def _update_sender(self, sender: _OpenSender, amplitude: float) -> None:
        repository, loop_id, sweep_id = self._service.repository, sender.case.sender.id, self._sweep_id
        recordings = await repository.load_recordings(sweep_id, loop_id)
        sender.count_voids(len(recordings))
        sender.count_pushes(recordings)
        assessment = await self._run_blocking(
            Assessment, sender.case, recordings, amplitude, sender.abandoned, sender.fits
        )
        if not assessment.requests:
            diagnosis = await self._run_blocking(
                build_diagnosis, assessment, sweep_id, self._clock.get_time(), sender.abandoned
            )
            try:
                self._finished[loop_id] = await self._finish_sender(diagnosis, sender.case)
            except BaseException:
                self._fleet_version = 0  # The write may have committed, so the next step loads the senders.
                raise
            del self._senders[loop_id]
            self.has_progress.set()
        sender.requests, sender.amplitude, sender.is_stale = assessment.requests, amplitude, False

    async def _finish_sender(self, diagnosis: DiagnosisRecord, case: Case) -> PairCounts:
        repository, fleet = self._service.repository, self._couplings.fleet
        outgoing = self._couplings.outgoing[diagnosis.sender]
        couplings = {verdict.receiver: verdict for verdict in outgoing}
        diagnosis = mark_understated_receivers(fleet.topology, diagnosis)
        diagnosis = narrow_understated_limits(fleet.topology, diagnosis)
        previous, guard = await repository.load_diagnosis(diagnosis.sender)
        is_previous_outdated = previous is not None and (
            is_outdated(fleet, previous, outgoing) or has_smaller_share(diagnosis, previous)
        )
        is_saved = should_replace(previous, is_previous_outdated, diagnosis)
        bounded_receivers = set()
        if previous and is_saved:
            protected = await self._service.load_protected_verdicts(previous)
            diagnosis = retain_protection(fleet, previous, protected, couplings, diagnosis)
            bounded_receivers = {
                x.receiver
                for x in protected
                if is_harm_bounded(fleet, previous, x, couplings.get(x.receiver))
            }
        diagnosis = record_tolerances(replace(diagnosis, fleet_version=fleet.version), case.tolerances)
        compares = [self._fence, guard]
        return require_commit(
            await repository.finish_sender(diagnosis, previous, is_saved, compares, bounded_receivers)
        )
