"""Runs one fault schedule and checks its history."""

import asyncio
import dataclasses
import random
from collections.abc import Awaitable, Sequence
from contextlib import suppress

from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.investigations import InvestigationRequest
from vantra.protocol.sweeps import ConflictError, Sweep, SweepState
from vantra.simulation.faults.change_faults import ChangeFaults
from vantra.simulation.faults.change_invariants import ChangeChecker
from vantra.simulation.faults.history import History
from vantra.simulation.faults.injection import ScheduleInjector
from vantra.simulation.faults.invariants import PromiseChecker, Violation
from vantra.simulation.faults.plant_safety import PlantSafetyChecker
from vantra.simulation.faults.safety_faults import SafetyFaults
from vantra.simulation.faults.schedule import Fault, FaultSchedule, ScheduledInvestigation
from vantra.simulation.run_record import RunRecord
from vantra.simulation.scoring import MAX_SWEEP_HOURS, Score, score_run
from vantra.simulation.virtual.deployment import Deployment, export_verdicts
from vantra.simulation.virtual.runner import convert_verdicts, run_strictly, start_diagnosis

RECOVERY_SECONDS = 300.0  # After the last fault, every lease has expired and every agent has reconnected.
HOLD_TIMEOUT_SECONDS = 3600.0  # An investigation waits this long for a hold of its loop.
HOLD_POLL_SECONDS = 30.0


@dataclasses.dataclass(frozen=True)
class ScheduleResult:
    violations: list[Violation]
    sweep: Sweep
    score: Score
    history: History


def run_schedule(schedule: FaultSchedule, *, uses_scripted_detector: bool = False) -> ScheduleResult:
    """Sweep the schedule's fleet under its faults. Raises `SimulationError` if a service fails."""
    deployment = Deployment(
        schedule.scenario,
        schedule.seed,
        node_count=schedule.node_count,
        group_count=schedule.group_count,
        uses_scripted_detector=uses_scripted_detector,
    )
    history = History(deployment)
    sweep = run_strictly(deployment.event_loop, _run_sweep(schedule, deployment, history))
    return check_history(schedule, history, sweep)


def check_history(schedule: FaultSchedule, history: History, sweep: Sweep) -> ScheduleResult:
    record = RunRecord(convert_verdicts(history.map_reads[-1]), history.actuations, history.faults)
    score = score_run(schedule.scenario, record, history.fleets)
    promises = PromiseChecker(schedule, history)
    violations = [*promises.find_violations(score), *PlantSafetyChecker(promises).find_violations()]
    violations += ChangeChecker(promises).find_violations()
    violations += [Violation(*row) for row in history.safety_violations]
    violations += [Violation("rounds_share_resource", x) for x in history.round_overlaps.conflicts]
    if sweep.state is not SweepState.COMPLETED:
        violations.append(Violation("unfinished_sweep", str(sweep.progress)))
    elif history.has_timed_out:
        violations.append(Violation("unfinished_retest", f"pending after {MAX_SWEEP_HOURS} h"))
    return ScheduleResult(violations, sweep, score, history)


async def _run_investigation(scheduled: ScheduledInvestigation, deployment: Deployment) -> None:
    host, deadline = deployment.loops.get(scheduled.loop), deployment.event_loop.now + HOLD_TIMEOUT_SECONDS
    while deployment.event_loop.now < deadline and not (host and host.agent and host.agent.is_held):
        await asyncio.sleep(HOLD_POLL_SECONDS)
    await asyncio.sleep(scheduled.delay_seconds)
    request = InvestigationRequest(scheduled.loop)
    with suppress(ConflictError, LookupError, ValueError):  # It is offline or removed, or has no neighbor.
        started = await deployment.retry_request(lambda x: x.investigations.start_investigation(request))
        await asyncio.sleep(scheduled.duration_seconds)
        await deployment.retry_request(lambda x: x.investigations.cancel_investigation(started.id))


async def _run_investigations(schedule: FaultSchedule, deployment: Deployment) -> None:
    for scheduled in schedule.investigations:
        await _run_investigation(scheduled, deployment)


async def _run_sweep(schedule: FaultSchedule, deployment: Deployment, history: History) -> Sweep:
    await deployment.start_hosts()
    if schedule.partition_loop_count:
        await deployment.force_partitions(schedule.partition_loop_count)
    injector = ScheduleInjector(deployment, history, schedule.seed)
    changes = ChangeFaults(deployment, history, injector, schedule.seed)
    if schedule.change_faults:
        changes.start_services()

    async def run_with_faults(
        start_sweep: Awaitable[Sweep], faults: Sequence[Fault], start_time: float
    ) -> Sweep:
        for loop_id in schedule.watchdog_loops:
            deployment.loops[loop_id].start_watchdog()
        async with asyncio.TaskGroup() as injections:
            for fault in faults:
                injections.create_task(injector.inject_fault(fault, start_time))
            for change in schedule.change_faults:
                injections.create_task(changes.inject_change(change))
            sweep = await start_sweep
            if schedule.investigations and not sweep.diagnosis:
                injections.create_task(_run_investigations(schedule, deployment))
            if schedule.safety_faults:
                await SafetyFaults(deployment, history, injector, schedule.seed).run_faults(
                    schedule.safety_faults
                )
        await asyncio.sleep(RECOVERY_SECONDS)
        await deployment.retry_request(injector.tuner_faults.release_quarantines)
        for host in deployment.loops.values():
            host.kill_watchdog()
        await changes.wait_until_applied()
        deadline = start_time + MAX_SWEEP_HOURS * 3600
        sweep = await deployment.wait_for_sweep(sweep, deadline)
        await deployment.wait_for_retests(deadline)
        history.has_timed_out |= deployment.event_loop.now >= deadline
        return sweep

    async with asyncio.TaskGroup() as group:
        reader = group.create_task(history.read_maps(random.Random(f"{schedule.seed}/reader")))
        round_checker = group.create_task(history.round_overlaps.follow_rounds(deployment.store))
        sweep = await run_with_faults(deployment.start_sweep(), schedule.faults, 0.0)
        if schedule.diagnosis_faults and sweep.state is SweepState.COMPLETED:
            verdicts = await deployment.retry_request(export_verdicts)
            if senders := tuple(sorted({row.sender for row in verdicts if row.coupled})):
                diagnosis = start_diagnosis(deployment, DiagnosisRequest(senders=senders))
                sweep = await run_with_faults(diagnosis, schedule.diagnosis_faults, deployment.event_loop.now)
        reader.cancel()
        round_checker.cancel()
    deployment.plant.expire_pushes(deployment.event_loop.now)
    await history.record_map_read(deployment.retry_request(export_verdicts))
    return sweep
