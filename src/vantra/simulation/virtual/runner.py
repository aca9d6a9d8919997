"""Runs one sweep of a scenario in virtual time."""

import asyncio
import contextlib
import dataclasses
import gc
import logging
from collections.abc import Callable, Coroutine, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from vantra.coordinator.node import Coordinator
from vantra.protocol import views
from vantra.protocol.diagnoses import DiagnosisRequest, LimitRow
from vantra.protocol.investigations import ReceiverFindings
from vantra.protocol.sweeps import Sweep
from vantra.simulation.change_operator import ChangeOperator
from vantra.simulation.fault_injector import FaultInjector
from vantra.simulation.run_record import (
    ACTUATIONS_FILE,
    CHANGES_FILE,
    FAULTS_FILE,
    VERDICTS_FILE,
    WAITS_FILE,
    ActuationRow,
    ChangeRow,
    FaultRow,
    RunRecord,
    VerdictRow,
    WaitRow,
    write_rows,
)
from vantra.simulation.scenario import Scenario
from vantra.simulation.virtual.deployment import Deployment, export_verdicts
from vantra.simulation.virtual.event_loop import SimulationError, VirtualEventLoop
from vantra.simulation.virtual.fleet_changes import VirtualFleetService, VirtualTuners, end_changes
from vantra.simulation.virtual.snapshot import StoreSnapshot, save_snapshot
from vantra.store.screening import load_screening

Result = TypeVar("Result")

LIMITS_FILE = "limits.jsonl"
MAX_SWEEP_SECONDS = 60 * 86400.0
RECOVERY_SECONDS = 300.0  # Lets the loops resume after the last fault or hold.
# Above the number of objects that a round allocates and frees again, so that collections are rare.
GC_ALLOCATION_THRESHOLD = 1_000_000


