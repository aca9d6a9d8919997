"""Plan the next round from the receivers' requests."""

from collections import defaultdict
from collections.abc import Mapping
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.fleet.topology import Topology
from vantra.leasing.rules import iterate_free_indexes
from vantra.planning.rounds.account import attribute_held_time
from vantra.planning.rounds.admission import admit_requests
from vantra.planning.rounds.alignment import (
    exclude_widened_trains,
    list_aligned_loops,
    release_aligned_loops,
    reserve_aligned_loops,
    select_aligned_trains,
)
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.experiments import assign_experiment_ids, build_experiments, shift_round
from vantra.planning.rounds.false_alarms import lend_budget, list_grants
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.groups import group_requests, select_due_requests
from vantra.planning.rounds.held_limit import mark_fitting_requests
from vantra.planning.rounds.jobs import Jobs, shape_jobs
from vantra.planning.rounds.long_pushes import defer_long_pushes
from vantra.planning.rounds.passes import draw_passes, interleave_trains
from vantra.planning.rounds.problem import build_problem
from vantra.planning.rounds.rationing import ration_requests
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.planning.rounds.saturation import batch_held_trains, replace_sizing_trains
from vantra.planning.rounds.schedule import NO_HOLD, UNSCHEDULED
from vantra.planning.rounds.search import search_schedule
from vantra.planning.rounds.washout_filling import fill_washouts
from vantra.protocol.rounds import Hold, RoundPlan

__all__ = ["LoopConstraint", "RoundPlanner", "RoundRequest", "compile_planner", "shift_round"]


def _find_main_resources(requests: Requests, request_jobs: IntArray, jobs: Jobs) -> IntArray:
    """Return the resource of each job whose requests all have the same one, else -1."""
    highest = reduce_groups(
        np.maximum, request_jobs, requests.resources, np.zeros(len(jobs.senders), np.int64)
    )
    return np.where(
        reduce_groups(np.minimum, request_jobs, requests.resources, highest) == highest, highest, -1
    )


