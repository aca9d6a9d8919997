"""Which loops a sweep goes on without, and the measurements that their return, or a new loop, starts."""

import asyncio
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from vantra.clock import sleep_for
from vantra.coordinator.sweeps.context import ClusterState, SweepContext, run_until_first_returns
from vantra.coordinator.sweeps.new_loops import save_full_sweep, wait_for_batch
from vantra.coordinator.sweeps.operations import build_started_control
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.planning.sweeps.blocking import TRANSIENT_TIMEOUT_SECONDS
from vantra.planning.sweeps.ledger import SweepLedger
from vantra.planning.sweeps.rules import GRACE_TRIALS
from vantra.protocol.records import VoidReason
from vantra.protocol.sweeps import NEW_LOOPS_ACTOR, RETURN_ACTOR, PairScope, Sweep, SweepProgress, SweepState
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.interface import Compare
from vantra.store.sweeps import Absence, require_commit

MIN_GRACE_SECONDS = 30.0  # Event-loop time.
RETURN_CHECK_TRIALS = 4
MIN_RETEST_ROUND_COUNT = 2  # A look and a confirmation.
MAX_RETEST_LOOP_COUNT = 4000  # Their ids, of up to 128 bytes, must fit the control record.


def _merge_spans(span: tuple[float, float], other: tuple[float, float] | None) -> tuple[float, float]:
    return (min(span[0], other[0]), max(span[1], other[1])) if other else span


