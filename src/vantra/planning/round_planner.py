"""Plan the next round from the receivers' requests."""

import numpy as np
from msgspec.structs import replace

from vantra.experiment.trains import draw_pulses
from vantra.fleet.topology import Topology
from vantra.planning.round_arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.round_demand import Requests, RoundDemand
from vantra.planning.round_fleet import FleetArrays
from vantra.planning.round_groups import group_requests
from vantra.planning.round_jobs import Jobs, shape_jobs
from vantra.planning.round_problem import build_problem
from vantra.planning.round_redundancy import add_redundancy, shift_experiment
from vantra.planning.round_request import LoopConstraint, RoundRequest
from vantra.planning.round_schedule import NO_HOLD, UNSCHEDULED
from vantra.planning.round_search import compile_planner, search_schedule
from vantra.protocol.rounds import Experiment, Hold, Pulse, RoundPlan, TrainDesign

__all__ = ["LoopConstraint", "RoundPlanner", "RoundRequest", "compile_planner", "shift_round"]


CALIBRATION_CELLS = 60


class RoundPlanner:
    def __init__(self, topology: Topology) -> None:
        self._fleet = FleetArrays(topology)

    def plan_round(self, request: RoundRequest) -> RoundPlan | None:
        """Return the next round, or None if the constraints allow no experiment."""
        fleet, rng = self._fleet, np.random.default_rng(request.seed)
        demand = RoundDemand(fleet, request)
        requests, request_jobs = group_requests(fleet, demand)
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
        confirmations, required_loops = self._list_confirmations(
            request.round_id, demand, requests, request_jobs
        )
        holds = tuple(
            Hold(fleet.loop_ids[loop], start, end, confirmations.get(loop, ()), required_loops.get(loop, ()))
            for loop, (start, end) in zip(loops.tolist(), times.tolist(), strict=True)
        )
        selected = np.flatnonzero(is_selected)
        selected = selected[np.argsort(schedule.starts[selected], kind="stable")]
        experiments = self._build_experiments(request, jobs, selected, schedule.starts, origin, rng)
        plan = RoundPlan(
            request.round_id, request.sweep_id, float(times.min()), float(times.max()), holds, experiments
        )
        return add_redundancy(plan, fleet, demand, request.latest_end, rng) if request.expects_voids else plan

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
        self, round_id: int, demand: RoundDemand, requests: Requests, request_jobs: IntArray
    ) -> tuple[dict[int, tuple[str, ...]], dict[int, tuple[str, ...]]]:
        """Return `Hold.confirmations` and `Hold.required_loops` by loop index."""
        confirmations: dict[int, tuple[str, ...]] = {}
        required_loops: dict[int, tuple[str, ...]] = {}

        rows = np.column_stack([requests.receivers, requests.channels, request_jobs])[
            requests.cell_counts > 0
        ]
        for receiver, channel, job in rows.tolist():
            confirmations[receiver] = (*confirmations.get(receiver, ()), f"{round_id}-{job}")
            loops = {self._fleet.loop_ids[index] for index in demand.required_neighbors.list_row(channel)}
            required_loops[receiver] = tuple(sorted(loops.union(required_loops.get(receiver, ()))))
        return confirmations, required_loops

    def _build_experiments(
        self,
        request: RoundRequest,
        jobs: Jobs,
        selected: IntArray,
        starts: IntArray,
        origin: float,
        rng: np.random.Generator,
    ) -> tuple[Experiment, ...]:
        """Build the experiments of the `selected` jobs, which are in order of their starts."""
        fleet, cell_seconds = self._fleet, self._fleet.cell_seconds
        free_cells = [0] * min(fleet.settings.max_concurrent_pushes or 0, len(selected))
        experiments = []
        columns = (
            selected,
            starts[selected],
            rng.integers(2, size=len(selected)),
            *(c[selected] for c in jobs),
        )
        for row in np.column_stack(columns).tolist():
            job, cell, rotation, sender, probe_mask, lead, width, gap, pulse_count, cell_count, length = row
            start = origin + (cell + lead) * cell_seconds
            probes = [probe for probe in range(probe_mask.bit_length()) if probe_mask >> probe & 1]
            train = TrainDesign(start, width * cell_seconds, cell_count, probes[0]) if cell_count else None
            if train:
                pulses = draw_pulses(train, rng)
            else:
                pulse_starts = (start + index * (width + gap) * cell_seconds for index in range(pulse_count))
                pulses = tuple(
                    Pulse(time, time + width * cell_seconds, probes[index % len(probes)])
                    for index, time in enumerate(pulse_starts, rotation)
                )
            concurrency_index = free_cells.index(min(free_cells)) if free_cells else None
            if concurrency_index is not None:
                free_cells[concurrency_index] = cell + length
            loop_id = fleet.loop_ids[sender]
            amplitude = request.constraints.get(loop_id, LoopConstraint()).amplitude
            experiments.append(
                Experiment(f"{request.round_id}-{job}", loop_id, pulses, amplitude, train, concurrency_index)
            )
        return tuple(experiments)


def shift_round(plan: RoundPlan, seconds: float) -> RoundPlan:
    """Return `plan` delayed by `seconds`."""
    holds = tuple(replace(hold, start=hold.start + seconds, end=hold.end + seconds) for hold in plan.holds)
    experiments = tuple(shift_experiment(experiment, seconds) for experiment in plan.experiments)
    return replace(
        plan, start=plan.start + seconds, end=plan.end + seconds, holds=holds, experiments=experiments
    )
