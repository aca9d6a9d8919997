"""What the driver needs of the work that a sweep does: deciding pairs, or diagnosing them."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import Protocol

from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import RoundRequest
from vantra.planning.sweeps.workload import Workload
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.sweeps import Sweep, SweepProgress
from vantra.protocol.verdicts import ReceiverDemand, UndecidedReason


class PairWork(Protocol):
    has_progress: asyncio.Event

    def select_open_demands(self, topology: Topology) -> dict[str, ReceiverDemand]: ...

    def add_pair_counts(
        self, progress: SweepProgress, sweep_id: int, scope_size: int | None
    ) -> SweepProgress: ...

    async def synchronize_demands(self) -> None: ...

    async def rebuild_demands(self, topology: Topology, receiver_ids: Sequence[str]) -> None: ...

    async def update_hold_caps(self, topology: Topology) -> None: ...

    async def update_lag_policies(self, topology: Topology, is_final: bool) -> bool: ...

    async def load_open_senders(self, receiver_ids: Sequence[str]) -> dict[str, list[str]]: ...

    async def abandon_pairs(
        self, topology: Topology, reasons: Mapping[str, Mapping[str, UndecidedReason]]
    ) -> None: ...

    async def abandon_all_pairs(self, topology: Topology, reason: UndecidedReason) -> None: ...


class Planner(Protocol):
    def plan_round(self, request: RoundRequest) -> RoundPlan | None: ...


class Workloads(Protocol):
    def measure_workload(self, demands: Mapping[str, ReceiverDemand]) -> Workload: ...

    def select_infeasible_pairs(
        self,
        demands: Mapping[str, ReceiverDemand],
        workload: Workload,
        usable_seconds: float,
        hold_budgets: Mapping[str, float],
    ) -> dict[str, dict[str, UndecidedReason]]: ...


class SenderPlanner(Planner, Workloads, Protocol):
    pass


class SenderWork(PairWork, Protocol):
    """A diagnosis."""

    def create_planner(self, topology: Topology) -> SenderPlanner: ...

    async def load_senders(self, sweep: Sweep, fleet_version: int, request: DiagnosisRequest) -> None: ...
