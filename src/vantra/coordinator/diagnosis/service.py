"""What an operator can do with diagnoses, on any node. A diagnosis runs as a sweep."""

import asyncio
import itertools
import math
from collections.abc import Collection, Iterable
from contextlib import aclosing, suppress

import msgspec

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.diagnosis.results import (
    DiagnosisProgress,
    HarmReport,
    build_harm_report,
    list_running_pairs,
    load_incomplete_receivers,
    load_protected_verdicts,
)
from vantra.coordinator.diagnosis.selection import Couplings
from vantra.coordinator.diagnosis.shares import ToleranceShares
from vantra.coordinator.diagnosis.succession import select_tolerances
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.directory import resolve_name
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.safety.amplitudes import Amplitudes
from vantra.coordinator.sweeps.operations import SweepService
from vantra.coordinator.tasks import RunBlocking, retry_store_errors
from vantra.detection.receiver import ChannelSummary, summarize_channels
from vantra.diagnosis.cases import Case, list_targets
from vantra.experiment.lag import Lag
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import (
    Diagnosis,
    DiagnosisPolicy,
    DiagnosisRecord,
    DiagnosisRequest,
    DiagnosisView,
    LimitRow,
)
from vantra.protocol.sweeps import ConflictError, Sweep, SweepState
from vantra.protocol.verdicts import DAY_SECONDS, Verdict
from vantra.store.diagnoses import DiagnosisRepository, DiagnosisSchedule
from vantra.store.history import RETAINED_FULL_SWEEPS
from vantra.store.interface import Store
from vantra.store.mirror import RETRY_SECONDS, follow_prefix
from vantra.store.receivers import ReceiverRepository
from vantra.store.sweeps import CONTROL_KEY

RECEIVERS_PER_READ = 16
MAX_SINGLE_READ_COUNT = 64  # The diagnoses of more senders are read as one range.
# An estimate reads the measured lags of this many receivers, and takes the declared lags of the others.
MAX_ESTIMATE_RECEIVERS = 512
SCHEDULE_ACTOR = "schedule"
# A loop that returns to the fleet finds its limits again, for as long as the maps are kept.
ABSENT_RETENTION_SECONDS = RETAINED_FULL_SWEEPS * 7 * DAY_SECONDS


def _approximate_channels(
    fleet: FleetVersion, receiver: str, verdicts: Iterable[Verdict]
) -> dict[str, ChannelSummary]:
    """A sweep measures an effect to about half of a noise unit."""
    topology, verdicts = fleet.topology, (x for x in verdicts if not fleet.record.is_receiver_outdated(x))
    units = {x.channel: 2 * x.effect_error for verdict in verdicts for x in verdict.list_effects()}
    return {
        x.id: ChannelSummary(
            unit, x.min_effect_absolute or topology.settings.min_effect * unit, Lag(x.lag_seconds)
        )
        for x in topology.loops[receiver].channels
        if (unit := units.get(x.id))
    }


def _require_senders(request: DiagnosisRequest, senders: Collection[str]) -> None:
    if not senders:
        condition = " and no current diagnosis" if request.is_incremental else ""
        raise ConflictError(f"nothing to diagnose: no harmful coupling has a current verdict{condition}")


