"""What an operator can do with sweeps, on any node. The leader's `SweepDriver` carries it out."""

import asyncio
from collections.abc import Callable
from contextlib import aclosing

import msgspec
from msgspec.structs import replace

from vantra.coordinator.audit import MAX_TEXT_LENGTH, AuditLog
from vantra.coordinator.fleet_registry import FleetRegistry, FleetVersion
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import ActiveRound, RoundFeed
from vantra.coordinator.tasks import RunBlocking
from vantra.experiment.round_outline import RoundOutline
from vantra.fleet.topology import Topology
from vantra.planning.sweep_calendar import AVOIDED_START_COUNT, SweepCalendar
from vantra.planning.sweeps.deadline import advance_progress
from vantra.planning.sweeps.idling import explain_idling
from vantra.planning.sweeps.requests import convert_plan, validate_measurement_hours, validate_policy
from vantra.planning.sweeps.rules import LoopLimit
from vantra.planning.sweeps.scope import merge_scopes, validate_scope
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.sweeps import (
    DEFAULT_DEADLINE_SECONDS,
    SCHEDULE_ACTOR,
    SERVICE_ACTORS,
    ConflictError,
    DailyInterval,
    PairScope,
    Sweep,
    SweepPlan,
    SweepPolicy,
    SweepProgress,
    SweepState,
    SweepStatus,
)
from vantra.protocol.verdicts import DAY_SECONDS
from vantra.protocol.views import HeldLoop
from vantra.store.history import HistoryRepository
from vantra.store.interface import Compare, Delete, Put, Store, StoreError, StoreFullError
from vantra.store.mirror import RETRY_SECONDS, follow_prefix
from vantra.store.side_diagnoses import list_side_diagnoses, list_state_writes, load_side_diagnosis
from vantra.store.sweeps import (
    CONTROL_CODEC,
    CONTROL_KEY,
    SweepControl,
    SweepRepository,
    build_progress_put,
    list_progress_deletes,
)

MAX_CONTROL_BYTES = 700_000
MAX_DEADLINE_SECONDS = 366 * 24 * 3600
MAX_SCHEDULE_DELAY_SECONDS = 6 * 3600.0  # A scheduled start that is missed by more is skipped.


def build_started_control(
    control: SweepControl,
    fleet: FleetVersion,
    now: float,
    actor: str,
    scope: PairScope | None = None,
    has_plan: bool = False,
    deadline_seconds: float | None = None,
    measurement_hours: tuple[DailyInterval, ...] = (),
) -> SweepControl:
    """Return `control` with a new sweep: a retest of `scope`, or else a full sweep."""
    if actor in SERVICE_ACTORS:
        measurement_hours = measurement_hours or control.policy.measurement_hours or ()
    sweep = Sweep(
        control.next_sweep_id,
        "retest" if scope else "full",
        SweepState.RUNNING,
        now,
        actor,
        fleet.version,
        scope,
        has_plan,
        progress=SweepProgress(counted_at=now),
        deadline_seconds=select_deadline(control.policy, deadline_seconds),
        measurement_hours=measurement_hours,
    )
    busy_since = find_busy_since(control, now)
    return replace(
        control,
        sweep=sweep,
        is_opened=scope is not None,
        pending_scope=scope,
        busy_since=busy_since,
        incident_scope=None,
    )


def find_busy_since(control: SweepControl, now: float) -> float:
    """Return the time since which retests and diagnoses have postponed any scheduled start, or else `now`."""
    last = control.sweep
    if last is None or (last.finished_at or now) <= now - MAX_SCHEDULE_DELAY_SECONDS:
        return now
    return control.busy_since or last.started_at


def record_scheduled_start(control: SweepControl, now: float, unix_offset: float) -> SweepControl:
    """Return `control` with the time at which a scheduled sweep that starts `now` can first measure."""
    start, _ = build_schedule_calendar(control.policy, unix_offset).find_window(now) or (now, now)
    return replace(control, scheduled_starts=(*control.scheduled_starts, start)[-AVOIDED_START_COUNT:])