class RoundPlanner:
    def __init__(self, topology: Topology) -> None:
        self._fleet = FleetArrays(topology)

    def plan_round(self, request: RoundRequest) -> RoundPlan | None:
        """Return the next round, or None if the constraints allow no experiment."""
        fleet, rng = self._fleet, np.random.default_rng(request.seed)
        fleet.set_held_limit(request.held_limit)
        demand = RoundDemand(fleet, request)
        due_requests = select_due_requests(fleet, demand, ration_requests(fleet, demand, demand.requests))
        due_requests = defer_long_pushes(demand, due_requests)
        admitted_demand, requests = admit_requests(fleet, demand, due_requests, rng)
        plan = self._plan_requests(request, admitted_demand, requests, rng)
        if plan is None and requests is not demand.requests:
            # The other requests would wait for work that is not feasible.
            requests = demand.requests.select_rows(mark_fitting_requests(fleet, demand, demand.requests))
            plan = self._plan_requests(request, demand, requests, rng)
        if plan is None and (has_washout := (requests.washout_cells > 0) & (requests.cell_counts == 0)).any():
            # A dwell time can widen a train until it fits only without the washout of the look that joins it.
            plan = self._plan_requests(request, demand, requests.select_rows(~has_washout), rng)
        return plan

    def _plan_requests(
        self, request: RoundRequest, demand: RoundDemand, requests: Requests, rng: np.random.Generator
    ) -> RoundPlan | None:
        fleet = self._fleet
        if not len(requests.senders):
            return None
        requests = select_aligned_trains(
            fleet, demand, lend_budget(fleet, request.false_alarm_funds, requests)
        )
        requests = batch_held_trains(fleet, demand, requests)
        keys = group_requests(fleet, demand, requests)
        requests = replace_sizing_trains(fleet, demand, requests, keys)
        jobs, request_jobs = shape_jobs(fleet, demand, requests, keys)
        del keys
        requests = exclude_widened_trains(requests, request_jobs, jobs)
        requests, request_jobs = fill_washouts(fleet, demand, requests, request_jobs, jobs, rng)
        funds = request.false_alarm_funds
        requests, request_jobs = interleave_trains(fleet, demand, funds, requests, request_jobs, jobs)
        if (
            result := build_problem(fleet, demand, reserve_aligned_loops(fleet, requests), request_jobs, jobs)
        ) is None:
            return None
        problem, feasible_jobs = result
        free_indexes = iterate_free_indexes(fleet.settings, request.blocked_resources)
        if free_count := len(list(islice(free_indexes, len(jobs.senders)))):
            problem = problem._replace(push_limit=free_count)
        schedule = search_schedule(problem, _find_main_resources(requests, request_jobs, jobs), rng)
        del problem, result
        starts = np.full(len(jobs.senders), UNSCHEDULED)
        starts[feasible_jobs] = schedule.starts[jobs.leaders[feasible_jobs]]
        schedule = schedule._replace(starts=starts)
        is_selected = schedule.starts != UNSCHEDULED
        is_served = is_selected[request_jobs]
        requests, request_jobs = requests.select_rows(is_served), request_jobs[is_served]
        schedule = release_aligned_loops(fleet, demand, requests, request_jobs, jobs, schedule)
        hold_cells = schedule.holds
        loops = np.flatnonzero(hold_cells[:, 0] != NO_HOLD)
        times = hold_cells[loops] * fleet.cell_seconds
        origin = float(np.ceil((demand.ready_at[loops] - times[:, 0]).max()))
        times = origin + times - np.outer(fleet.phase_seconds[loops], [1, 0])

        # The holds are fixed here, before any train or slot is drawn.
        experiment_ids = assign_experiment_ids(request.round_id, jobs, schedule.starts)
        confirmations, required_loops = self._list_confirmations(
            experiment_ids, demand, requests, request_jobs, hold_cells[:, 0] != NO_HOLD
        )
        unavailable_loops = demand.list_unavailable_neighbors(loops)
        covariates = self._list_covariates(demand, requests, hold_cells)
        retested_senders = self._list_retested_senders(requests)
        grants = list_grants(fleet, funds, requests, jobs.slot_counts[request_jobs] > 0)
        holds = tuple(
            Hold(
                fleet.loop_ids[loop],
                start,
                end,
                confirmations.get(loop, ()),
                required_loops.get(loop, ()),
                tuple(sorted(covariates[loop].union(unavailable_loops.get(loop, ())))),
                unavailable_loops.get(loop, ()),
                retested_senders=tuple(sorted(retested_senders[loop])),
                false_alarm_grants=grants[loop],
            )
            for loop, (start, end) in zip(loops.tolist(), times.tolist(), strict=True)
        )
        aligned_loops = list_aligned_loops(fleet, demand, requests, request_jobs, jobs, schedule)
        experiments = build_experiments(
            fleet, request, jobs, experiment_ids, schedule.starts, origin, rng, aligned_loops
        )
        experiments = draw_passes(fleet, jobs, experiment_ids, experiments, rng)
        seconds = attribute_held_time(fleet, demand, requests, request_jobs, jobs, schedule)
        start, end = float(times.min()), float(times.max())
        return RoundPlan(request.round_id, request.sweep_id, start, end, holds, experiments, seconds)

    def _list_retested_senders(self, requests: Requests) -> dict[int, set[str]]:
        """Return `Hold.retested_senders` by loop index."""
        rows, senders = np.flatnonzero(~requests.is_first & (requests.cell_counts == 0)), defaultdict(set)
        for receiver, sender in np.column_stack([requests.receivers[rows], requests.senders[rows]]).tolist():
            senders[receiver].add(self._fleet.loop_ids[sender])
        return senders

    def _list_covariates(
        self, demand: RoundDemand, requests: Requests, holds: IntArray
    ) -> dict[int, set[str]]:
        """Return, by loop index, the neighbors whose trials it needs during its hold."""
        channels, covariates = np.unique(requests.channels), defaultdict(set)
        for neighbors, max_held_fraction in ((demand.covariates, 1.0), (demand.surveyed_neighbors, 0.6)):
            owners, senders = gather_rows(neighbors, channels)
            receivers = self._fleet.channel_loops[channels[owners]]
            (starts, ends), (other_starts, other_ends) = holds[receivers].T, holds[senders].T
            overlaps = np.minimum(ends, other_ends) - np.maximum(starts, other_starts)
            for loop, sender in np.column_stack([receivers, senders])[
                overlaps < max_held_fraction * (ends - starts)
            ].tolist():
                covariates[loop].add(self._fleet.loop_ids[sender])
        return covariates

    def _list_confirmations(
        self,
        experiment_ids: Mapping[int, list[str]],
        demand: RoundDemand,
        requests: Requests,
        request_jobs: IntArray,
        is_held: NDArray[np.bool_],
    ) -> tuple[dict[int, tuple[str, ...]], dict[int, tuple[str, ...]]]:
        """Return `Hold.confirmations` and `Hold.required_loops` by loop index."""
        confirmations: dict[int, tuple[str, ...]] = {}
        required_loops: dict[int, set[str]] = defaultdict(set)
        loop_ids, (rows, relays) = self._fleet.loop_ids, demand.list_bystanders(requests)
        for receiver, loop in np.column_stack([requests.receivers[rows], relays])[is_held[relays]].tolist():
            required_loops[receiver].add(loop_ids[loop])
        rows, required = demand.list_required_loops(requests)
        for receiver, loop in np.column_stack([requests.receivers[rows], required]).tolist():
            required_loops[receiver].add(loop_ids[loop])
        is_listed = (requests.cell_counts > 0) | requests.is_sizing_pulse
        for receiver, job in np.column_stack(
            [requests.receivers[is_listed], request_jobs[is_listed]]
        ).tolist():
            confirmations[receiver] = (*confirmations.get(receiver, ()), *experiment_ids[job])
        return confirmations, {receiver: tuple(sorted(x)) for receiver, x in required_loops.items()}


def compile_planner() -> None:
    """Compile or load all of the planner's kernels by planning a round for two loops."""
    loops = tuple(Loop(name, ("r",), (Channel("c"),), {"p": Parameter(0.0, 1.0, 2.0)}) for name in "ab")
    topology = Topology(Fleet((Resource("r"),), loops))
    demands = {x: summarize_demand(topology, open_pairs(topology, x, None, 1)) for x in topology.loops}
    RoundPlanner(topology).plan_round(
        RoundRequest(round_id=1, sweep_id=1, earliest_start=0.0, demands=demands)
    )