class DiagnosisService:
    """Raises `ValueError` for invalid input, `LookupError` for an unknown id, and `ConflictError`."""

    def __init__(
        self,
        store: Store,
        snapshots: MapSnapshots,
        sweeps: SweepService,
        amplitudes: Amplitudes,
        audit: AuditLog,
        run_blocking: RunBlocking,
    ) -> None:
        self.repository = DiagnosisRepository(store)
        self._store = store
        self._snapshots = snapshots
        self._sweeps = sweeps
        self._amplitudes = amplitudes
        self._audit = audit
        self._run_blocking = run_blocking

    async def load_estimated_cases(
        self, request: DiagnosisRequest
    ) -> tuple[Topology, list[Case], dict[str, float]]:
        """Validate `request`. Also return the reduced amplitudes."""
        couplings = await self._validate_request(request)
        topology = couplings.fleet.topology
        cases = await self.load_cases(couplings, request, math.inf, MAX_ESTIMATE_RECEIVERS)
        _require_senders(request, cases)
        amplitudes = {x.loop: x.amplitude for x in await self._amplitudes.list_amplitudes(topology)}
        return topology, list(cases.values()), amplitudes

    async def start_diagnosis(self, request: DiagnosisRequest, actor: str = "") -> Sweep:
        selected, _ = await self._select_verdicts(await self._validate_request(request), request)
        _require_senders(request, selected)
        return await self._sweeps.start_diagnosis(request, actor)

    async def get_diagnosis(self, sender: str) -> DiagnosisView:
        sweeps = await self._snapshots.list_sweeps()  # Before the map, which then has all of their results.
        snapshot = await self._snapshots.open_map(None)
        topology = snapshot.fleet.topology
        sender = resolve_name("loop", sender, topology.loops)
        outgoing = snapshot.view_couplings().list_outgoing(sender, topology.list_receivers(sender))
        progress = await self._load_progress()
        record, _ = await self.repository.load_diagnosis(sender)
        rows = {x.receiver: dict(snapshot.view_couplings().get_row(x.receiver)) for x in outgoing}
        couplings = Couplings(snapshot.fleet, rows)
        summaries = await self.repository.load_summaries(couplings.outgoing.keys() - {sender})
        summaries |= {sender: record} if record else {}
        running_pairs = list_running_pairs(couplings, summaries, progress)
        running_receivers = tuple(sorted(receiver for x, receiver in running_pairs if x == sender))
        if record is None:
            return DiagnosisView(None, False, None, None, running_receivers)
        operation, _ = await self.repository.load_operation(sender)
        fields = {name: getattr(record, name) for name in Diagnosis.__struct_fields__}
        incomplete = await load_incomplete_receivers(snapshot, {sender: record}, sweeps)
        fields["incomplete_receivers"] = incomplete[sender]
        return DiagnosisView(
            Diagnosis(**fields),
            couplings.is_outdated(record, ToleranceShares(snapshot.fleet, rows, summaries)),
            operation if operation and operation.sweep_id == record.sweep_id else None,
            record.sustained_seconds,
            running_receivers,
        )

    async def list_limits(self, loop: str | None = None) -> list[LimitRow]:
        """Return the recommended ranges that are narrower than the configured ones.

        With `loop`, return those that it has or that protect it.
        """
        sweeps, snapshot = await self._snapshots.list_sweeps(), await self._snapshots.open_map(None)
        couplings = await self._run_blocking(Couplings, snapshot.fleet, snapshot.view_couplings().copy_rows())
        loops = snapshot.fleet.topology.loops
        loop = loop and resolve_name("loop", loop, loops)
        summaries = {x.sender: x async for x in self.repository.iterate_summaries() if x.sender in loops}
        shares = ToleranceShares(couplings.fleet, couplings.rows, summaries)
        summaries = {
            x: y for x, y in summaries.items() if not loop or loop in (x, *y.list_protected_receivers())
        }
        incomplete, rows = await load_incomplete_receivers(snapshot, summaries, sweeps), []
        for sender, summary in summaries.items():
            outdated = couplings.is_outdated(summary, shares)
            rows += [
                LimitRow(
                    **msgspec.structs.asdict(limit),
                    owner=loops[sender].owner,
                    sweep_id=summary.sweep_id,
                    is_outdated=outdated,
                    is_complete=not incomplete[sender],
                    incomplete_receivers=incomplete[sender],
                    sustained_seconds=summary.sustained_seconds,
                )
                for limit in summary.limits
                if limit.is_narrowed
            ]
        return rows

    async def load_harms(self, loop: str | None = None) -> HarmReport:
        """Return the harm in ordinary operation of the coupled pairs, or of those from and to `loop`."""
        couplings = await self.load_couplings()
        loop = loop and resolve_name("loop", loop, couplings.fleet.topology.loops)
        progress = await self._load_progress()
        summaries = {x.sender: x async for x in self.repository.iterate_summaries()}
        operations = {x.sender: x async for x in self.repository.iterate_operations()}
        rows, pairs, incomplete_pairs = await self._run_blocking(
            build_harm_report, couplings, summaries, operations, progress
        )
        return HarmReport(
            [x for x in rows if not loop or loop in (x.sender, x.receiver)],
            [x for x in pairs if not loop or loop in (x.sender, x.receiver)],
            [x for x in incomplete_pairs if not loop or loop in x],
        )

    async def load_incoming_harms(self, receivers: Collection[str]) -> HarmReport:
        """Like `load_harms`, for the pairs to `receivers`. It reads only their senders, so no row has a
        meaningful `is_outdated`.
        """
        snapshot = await self._snapshots.open_couplings(None)
        view = snapshot.view_couplings()
        rows = {x: row for x in receivers if (row := view.get_row(x))}
        if len(senders := {sender for row in rows.values() for sender in row}) > MAX_SINGLE_READ_COUNT:
            summaries = {
                x.sender: x async for x in self.repository.iterate_summaries() if x.sender in senders
            }
            operations = {
                x.sender: x async for x in self.repository.iterate_operations() if x.sender in senders
            }
        else:
            summaries = await self.repository.load_summaries(senders)
            loaded = await asyncio.gather(*map(self.repository.load_operation, summaries))
            operations = {x.sender: x for x, _ in loaded if x}
        return await self._run_blocking(
            lambda: build_harm_report(Couplings(snapshot.fleet, rows), summaries, operations, None)
        )

    async def get_policy(self) -> DiagnosisPolicy:
        schedule, _ = await self.repository.load_schedule()
        return DiagnosisPolicy(schedule.after_sweep_id is not None)

    async def set_policy(self, policy: DiagnosisPolicy, actor: str = "") -> DiagnosisPolicy:
        """The policy applies from the end of the active sweep, or else of the next."""
        control, _ = await self._sweeps.repository.load_control()
        finished_id = control.sweep.id - bool(control.active_sweep) if control.sweep else 0
        audit_put = self._audit.build_put(
            actor, "set_diagnosis_policy", "", msgspec.json.encode(policy).decode()
        )
        schedule = DiagnosisSchedule(finished_id if policy.runs_after_sweeps else None)
        await self.repository.save_schedule(schedule, [], [audit_put])
        return policy

    async def follow_sweeps(self) -> None:
        """On the leader: clean up after each diagnosis, and start one after a sweep if the policy says so."""
        async with aclosing(follow_prefix(self._store, CONTROL_KEY)) as updates:
            async for _ in updates:
                await retry_store_errors(self._handle_finished_sweep, RETRY_SECONDS)

    async def load_couplings(self) -> Couplings:
        snapshot = await self._snapshots.open_couplings(None)
        return await self._run_blocking(Couplings, snapshot.fleet, snapshot.view_couplings().copy_rows())

    async def load_protected_verdicts(self, diagnosis: DiagnosisRecord) -> list[Verdict]:
        return await load_protected_verdicts(await self._snapshots.open_map(None), diagnosis)

    async def load_cases(
        self,
        couplings: Couplings,
        request: DiagnosisRequest,
        requested_at: float,
        max_receiver_count: int | None = None,
    ) -> dict[str, Case]:
        """Return the cases by sender. Receivers beyond `max_receiver_count` get their declared lags."""
        topology = couplings.fleet.topology
        selected, summaries = await self._select_verdicts(couplings, request)
        receivers = list(dict.fromkeys(x.receiver for verdicts in selected.values() for x in verdicts))
        channels = await self._load_channels(topology, receivers[:max_receiver_count])

        shares = ToleranceShares(couplings.fleet, couplings.rows, summaries, request, requested_at)

        def get_channels(receiver: str) -> dict[str, ChannelSummary]:
            if receiver in channels:
                return channels[receiver]
            return _approximate_channels(couplings.fleet, receiver, couplings.rows[receiver].values())

        def build_case(sender: str, verdicts: list[Verdict]) -> Case:
            tolerances = shares.list_tolerances(sender, (x.receiver for x in verdicts))
            targets = [
                target
                for x in verdicts
                for target in list_targets(
                    topology,
                    x,
                    couplings.rows[x.receiver],
                    get_channels(x.receiver),
                    select_tolerances(couplings.fleet, tolerances, x.receiver),
                    shares.count_senders(sender, x.receiver) if tolerances else None,
                )
            ]
            return Case(topology.loops[sender], verdicts, targets, tolerances)

        return await self._run_blocking(lambda: {x: build_case(x, selected[x]) for x in selected})

    async def _select_verdicts(
        self, couplings: Couplings, request: DiagnosisRequest
    ) -> tuple[dict[str, list[Verdict]], dict[str, DiagnosisRecord]]:
        summaries = {summary.sender: summary async for summary in self.repository.iterate_summaries()}
        return await self._run_blocking(couplings.select_verdicts, request, summaries), summaries

    async def _load_progress(self) -> DiagnosisProgress | None:
        """Read it before the results, so that a sender that finishes meanwhile is running or diagnosed."""
        sweep = await self._sweeps.load_active_diagnosis((await self._sweeps.repository.load_control())[0])
        if sweep is None or sweep.diagnosis is None:
            return None
        return DiagnosisProgress(sweep.diagnosis, await self.repository.load_finished_senders(sweep.id))

    async def _validate_request(self, request: DiagnosisRequest) -> Couplings:
        couplings = await self.load_couplings()
        await self._run_blocking(couplings.validate_request, request)
        return couplings

    async def _load_channels(
        self, topology: Topology, receivers: Iterable[str]
    ) -> dict[str, dict[str, ChannelSummary]]:
        channels, remaining = {}, iter(receivers)
        while batch := list(itertools.islice(remaining, RECEIVERS_PER_READ)):
            for stored in await ReceiverRepository(self._store).load_receivers(batch):
                loop, state = topology.loops[stored.receiver], stored.state
                channels[loop.id] = summarize_channels(state, loop, topology.settings) if state else {}
        return channels

    async def _handle_finished_sweep(self) -> None:
        control, control_guard = await self._sweeps.repository.load_control()
        if (sweep := control.sweep) is None or not sweep.state.is_finished or control.side_diagnosis_id:
            return
        await self.repository.delete_work([control_guard])
        loops = (await self._snapshots.open_couplings(None)).fleet.topology.loops
        async for summary in self.repository.iterate_summaries():
            if (
                summary.sender not in loops
                and sweep.started_at > summary.decided_at + ABSENT_RETENTION_SECONDS
            ):
                await self.repository.delete_diagnosis(summary.sender, [control_guard])
        schedule, guard = await self.repository.load_schedule()
        if schedule.after_sweep_id is not None and schedule.after_sweep_id < sweep.id:
            if sweep.state is SweepState.COMPLETED and not sweep.diagnosis:
                with suppress(ConflictError):  # Nothing has changed, or another sweep has started.
                    await self.start_diagnosis(DiagnosisRequest(is_incremental=True), SCHEDULE_ACTOR)
            await self.repository.save_schedule(DiagnosisSchedule(sweep.id), [guard])