class LoopAbsences:
    """`record_presence` must listen to `Presence`. Records are durable; timers restart on failover."""

    def __init__(self, cluster: ClusterState) -> None:
        self.has_other_writers = False  # Owners in other processes record absences too.
        self._cluster = cluster
        self._span_guards: list[Compare] = []  # An owner must not overwrite a span that the leader has added.
        self._records: dict[str, Absence] = {}
        self._started_at = cluster.service_clock.get_time()
        self._disconnected_at: dict[str, float] = {}  # Of offline loops.
        self._reconnected_at: dict[str, float] = {}
        self._return_counts: Counter[str] = Counter()  # Since the last full sweep ended.
        self._vetoing_loops: set[str] = set()
        self._known_spans: dict[str, set[tuple[float, float]]] = {}  # By online loop.
        self._unsaved_spans: dict[str, tuple[float, float]] = {}
        self._has_unsaved_spans = asyncio.Event()

    def record_presence(self, loop_id: str) -> None:
        if not self._cluster.presence.is_online(loop_id):
            self._disconnected_at.setdefault(loop_id, self._cluster.service_clock.get_time())
        elif self._disconnected_at.pop(loop_id, None) is not None:
            self._reconnected_at[loop_id] = self._cluster.service_clock.get_time()
        if self._cluster.presence.get_veto(loop_id):
            self._vetoing_loops.add(loop_id)
        elif loop_id in self._vetoing_loops:  # A veto that keeps returning must stay lifted for longer too.
            self._vetoing_loops.remove(loop_id)
            self._reconnected_at[loop_id] = self._cluster.service_clock.get_time()
        known_spans = self._known_spans.pop(loop_id, set())
        if spans := set(self._cluster.presence.list_unseen_spans(loop_id)):
            self._known_spans[loop_id] = spans
        for span in spans - known_spans:
            self._unsaved_spans[loop_id] = _merge_spans(span, self._unsaved_spans.get(loop_id))
            self._has_unsaved_spans.set()

    async def load_records(self) -> None:
        self._records, self._span_guards = await self._cluster.sweeps.repository.load_absences(), []

    async def synchronize_records(self) -> None:
        if self.has_other_writers:
            guard = await self._cluster.sweeps.repository.load_span_guard()
            await self.load_records()
            self._span_guards = [guard]

    def list_unavailable_loops(
        self, context: SweepContext, loop_ids: Collection[str]
    ) -> dict[str, UndecidedReason]:
        presence, now = self._cluster.presence, self._cluster.service_clock.get_time()
        disconnected_before = now - self._compute_grace_seconds(context)
        rest_limit = now + context.fleet.topology.settings.min_rest_seconds + TRANSIENT_TIMEOUT_SECONDS
        reasons, join_times = {}, context.fleet.record.join_times
        for loop_id in loop_ids:
            if loop_id in context.excluded_loops:
                reasons[loop_id] = UndecidedReason.LOOP_EXCLUDED
            elif presence.is_online(loop_id):
                if not presence.get_available_at(loop_id) <= rest_limit:
                    reasons[loop_id] = UndecidedReason.OWNER_VETO
            elif presence.online_count:  # Otherwise the agents probably cannot reach the service.
                is_recorded = loop_id in self._records and not self._records[loop_id].has_returned
                # The agent of a loop that has just joined gets the same time to connect.
                since = max(
                    self._disconnected_at.get(loop_id, self._started_at), join_times.get(loop_id, 0.0)
                )
                if is_recorded or since <= disconnected_before:
                    reasons[loop_id] = UndecidedReason.LOOP_OFFLINE
        return reasons

    async def save_absences(self, context: SweepContext, sweep: Sweep, loop_ids: Collection[str]) -> None:
        """Call before a pair or a round depends on the absence of `loop_ids`."""
        absence = Absence(sweep.id)
        await self._save_records(
            context,
            {
                x: absence
                for x in loop_ids
                if x not in self._records
                or (sweep.kind == "full" and replace(self._records[x], unseen_span=None) != absence)
            },
            self._span_guards,
        )

    async def close_sweep(
        self, context: SweepContext, sweep: Sweep, ledger: SweepLedger, remaining_seconds: float
    ) -> None:
        """No push follows a cancelled sweep, or one whose pushes a reviewed plan has bounded.

        `remaining_seconds` is the time to the sweep's deadline, which a retest must not simply extend.
        """
        settings = context.fleet.topology.settings
        min_retest_seconds = MIN_RETEST_ROUND_COUNT * (settings.max_hold_seconds + settings.min_rest_seconds)
        if sweep.kind == "full":
            self._return_counts.clear()
            await save_full_sweep(self._cluster, context, sweep)
        if sweep.state is SweepState.CANCELLING or sweep.has_plan:
            loop_ids = [x for x, absence in self._records.items() if absence.sweep_id == sweep.id]
            loop_ids += self._list_retested_loops(sweep)
            await self._save_records(context, dict.fromkeys(loop_ids))
        elif sweep.kind == "full" and remaining_seconds < min_retest_seconds:
            loop_ids = [x for x, absence in self._records.items() if absence.has_returned]
            await self._save_records(context, dict.fromkeys(loop_ids))
        elif sweep.kind == "full":
            # A backoff or a duplicate process has no record, but verdicts may name the loop.
            loop_ids = [x for x in ledger.list_recovered_loops() if x not in self._records]
            await self._save_records(context, dict.fromkeys(loop_ids, Absence(sweep.id, has_returned=True)))
        if not (sweep.state is SweepState.CANCELLING or sweep.has_plan):
            has_time = sweep.kind == "full" and remaining_seconds >= min_retest_seconds
            await self._save_vetoes(context, sweep, ledger, includes_lifted=has_time)

    async def _save_vetoes(
        self, context: SweepContext, sweep: Sweep, ledger: SweepLedger, includes_lifted: bool
    ) -> None:
        """Record the loops whose last hold was vetoed, if their agents report when a veto ends."""
        vetoes = (True, False) if includes_lifted else (True,)
        loop_ids = [
            loop_id
            for loop_id, account in ledger.accounts.items()
            if account.hold_failures.last_reason is VoidReason.OWNER_VETO
            and self._cluster.presence.get_veto(loop_id) in vetoes
        ]
        await self._save_records(context, dict.fromkeys(loop_ids, Absence(sweep.id)))

    def list_returned_loops(self, context: SweepContext) -> list[str]:
        """Return the loops for `measure_returned_loops`. A return during a retest waits for its end."""
        sweep = context.control.active_sweep
        if self._unsaved_spans:
            return list(self._unsaved_spans)[:MAX_RETEST_LOOP_COUNT]
        if sweep and sweep.state is SweepState.CANCELLING:
            return []
        if sweep and sweep.kind == "retest":
            return self._list_retested_loops(sweep)
        return [
            loop_id
            for loop_id, absence in self._records.items()
            if not (sweep and absence.has_returned) and self._has_returned(context, loop_id)
        ][:MAX_RETEST_LOOP_COUNT]

    async def wait_for_return(self, context: SweepContext) -> None:
        batches = [] if context.control.active_sweep else [self._record_new_loops(context)]
        await run_until_first_returns(self._poll_returns(context), *batches)

    async def follow_returns(self, context: SweepContext, receivers: SweepReceivers) -> None:
        """Open the pairs of returned loops beside the rounds of a full sweep, until cancelled."""
        while True:
            await self._poll_returns(context)
            await self.resume_returned_loops(context, receivers)

    async def resume_returned_loops(self, context: SweepContext, receivers: SweepReceivers) -> None:
        if self._unsaved_spans:
            await self._save_spans(context)
        if loop_ids := self.list_returned_loops(context):
            await self.measure_returned_loops(context, receivers, loop_ids)

    async def _record_new_loops(self, context: SweepContext) -> None:
        """The loops of a batch count as absent, so that their pairs are measured once they are online."""
        times, cursor = await wait_for_batch(self._cluster, context)
        absence = Absence(context.control.sweep.id if context.control.sweep else 0)
        await self._save_records(
            context, {x: replace(self._records.get(x, absence), placed_at=time) for x, time in times.items()}
        )
        require_commit(await self._cluster.sweeps.repository.save_new_loop_cursor(cursor, context.compares))

    async def _poll_returns(self, context: SweepContext) -> None:
        if not (self._records or context.control.active_sweep):
            await self._has_unsaved_spans.wait()
        interval_seconds = RETURN_CHECK_TRIALS * context.fleet.topology.settings.trial_seconds
        while not self.list_returned_loops(context):
            await sleep_for(self._cluster.service_clock, interval_seconds)
            await self.synchronize_records()

    async def measure_returned_loops(
        self, context: SweepContext, receivers: SweepReceivers, loop_ids: list[str]
    ) -> None:
        """Open the pairs that `loop_ids` concern in the active sweep, or else start a retest that will."""
        topology, sweep = context.fleet.topology, context.control.active_sweep
        if self._unsaved_spans:
            await self._save_spans(context)
            return
        spans = {x: span for x in loop_ids if (span := self._records[x].unseen_span)}
        times = {x: time for x in loop_ids if (time := self._records[x].placed_at)}
        pairs = await receivers.load_returned_pairs(topology, loop_ids, spans, times)
        if pairs and not sweep:
            await self._start_retest(
                context, loop_ids, sum(map(len, pairs.values())), NEW_LOOPS_ACTOR if times else RETURN_ACTOR
            )
            return
        if sweep:
            await receivers.resume_pairs(topology, sweep, pairs)
        absence = Absence(sweep.id, has_returned=True) if sweep and sweep.kind == "full" else None
        await self._save_records(context, dict.fromkeys(loop_ids, absence))

    async def _save_spans(self, context: SweepContext) -> None:
        """No push follows a cancelled sweep, or one whose pushes a reviewed plan has bounded."""
        spans, sweep = dict(self._unsaved_spans), context.control.sweep
        if sweep and not sweep.has_plan and sweep.state is not SweepState.CANCELLED:
            records = {
                x: replace(self._records.get(x, Absence(sweep.id)), unseen_span=span)
                for x, span in spans.items()
            }
            await self._save_records(context, records, has_new_spans=True)
        self._unsaved_spans = {x: span for x, span in self._unsaved_spans.items() if span != spans.get(x)}
        if not self._unsaved_spans:
            self._has_unsaved_spans.clear()

    async def _start_retest(
        self, context: SweepContext, loop_ids: list[str], pair_count: int, actor: str
    ) -> None:
        now, scope = self._cluster.service_clock.get_time(), PairScope(tuple(loop_ids))
        control = build_started_control(context.control, context.fleet, now, actor, scope)
        # The pairs themselves may not fit the control record, so the next step selects them again.
        sweep = control.sweep and replace(
            control.sweep, progress=SweepProgress(pair_count, pair_count, counted_at=now)
        )
        control = replace(control, sweep=sweep, pending_scope=None)
        require_commit(await self._cluster.sweeps.repository.save_control(control, context.compares))

    def _list_retested_loops(self, sweep: Sweep) -> list[str]:
        """Return the loops for which `sweep` was started, and whose pairs it has not opened yet."""
        loop_ids = sweep.scope.loops if sweep.scope and sweep.is_for_returned_loops else ()
        return [x for x in loop_ids if x in self._records and self._records[x].sweep_id < sweep.id]

    def _has_returned(self, context: SweepContext, loop_id: str) -> bool:
        """A loop that keeps leaving must stay connected for twice as long each time."""
        presence, now = self._cluster.presence, self._cluster.service_clock.get_time()
        delay_seconds = self._compute_grace_seconds(context) * (2.0 ** self._return_counts[loop_id] - 1)
        return loop_id not in context.fleet.topology.loops or (
            loop_id not in context.excluded_loops
            and presence.is_online(loop_id)
            and loop_id not in presence.duplicated_loops
            and not presence.get_veto(loop_id)
            and presence.get_available_at(loop_id) <= now + context.fleet.topology.settings.min_rest_seconds
            and self._reconnected_at.get(loop_id, self._started_at) + delay_seconds <= now
        )

    def _compute_grace_seconds(self, context: SweepContext) -> float:
        trial_seconds = context.fleet.topology.settings.trial_seconds
        return max(GRACE_TRIALS * trial_seconds, MIN_GRACE_SECONDS * self._cluster.service_clock.speed)

    async def _save_records(
        self,
        context: SweepContext,
        records: Mapping[str, Absence | None],
        compares: Sequence[Compare] = (),
        has_new_spans: bool = False,
    ) -> None:
        """A record keeps its `unseen_span` until it is deleted."""
        records = dict(records)
        for loop_id, absence in records.items():
            if absence and (span := self._records.get(loop_id, absence).unseen_span):
                records[loop_id] = replace(absence, unseen_span=_merge_spans(span, absence.unseen_span))
        await self._cluster.sweeps.repository.save_absences(
            records, [*context.compares, *compares], has_new_spans
        )
        for loop_id, absence in records.items():
            previous = self._records.pop(loop_id, None)
            if absence:
                self._records[loop_id] = absence
            if previous and not previous.has_returned and (absence is None or absence.has_returned):
                self._return_counts[loop_id] += 1
