"""Plan the next round from the receivers' requests."""

from collections.abc import Mapping

import numpy as np

from vantra.fleet.topology import Topology
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.experiments import assign_experiment_ids, build_experiments, shift_round
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.groups import group_requests, select_due_requests
from vantra.planning.rounds.jobs import shape_jobs
from vantra.planning.rounds.problem import build_problem
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.planning.rounds.schedule import NO_HOLD, UNSCHEDULED
from vantra.planning.rounds.search import compile_planner, search_schedule
from vantra.protocol.rounds import Hold, RoundPlan

__all__ = ["LoopConstraint", "RoundPlanner", "RoundRequest", "compile_planner", "shift_round"]


CALIBRATION_CELLS = 60


class RoundPlanner:
    def __init__(self, topology: Topology) -> None:
        self._fleet = FleetArrays(topology)

    def plan_round(self, request: RoundRequest) -> RoundPlan | None:
        """Return the next round, or None if the constraints allow no experiment."""
        demand = RoundDemand(self._fleet, request)
        due_requests = select_due_requests(self._fleet, demand.requests)
        plan = self._plan_requests(request, demand, due_requests)
        if plan is None and due_requests is not demand.requests:
            # The other requests would wait for work that is not feasible.
            return self._plan_requests(request, demand, demand.requests)
        return plan

    def _plan_requests(
        self, request: RoundRequest, demand: RoundDemand, requests: Requests
    ) -> RoundPlan | None:
        fleet, rng = self._fleet, np.random.default_rng(request.seed)
        requests, request_jobs = group_requests(fleet, demand, requests)
        if not len(request_jobs):
            return None
        jobs = shape_jobs(fleet, demand, requests, request_jobs)
        problem = build_problem(fleet, demand, requests, request_jobs, jobs)
        if problem is None:
            return None
        schedule = search_schedule(problem, rng)
        is_selected = schedule.starts != UNSCHEDULED
        is_served = is_selected[request_jobs]
        requests, request_jobs = requests.select_rows(is_served), request_jobs[is_served]
        hold_cells = self._add_calibration_holds(demand, requests, schedule.holds)
        loops = np.flatnonzero(hold_cells[:, 0] != NO_HOLD)
        times = hold_cells[loops] * fleet.cell_seconds
        origin = float(np.ceil((demand.ready_at[loops] - times[:, 0]).max()))
        times = origin + times - np.outer(fleet.phase_seconds[loops], [1, 0])

        # The holds are fixed here, before any train is drawn.
        experiment_ids = assign_experiment_ids(request.round_id, jobs, schedule.starts)
        confirmations, required_loops = self._list_confirmations(
            experiment_ids, demand, requests, request_jobs
        )
        unavailable_loops = demand.list_unavailable_neighbors(loops)
        holds = tuple(
            Hold(
                fleet.loop_ids[loop],
                start,
                end,
                confirmations.get(loop, ()),
                required_loops.get(loop, ()),
                unavailable_loops=unavailable_loops.get(loop, ()),
            )
            for loop, (start, end) in zip(loops.tolist(), times.tolist(), strict=True)
        )
        experiments = build_experiments(fleet, request, jobs, experiment_ids, schedule.starts, origin, rng)
        return RoundPlan(
            request.round_id, request.sweep_id, float(times.min()), float(times.max()), holds, experiments
        )

    def _add_calibration_holds(self, demand: RoundDemand, requests: Requests, holds: IntArray) -> IntArray:
        """Hold the neighbors of channels whose noise unit is unknown, where the limits allow."""
        channels, rows = np.unique(requests.channels, return_index=True)
        is_uncalibrated = ~demand.channels["is_calibrated"][channels]
        owners, neighbors = gather_rows(demand.required_neighbors, channels[is_uncalibrated])
        receiver_holds = holds[requests.receivers[rows[is_uncalibrated]][owners]]
        # On a single resource, neighbors that overlap this long do so during the same experiments.
        is_mixed = np.diff(self._fleet.channel_resources.offsets)[channels[is_uncalibrated]] > 1
        overlaps = np.minimum(holds[neighbors, 1], receiver_holds[:, 1]) - np.maximum(
            holds[neighbors, 0], receiver_holds[:, 0]
        )
        is_needed = is_mixed[owners] | (overlaps < CALIBRATION_CELLS)
        neighbors, receiver_holds = neighbors[is_needed], receiver_holds[is_needed]
        starts = reduce_groups(np.minimum, neighbors, receiver_holds[:, 0], holds[:, 0])
        ends = reduce_groups(np.maximum, neighbors, receiver_holds[:, 1], holds[:, 1])
        is_extended = (starts != NO_HOLD) & (ends - starts <= demand.cap_cells)
        was_held = holds[:, 0] != NO_HOLD
        is_extended &= was_held | (
            np.cumsum(is_extended & ~was_held) + was_held.sum() <= self._fleet.held_limit
        )
        return np.where(is_extended[:, None], np.column_stack([starts, ends]), holds)

    def _list_confirmations(
        self,
        experiment_ids: Mapping[int, list[str]],
        demand: RoundDemand,
        requests: Requests,
        request_jobs: IntArray,
    ) -> tuple[dict[int, tuple[str, ...]], dict[int, tuple[str, ...]]]:
        """Return `Hold.confirmations` and `Hold.required_loops` by loop index."""
        confirmations: dict[int, tuple[str, ...]] = {}
        required_loops: dict[int, tuple[str, ...]] = {}

        rows = np.column_stack([requests.receivers, requests.channels, request_jobs])[
            requests.cell_counts > 0
        ]
        for receiver, channel, job in rows.tolist():
            confirmations[receiver] = (*confirmations.get(receiver, ()), *experiment_ids[job])
            loops = {self._fleet.loop_ids[index] for index in demand.required_neighbors.list_row(channel)}
            required_loops[receiver] = tuple(sorted(loops.union(required_loops.get(receiver, ()))))
        return confirmations, required_loops