@dataclasses.dataclass(frozen=True)
class SimulationResult:
    sweep: Sweep
    verdicts: list[views.VerdictRow]
    actuations: list[ActuationRow]
    faults: list[FaultRow]
    snapshot: StoreSnapshot
    limits: list[LimitRow] | None = None  # Of a diagnosis.
    changes: list[ChangeRow] = dataclasses.field(default_factory=list)
    waits: list[WaitRow] = dataclasses.field(default_factory=list)
    findings: list[ReceiverFindings] = dataclasses.field(default_factory=list)
    screening_held_loop_hours: float = 0.0  # The screens follow the last of `actuations`.

    def build_record(self) -> RunRecord:
        return RunRecord(
            convert_verdicts(self.verdicts), self.actuations, self.faults, self.changes, self.waits
        )

    def save_files(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        write_rows(output_directory / VERDICTS_FILE, self.verdicts)
        write_rows(output_directory / ACTUATIONS_FILE, self.actuations)
        write_rows(output_directory / FAULTS_FILE, self.faults)
        write_rows(output_directory / CHANGES_FILE, self.changes)
        write_rows(output_directory / WAITS_FILE, self.waits)
        if self.limits is not None:
            write_rows(output_directory / LIMITS_FILE, self.limits)
        save_snapshot(self.snapshot, output_directory)


def convert_verdicts(verdicts: Sequence[views.VerdictRow]) -> list[VerdictRow]:
    """A withdrawn clearance is omitted, so that its pair is scored as undecided."""
    rows = [row for row in verdicts if row.coupled or not row.is_provisional]
    return msgspec.convert(rows, list[VerdictRow], from_attributes=True)


def run_simulation(
    scenario: Scenario,
    seed: int,
    *,
    previous: StoreSnapshot | None = None,
    on_progress: Callable[[float, Sweep], object] | None = None,
    batches_reads: bool = True,
    diagnosis: DiagnosisRequest | None = None,
    uses_scripted_detector: bool = False,
    partition_loop_count: int | None = None,
) -> SimulationResult:
    """Map `scenario`, as the next scheduled sweep after `previous` if given. Raises `SimulationError`.

    With `diagnosis`, diagnose the map of `previous` instead, without fleet changes. `batches_reads`
    changes only the run time.
    """
    if diagnosis:
        scenario = scenario.remove_changes()
    if previous:
        seed += previous.revision << 64  # A later sweep never replays the noise of an earlier one.
    deployment = Deployment(
        scenario,
        seed,
        previous=previous,
        batches_reads=batches_reads,
        uses_scripted_detector=uses_scripted_detector,
    )

    async def run_sweep() -> SimulationResult:
        injector = FaultInjector(scenario.plant.faults, deployment, deployment.event_loop, seed)
        service, tuners = VirtualFleetService(deployment), VirtualTuners(deployment, injector.has_fault)
        operator = ChangeOperator(scenario, service, tuners, deployment.event_loop)
        await deployment.start_cluster()
        if partition_loop_count:
            await deployment.force_partitions(partition_loop_count)
        operator_task = deployment.event_loop.root.start_service(operator.run())
        await deployment.start_tuners()
        sweep = await (
            start_diagnosis(deployment, diagnosis) if diagnosis else deployment.start_scheduled_sweep()
        )
        async with asyncio.TaskGroup() as group:
            group.create_task(injector.run())
            sweep = await deployment.wait_for_sweep(sweep, MAX_SWEEP_SECONDS, on_progress)
            injector.stop()
        if scenario.plant.changes:
            await end_changes(deployment, operator, MAX_SWEEP_SECONDS)
        else:
            await deployment.wait_for_retests(MAX_SWEEP_SECONDS)
        actuations, waits = list(deployment.actuations), list(deployment.waits)
        if not scenario.plant.changes:
            await deployment.wait_for_screens(MAX_SWEEP_SECONDS)
        screening, _ = await deployment.retry_request(lambda node: load_screening(node.store))
        findings = await deployment.retry_request(lambda node: node.investigations.list_findings())
        # An undecided pair keeps its verdict of an earlier sweep, which is not a result of this run.
        verdicts = [
            row for row in await deployment.retry_request(export_verdicts) if row.sweep_id >= sweep.id
        ]
        limits = (
            await deployment.retry_request(lambda node: node.diagnoses.list_limits()) if diagnosis else None
        )
        await operator_task
        snapshot = await deployment.take_snapshot()
        return SimulationResult(
            sweep,
            verdicts,
            actuations,
            injector.rows,
            snapshot,
            limits,
            operator.rows,
            waits,
            findings,
            screening.held_seconds / 3600,
        )

    with contextlib.closing(deployment):
        return run_strictly(deployment.event_loop, run_sweep())


async def start_diagnosis(deployment: Deployment, request: DiagnosisRequest) -> Sweep:
    async def start_once(node: Coordinator) -> Sweep:
        sweep = (await node.sweeps.get_status()).sweep
        if sweep and sweep.diagnosis == request and not sweep.state.is_finished:
            return sweep  # An attempt with an unknown outcome has started it.
        return await node.diagnoses.start_diagnosis(request, "simulation")

    return await deployment.retry_request(start_once)


def run_strictly(event_loop: VirtualEventLoop, coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run `coroutine`. An exception that a service would log and survive ends the simulation."""
    with _raise_logged_exceptions(event_loop), _reduce_collections():
        return event_loop.run_main(coroutine)


class _ExceptionHandler(logging.Handler):
    """Its presence also keeps the warnings that faults cause off stderr."""

    def __init__(self, event_loop: VirtualEventLoop) -> None:
        super().__init__(logging.ERROR)
        self._event_loop = event_loop

    def emit(self, record: logging.LogRecord) -> None:
        def raise_error(cause: BaseException | None) -> None:
            raise SimulationError(f"{record.name}: {record.getMessage()}: {cause!r}") from cause

        if record.exc_info:
            self._event_loop.root.schedule_call(0.0, raise_error, record.exc_info[1])


@contextlib.contextmanager
def _raise_logged_exceptions(event_loop: VirtualEventLoop) -> Iterator[None]:
    logger, handler = logging.getLogger("vantra"), _ExceptionHandler(event_loop)
    logger.addHandler(handler)
    try:
        yield
    finally:
        logger.removeHandler(handler)


@contextlib.contextmanager
def _reduce_collections() -> Iterator[None]:
    thresholds = gc.get_threshold()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