def build_schedule_calendar(policy: SweepPolicy, unix_offset: float) -> SweepCalendar:
    return SweepCalendar(policy, unix_offset, policy.measurement_hours or ())


def find_scheduled_start(control: SweepControl, unix_offset: float, earliest: float) -> float | None:
    """Return the start of the next scheduled sweep from `earliest` on, or None without a schedule."""
    return build_schedule_calendar(control.policy, unix_offset).find_varied_start(
        control.scheduled_after, earliest, control.scheduled_starts, control.earliest_scheduled_start
    )


def skip_scheduled_starts(control: SweepControl, unix_offset: float, until: float) -> SweepControl:
    """Return `control` without the scheduled starts up to `until`. One that is varied to later remains."""
    # A start is less than a day after its weekly time.
    start = find_scheduled_start(control, unix_offset, until)
    is_pending = start is not None and start < until + DAY_SECONDS
    skipped_until = start - DAY_SECONDS if start and is_pending else until
    return replace(control, scheduled_after=max(control.scheduled_after, skipped_until))


def select_deadline(policy: SweepPolicy, deadline_seconds: float | None) -> float:
    return deadline_seconds or policy.deadline_seconds or DEFAULT_DEADLINE_SECONDS


def _cancel_sweep(sweep: Sweep, progress: SweepProgress | None, now: float) -> Sweep:
    """Return the final record of a sweep whose open pairs a full sweep takes over."""
    progress = progress or sweep.progress
    progress = replace(
        progress,
        open_count=0,
        not_measured_count=progress.open_count,
        waiting_for={},
        counted_at=None,
        expected_end_at=None,
        deadline_at=None,
        awaited_time=None,
    )
    return replace(sweep, state=SweepState.CANCELLED, outcome="cancelled", finished_at=now, progress=progress)


def _require_no_sweep(active: Sweep | None) -> None:
    if active:
        raise ConflictError(f"sweep {active.id} is {active.state}: wait for it to finish, or cancel it")


def validate_deadline(topology: Topology, seconds: float) -> None:
    if not topology.settings.max_hold_seconds <= seconds <= MAX_DEADLINE_SECONDS:
        raise ValueError(
            f"deadline_seconds is {seconds:g}: must be from max_hold_seconds "
            f"({topology.settings.max_hold_seconds:g}) to {MAX_DEADLINE_SECONDS} (a year)"
        )


def validate_join(
    sweep: Sweep | None, deadline_seconds: float | None, measurement_hours: tuple[DailyInterval, ...]
) -> None:
    """Raise `ConflictError` if a retest cannot join the active `sweep`."""
    if sweep is None:
        return
    if sweep.diagnosis:
        raise ConflictError(f"sweep {sweep.id} is a diagnosis: retest when it has finished")
    if sweep.state is SweepState.CANCELLING:
        raise ConflictError(f"sweep {sweep.id} is cancelling: retest when it has finished")
    has_other_hours = measurement_hours not in ((), sweep.measurement_hours)
    if deadline_seconds not in (None, sweep.deadline_seconds) or has_other_hours:
        raise ConflictError(
            f"the retest would join sweep {sweep.id}, which has its own deadline_seconds and "
            "measurement_hours: omit them, or retest when it has finished"
        )


def describe_retest_delay(control: SweepControl) -> str | None:
    """Return what a retest that starts now would wait for or share its rounds with."""
    sweep, sentences = control.active_sweep, []
    if sweep and sweep.state is SweepState.PAUSED:
        sentences.append(f"It joins sweep {sweep.id}, which is paused, and waits until that is resumed.")
    elif sweep:
        sentences.append(f"It joins sweep {sweep.id}, and may take as long, because they share their rounds.")
    if diagnosis_id := control.side_diagnosis_id:
        sentences.append(f"It waits for diagnosis {diagnosis_id} on the resources that both need.")
    return " ".join(sentences) or None


