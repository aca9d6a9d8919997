"""Runs an automatic investigation. Its rounds are those of any investigation, and give way to other work."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.investigations.runner import InvestigationRunner
from vantra.fleet.topology import Topology
from vantra.investigation import report, screens, search
from vantra.investigation.cases import Case, build_case
from vantra.investigation.ranking import Ranking, rank_neighbors
from vantra.investigation.recordings import Recording
from vantra.protocol.investigations import Investigation, Outcome, ReceiverFindings
from vantra.store.screening import load_screening

_BUDGET_REASON = (
    "The screening's budget for tests is spent, so the suspect is tested after the next sweep, "
    "or by `vantra investigate`."
)


class ScreenRunner(InvestigationRunner):
    wait_timeout_seconds = 0.0

    @property
    def _baseline(self) -> screens.Baseline:
        assert self._record.baseline
        return self._record.baseline

    async def _load_case(self, topology: Topology) -> Case:
        """While a noise is unexplained, the trials of loops on other resources are candidates too."""
        record, baseline = self._record, self._baseline
        self._rounds.measurement_hours = baseline.measurement_hours
        self._topology, self._declared = topology, build_case(topology, record.investigation.request)
        sender_ids = [x.suspect.sender for x in (record.planned_state or record.state).attempts]
        if record.observes_outside_loops:
            sender_ids += screens.list_outside_loops(topology, self._declared)
        return self._add_senders(sender_ids)

    def _add_senders(self, sender_ids: Sequence[str]) -> Case:
        outside_ids = tuple(x for x in sender_ids if x not in self._declared.senders)
        return build_case(self._topology, replace(self._record.investigation.request, senders=outside_ids))

    def _rank_neighbors(self, case: Case, recordings: Sequence[Recording]) -> Ranking:
        ranking = rank_neighbors(case, recordings)
        return screens.select_unmapped_suspects(self._baseline, self._declared.senders, ranking)

    async def _publish_ranking(self, case: Case) -> Ranking:
        ranking = await super()._publish_ranking(case)
        if not self._record.observes_outside_loops and screens.list_excess_noise(
            self._baseline, ranking.channels
        ):
            await self._save_record(replace(self._record, observes_outside_loops=True))
        return ranking

    async def _start_round(self, fleet: FleetVersion, case: Case, ranking: Ranking) -> str | None:
        """Only the oldest investigation starts tests, so at most one exceeds the budget for them."""
        step = self._select_step(case, ranking, case.senders)
        if isinstance(step, search.Tests) and not self._record.state.attempts:
            screening, _ = await load_screening(self._cluster.store)
            if screening.remaining_test_seconds <= 0:
                await self._conclude_search(case, ranking, _BUDGET_REASON)
                return None
            oldest_id = min(screening.running_ids, default=self._id)
            if oldest_id < self._id:
                return (
                    f"Waiting for investigation {oldest_id}, which has the first use of the budget for tests."
                )
        return await super()._start_round(fleet, case, ranking)

    def _select_step(
        self, case: Case, ranking: Ranking, holdable_ids: Collection[str]
    ) -> search.Search | search.Tests | None:
        return screens.select_step(case, self._baseline, self._record.state, ranking)

    def _select_fallback(self, ranking: Ranking, holdable_ids: Collection[str]) -> None:
        return None

    async def _build_round_case(self, case: Case, step: search.Search | search.Tests | None) -> Case:
        """An outside loop is held or claimed only for its own test."""
        if isinstance(step, search.Tests):
            return self._add_senders([x.suspect.sender for x in (*step.trains, *step.holds)])
        return (await self._load_case(self._topology))._replace(requested_senders=())

    async def _conclude_search(self, case: Case, ranking: Ranking, stall_reason: str = "") -> None:
        state, receiver = self._record.state, case.receiver.id
        outcome = screens.select_outcome(self._baseline, state, ranking)
        if outcome is Outcome.INCOMPLETE:
            detail = stall_reason or "The screen has shown no harm beyond the map."
        elif outcome is Outcome.UNEXPLAINED:
            detail = f"{receiver} varies far more than in the sweep, and no loop's trials explain that."
        elif outcome is Outcome.CAUSE_FOUND:
            found = self._record.investigation.findings
            recurring = (
                x for x in screens.list_recurring_findings(self._baseline, ranking) if x not in found
            )
            await self._update_investigation(findings=(findings := (*found, *recurring)))
            detail = f"{receiver} is harmed by {report.join_names([y for x in findings for y in x.senders])}."
        else:
            detail = f"{report.describe_outcome(case, state, ranking, outcome)} {stall_reason}".rstrip()
        await self._finish_investigation(outcome, detail)

    def _has_result(self, investigation: Investigation) -> bool:
        return bool(investigation.outcome and investigation.channels)

    def _merge_findings(self, previous: ReceiverFindings, investigation: Investigation) -> ReceiverFindings:
        """It replaces only what a screen measures."""
        merged = report.merge_findings(previous, replace(investigation, outcome=None))
        kept = (x for x in previous.excess_noise if x.basis != "operating_point")
        excess = screens.list_excess_noise(self._baseline, investigation.channels)
        is_unconfirmed = investigation.outcome is Outcome.UNCONFIRMED
        spiking = screens.list_spiking_channels(self._baseline, investigation.channels)
        return replace(
            merged,
            unexplained_channels=(*(x for x in previous.unexplained_channels if x.unexplained), *spiking),
            excess_noise=(*kept, *excess),
            suspects=tuple(x for x in investigation.ranking if is_unconfirmed and x.effect is not None),
        )