class SweepService:
    """Raises `ValueError` for invalid input, `LookupError` for an unknown id, and `ConflictError`."""

    def __init__(
        self,
        store: Store,
        fleets: FleetRegistry,
        rounds: RoundFeed,
        clock: ServiceClock,
        audit: AuditLog,
        run_blocking: RunBlocking,
        list_stopped_resources: Callable[[Topology], frozenset[str]] = lambda _: frozenset(),
    ) -> None:
        self.repository = SweepRepository(store)
        self._store = store
        self._history = HistoryRepository(store)
        self._fleets = fleets
        self._rounds = rounds
        self._clock = clock
        self._audit = audit
        self._run_blocking = run_blocking
        self._list_stopped_resources = list_stopped_resources

    async def start_sweep(
        self,
        actor: str = "",
        plan: SweepPlan | None = None,
        deadline_seconds: float | None = None,
        measurement_hours: tuple[DailyInterval, ...] = (),
    ) -> Sweep:
        """Start a full sweep. It replaces a retest that the service has started for returned or new loops."""
        while True:
            control, guard = await self.repository.load_control()
            if (active := control.active_sweep) and not active.is_for_returned_loops:
                _require_no_sweep(active)
            now = self._clock.get_time()  # The sweep covers every loop that has joined by then.
            fleet = await self._fleets.load_current()
            if not fleet.version:
                raise ConflictError("the cluster has no fleet: run 'vantra fleet apply' first")
            if deadline_seconds is not None:
                validate_deadline(fleet.topology, deadline_seconds)
            limits = await self._run_blocking(convert_plan, fleet.topology, plan) if plan else None
            validate_measurement_hours(control.policy, measurement_hours, self._clock.get_time())
            if active:
                progress, _ = await self.repository.load_progress()
                control = replace(control, replaced_sweep=_cancel_sweep(active, progress, now))
            control = build_started_control(
                control, fleet, now, actor, None, bool(plan), deadline_seconds, measurement_hours
            )
            if actor == SCHEDULE_ACTOR:
                control = record_scheduled_start(control, now, self._clock.get_unix_offset())
            detail = plan.fleet_digest if plan else ""
            audit_put = self._build_audit_put(actor, "start_sweep", control.sweep, detail)
            if control.sweep and await self._save_control(
                control, [guard], [audit_put, *list_progress_deletes()], limits
            ):
                return control.sweep

    async def find_scheduled_start(self, weekly_time: float) -> float:
        """Return when a sweep that is scheduled for `weekly_time` would start."""
        control, _ = await self.repository.load_control()
        calendar = build_schedule_calendar(control.policy, self._clock.get_unix_offset())
        return calendar.vary_start(weekly_time, control.scheduled_starts)

    async def start_diagnosis(self, request: DiagnosisRequest, actor: str) -> Sweep:
        """Start the sweep for a `request` that `DiagnosisService` has validated, beside any active one."""
        while True:
            control, guard = await self.repository.load_control()
            _require_no_sweep(await self.load_active_diagnosis(control))
            if actor in SERVICE_ACTORS:
                _require_no_sweep(control.active_sweep)
            fleet = await self._fleets.load_current()
            started = build_started_control(control, fleet, self._clock.get_time(), actor)
            assert started.sweep
            is_side = control.active_sweep is not None
            sweep = replace(started.sweep, kind="retest", diagnosis=request, is_side_diagnosis=is_side)
            writes: list[Put | Delete] = [self._build_audit_put(actor, "start_diagnosis", sweep, request)]
            if is_side:
                control = replace(control, side_diagnosis_id=sweep.id, last_side_diagnosis_id=sweep.id)
                writes += list_state_writes(sweep)
            else:
                control = replace(started, sweep=sweep, is_opened=True)
            if await self._save_control(control, [guard], writes):
                return sweep

    async def load_active_diagnosis(self, control: SweepControl) -> Sweep | None:
        sweep = control.active_sweep
        return sweep if sweep and sweep.diagnosis else await self._load_side_diagnosis(control)

    async def _load_side_diagnosis(self, control: SweepControl) -> Sweep | None:
        sweep_id = control.side_diagnosis_id
        return (await load_side_diagnosis(self._store, sweep_id))[0] if sweep_id else None

    async def retest_pairs(
        self,
        scope: PairScope,
        actor: str = "",
        deadline_seconds: float | None = None,
        measurement_hours: tuple[DailyInterval, ...] = (),
    ) -> Sweep:
        """Collect fresh evidence for `scope`: in the active sweep, or else in a new one of kind "retest"."""
        fleet = await self._fleets.load_current()
        await self._run_blocking(validate_scope, fleet.topology, scope)
        if deadline_seconds is not None:
            validate_deadline(fleet.topology, deadline_seconds)
        while True:
            control, guard = await self.repository.load_control()
            if (sweep := control.active_sweep) is None:
                now = self._clock.get_time()
                validate_measurement_hours(control.policy, measurement_hours, self._clock.get_time())
                control = build_started_control(
                    control, fleet, now, actor, scope, False, deadline_seconds, measurement_hours
                )
            else:
                validate_join(sweep, deadline_seconds, measurement_hours)
                sweep = replace(sweep, scope=sweep.scope and merge_scopes(sweep.scope, scope))
                control = replace(
                    control,
                    sweep=sweep,
                    pending_scope=merge_scopes(control.pending_scope, scope),
                    incident_scope=merge_scopes(control.incident_scope, scope),
                )
            audit_put = self._build_audit_put(actor, "retest_pairs", control.sweep, scope)
            if control.sweep and await self._save_control(control, [guard], [audit_put]):
                return control.sweep

    async def pause_sweep(self, actor: str = "", sweep_id: int | None = None) -> Sweep:
        """End the current holds and pushes, and keep their evidence."""
        return await self._set_state(SweepState.PAUSED, actor, "pause_sweep", sweep_id)

    async def resume_sweep(self, actor: str = "", sweep_id: int | None = None) -> Sweep:
        return await self._set_state(SweepState.RUNNING, actor, "resume_sweep", sweep_id)

    async def cancel_sweep(self, actor: str = "", sweep_id: int | None = None) -> Sweep:
        """End the sweep, and keep its verdicts."""
        return await self._set_state(SweepState.CANCELLING, actor, "cancel_sweep", sweep_id)

    async def get_policy(self) -> SweepPolicy:
        return (await self.repository.load_control())[0].policy

    async def set_policy(
        self, policy: SweepPolicy, actor: str = "", expected: SweepPolicy | None = None
    ) -> SweepPolicy:
        """With `expected`, raise `ConflictError` unless that is the policy being replaced."""
        topology = (await self._fleets.load_current()).topology
        while True:
            control, guard = await self.repository.load_control()
            previous, now = control.policy, self._clock.get_time()
            if expected not in (None, previous) and policy != previous:
                raise ConflictError("the schedule has changed since it was read: repeat the command")
            validate_policy(topology, policy, previous, now)
            if control.active_sweep:
                validate_measurement_hours(policy, control.active_sweep.measurement_hours, now)
            if policy.measurement_hours == ():
                policy = replace(policy, measurement_hours=msgspec.UNSET)
            validate_measurement_hours(policy, policy.measurement_hours or (), self._clock.get_time())
            if policy.deadline_seconds is not msgspec.UNSET:
                validate_deadline(topology, policy.deadline_seconds)
            if (policy.schedule, policy.timezone) != (previous.schedule, previous.timezone):
                control = replace(control, scheduled_after=now)
            elif policy != previous:  # New blackouts must not move a pending start into the past.
                start = find_scheduled_start(control, self._clock.get_unix_offset(), now)
                if start is not None and start < now + DAY_SECONDS:
                    control = replace(control, earliest_scheduled_start=now)
            writes: list[Put | Delete] = [self._build_audit_put(actor, "set_schedule", None, policy)]
            progress, progress_guard = await self.repository.load_progress()
            if sweep := control.active_sweep:
                calendar = SweepCalendar(previous, self._clock.get_unix_offset(), sweep.measurement_hours)
                writes.append(build_progress_put(advance_progress(progress or sweep.progress, calendar, now)))
            if await self._save_control(replace(control, policy=policy), [guard, progress_guard], writes):
                return policy

    async def _load_current_control(self) -> SweepControl:
        """The stored forecast may be older than the planned rounds, or than the present."""
        control = await self.repository.load_control_with_progress()
        if not (sweep := control.active_sweep) or (end := sweep.progress.expected_end_at) is None:
            return control
        round_ends = (x.end for x in self._list_sweep_rounds())
        progress = replace(sweep.progress, expected_end_at=max(end, self._clock.get_time(), *round_ends))
        return replace(control, sweep=replace(sweep, progress=progress))

    def _list_sweep_rounds(self) -> list[RoundOutline]:
        return [
            x.outline for x in self._rounds.rounds.values() if not (x.is_cancelled or x.outline.priority_id)
        ]

    async def get_sweep(self, sweep_id: int) -> Sweep:
        control = await self._load_current_control()
        for sweep in (control.sweep, control.replaced_sweep):
            if sweep and sweep.id == sweep_id:
                return sweep
        side_diagnosis, _ = await load_side_diagnosis(self._store, sweep_id)
        return side_diagnosis or (await self._history.load_record(sweep_id))[0].sweep

    async def list_sweeps(self) -> list[Sweep]:
        """Return the active sweep and the retained ones, newest first."""
        control = await self._load_current_control()
        sweeps = {x.id: x for x in (control.active_sweep, control.replaced_sweep) if x}
        sweeps |= {record.sweep.id: record.sweep for record in await self._history.list_records()}
        sweeps |= {x.id: x for x in await list_side_diagnoses(self._store)}
        return [sweeps[sweep_id] for sweep_id in sorted(sweeps, reverse=True)]

    async def wait_until_finished(self, sweep_id: int) -> Sweep:
        while True:
            try:
                async with aclosing(follow_prefix(self._store, CONTROL_KEY)) as updates:
                    async for _ in updates:
                        if (sweep := await self.get_sweep(sweep_id)).state.is_finished:
                            return sweep
            except StoreError:
                await asyncio.sleep(RETRY_SECONDS)

    async def get_status(self) -> SweepStatus:
        control = await self._load_current_control()
        loop_count = len((await self._fleets.load_current()).topology.loops)
        pending_changes = await self._fleets.load_pending_changes()
        unix_offset, now = self._clock.get_unix_offset(), self._clock.get_time()
        window_start, _ = SweepCalendar(control.policy, unix_offset).find_window(now) or (now, now)
        plans = self._list_sweep_rounds()
        next_round_at, idle_reason = min((x.start for x in plans if x.start > now), default=None), None
        if (sweep := control.active_sweep) and not any(x.start <= now < x.end for x in plans):
            idle_reason, next_round_at = explain_idling(
                sweep, control.policy, unix_offset, now, next_round_at
            )
        return SweepStatus(
            now,
            loop_count,
            sum(self._count_held_loops(active_round, now) for active_round in self._rounds.rounds.values()),
            control.sweep,
            find_scheduled_start(control, unix_offset, now),
            window_start if window_start > now else None,
            next_round_at,
            idle_reason,
            pending_changes,
            await self._load_side_diagnosis(control),
        )

    def list_held_loops(self) -> list[HeldLoop]:
        """Return the holds that the current rounds plan for this moment and no stop ends, by loop id."""
        now = self._clock.get_time()
        held_loops = (x for y in self._rounds.rounds.values() for x in self._list_current_holds(y, now))
        return sorted(held_loops, key=lambda held_loop: held_loop.loop)

    def _list_current_holds(self, active_round: ActiveRound, now: float) -> list[HeldLoop]:
        topology, outline = active_round.fleet.topology, active_round.outline
        stopped = self._list_stopped_resources(topology)
        return [
            HeldLoop(loop_id, outline.id, start, end)
            for loop_id, start, end in (() if active_round.is_cancelled else outline.iterate_holds(now))
            if not stopped or stopped.isdisjoint(topology.loops[loop_id].resources)
            if loop_id not in active_round.preempted_loops
        ]

    def _count_held_loops(self, active_round: ActiveRound, now: float) -> int:
        has_cancellation = active_round.is_cancelled or active_round.preempted_loops
        if has_cancellation or self._list_stopped_resources(active_round.fleet.topology):
            return len(self._list_current_holds(active_round, now))
        return active_round.outline.count_holds(now)

    async def _set_state(self, state: SweepState, actor: str, action: str, sweep_id: int | None) -> Sweep:
        """With `sweep_id`, raise `ConflictError` unless that is the active sweep."""
        while True:
            control, guard = await self.repository.load_control()
            side_id = control.side_diagnosis_id
            if side_id and (sweep_id == side_id or not (sweep_id or control.active_sweep)):
                if changed := await self._set_side_state(side_id, state, actor, action):
                    return changed
                continue
            if (sweep := control.active_sweep) is None:
                raise ConflictError("no sweep is active")
            if sweep_id not in (None, sweep.id):
                raise ConflictError(
                    f"id is {sweep_id}, but the active sweep is {sweep.id}: nothing was changed"
                )
            if sweep.state is SweepState.CANCELLING and state is not SweepState.CANCELLING:
                raise ConflictError(f"sweep {sweep.id} is cancelling, so it cannot become {state}")
            control = replace(control, sweep=replace(sweep, state=state))
            audit_put = self._build_audit_put(actor, action, sweep, "")
            try:
                is_saved = sweep.state is state or await self.repository.save_control(
                    control, [guard], None, [audit_put]
                )
            except StoreFullError:
                is_saved = await self.repository.set_state_by_deletion(state, guard)
            if is_saved:
                return replace(sweep, state=state, progress=(await self.get_sweep(sweep.id)).progress)

    async def _set_side_state(
        self, sweep_id: int, state: SweepState, actor: str, action: str
    ) -> Sweep | None:
        """Return None if the record has changed meanwhile."""
        sweep, guard = await load_side_diagnosis(self._store, sweep_id)
        if sweep and sweep.state is state:
            return sweep
        if not sweep or sweep.state not in (SweepState.RUNNING, SweepState.PAUSED):
            raise ConflictError(f"sweep {sweep_id} is ending, so it cannot become {state}")
        sweep = replace(sweep, state=state)
        writes = [*list_state_writes(sweep), self._build_audit_put(actor, action, sweep, "")]
        return sweep if await self._store.commit([guard], writes) else None

    def _build_audit_put(self, actor: str, action: str, sweep: Sweep | None, detail: object) -> Put:
        text = detail if isinstance(detail, str) else msgspec.json.encode(detail).decode()
        return self._audit.build_put(actor, action, str(sweep.id) if sweep else "", text[:MAX_TEXT_LENGTH])

    async def _save_control(
        self,
        control: SweepControl,
        compares: list[Compare],
        operations: list[Put | Delete],
        limits: dict[str, LoopLimit] | None = None,
    ) -> bool:
        if (byte_count := len(CONTROL_CODEC.encode(control))) > MAX_CONTROL_BYTES:
            raise ValueError(
                f"the ids in the policy and in pending retests take {byte_count:,} bytes: "
                f"the limit is {MAX_CONTROL_BYTES:,}"
            )
        return await self.repository.save_control(control, compares, limits, operations) is not None
