"""Collect the receivers' requests that the loops' constraints allow in this round."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment import demand
from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, gather_rows, group_values, round_nearest
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.request import LoopConstraint, RoundRequest

UNLIMITED_PULSES = 1 << 30
MAX_CELLS = 1e6
MAX_HOLD_SLACK_FRACTION = 0.025


class Requests(NamedTuple):
    """Columns of `REQUEST_DTYPE`, with fleet-wide loop and channel indexes."""

    receivers: IntArray
    senders: IntArray
    channels: IntArray
    probes: IntArray
    is_first: NDArray[np.bool_]
    cell_counts: IntArray
    cells: FloatArray

    def select_rows(self, selection: NDArray[np.bool_]) -> "Requests":
        return self if selection.all() else Requests._make(column[selection] for column in self)


class RoundDemand:
    """The requests, and what each loop may do, for one round."""

    def __init__(self, fleet: FleetArrays, request: RoundRequest) -> None:
        self._fleet = fleet
        self.void_fraction = request.void_fraction
        self._read_constraints(request)
        self._read_payloads(request)
        self.lag_cells, self.pulse_cells, settling_cells = (
            np.minimum(self.channels[name] / fleet.cell_seconds, MAX_CELLS, dtype=float)
            for name in ("lag_seconds", "pulse_seconds", "settling_seconds")
        )
        self.settling_cells = round_nearest(settling_cells)

    def list_unavailable_neighbors(self, loops: IntArray) -> dict[int, tuple[str, ...]]:
        """Return `Hold.unavailable_loops` by loop index, for those of `loops` that have any."""
        owners, senders = gather_rows(self._fleet.senders, loops)
        is_selected = self.is_unavailable[senders]
        neighbors: dict[int, list[str]] = {}
        for loop, sender in np.column_stack([loops[owners[is_selected]], senders[is_selected]]).tolist():
            neighbors.setdefault(loop, []).append(self._fleet.loop_ids[sender])
        return {loop: tuple(loop_ids) for loop, loop_ids in neighbors.items()}

    def _read_constraints(self, request: RoundRequest) -> None:
        fleet, default = self._fleet, LoopConstraint()
        constraints = [request.constraints.get(loop_id, default) for loop_id in fleet.loop_ids]
        margins = fleet.margin_seconds + fleet.phase_seconds
        available_at = np.array([c.available_at for c in constraints], float)
        self.ready_at = np.maximum(available_at, request.earliest_start) + margins
        is_available = np.array([c.is_available for c in constraints], bool)
        self.is_unavailable = ~is_available & ~np.array([c.is_awaited for c in constraints], bool)
        # A round waits for ordinary rests, but not for a loop that is delayed for longer.
        is_available &= available_at <= request.earliest_start + fleet.settings.min_rest_seconds + margins
        window = request.latest_end - self.ready_at[is_available].max(initial=request.earliest_start)
        window -= fleet.cell_seconds + 1  # Waits are rounded up to cells, and the round's start to seconds.
        self.window_cells = window / fleet.cell_seconds
        budgets = np.minimum([c.remaining_hold_seconds for c in constraints], window)
        slack = np.minimum(request.hold_slack_seconds, MAX_HOLD_SLACK_FRACTION * fleet.max_hold_seconds)
        seconds = np.maximum(np.minimum(fleet.max_hold_seconds - slack, budgets) - margins, 0.0)
        self.cap_cells: IntArray = (seconds / fleet.cell_seconds + 1e-9).astype(np.int64) * is_available
        self.pulse_limits = np.array(
            [
                (UNLIMITED_PULSES if c.remaining_pulses is None else c.remaining_pulses) * c.can_send
                for c in constraints
            ],
            np.int64,
        )
        loops, locks = gather_rows(fleet.locks, np.arange(len(constraints)))
        blocked = [fleet.lock_indexes[r] for r in request.blocked_resources if r in fleet.lock_indexes]
        self.pulse_limits[loops[np.isin(locks, blocked)]] = 0
        is_reduced = np.array([c.amplitude < 1 for c in constraints], bool)[loops]
        self._violators_by_lock = group_values(locks[is_reduced], loops[is_reduced], len(fleet.lock_indexes))

    def _read_payloads(self, request: RoundRequest) -> None:
        fleet = self._fleet
        indexes, payloads = [], []
        for index, loop_id in enumerate(fleet.loop_ids):
            summary = request.demands.get(loop_id)
            if summary and summary.open_count and summary.sweep_id == request.sweep_id:
                payload = demand.decode_payload(summary.payload)
                if payload.layout_checksum == fleet.checksums[index]:
                    indexes.append(index)
                    payloads.append(payload)
        loops = np.array(indexes, np.int64)
        channel_count = int(fleet.channel_offsets[-1])
        has_payload = np.repeat(
            np.isin(np.arange(len(fleet.loop_ids)), loops), np.diff(fleet.channel_offsets)
        )
        self.channels = np.zeros(channel_count, demand.CHANNEL_DTYPE)
        self.channels[has_payload] = np.frombuffer(
            b"".join(p.channels for p in payloads), demand.CHANNEL_DTYPE
        )

        def read_table(
            parts: list[bytes], dtype: np.dtype[np.void]
        ) -> tuple[NDArray[np.void], IntArray, IntArray, IntArray]:
            rows = np.frombuffer(b"".join(parts), dtype)
            receivers = np.repeat(loops, [len(part) // dtype.itemsize for part in parts])
            senders = fleet.senders.values[fleet.senders.offsets[receivers] + rows["sender"]]
            return rows, receivers, senders, fleet.channel_offsets[receivers] + rows["channel"]

        rows, _, senders, channels = read_table([p.neighbors for p in payloads], demand.NEIGHBOR_DTYPE)
        is_required = ~self.is_unavailable[senders]
        rows, senders, channels = rows[is_required], senders[is_required], channels[is_required]
        self.required_neighbors = group_values(channels, senders, channel_count)
        # A loop whose push violated a guardrail may also do so by exploring, and end another sender's push.
        reached_channels, resources = gather_rows(fleet.channel_resources, np.arange(channel_count))
        owners, violators = gather_rows(self._violators_by_lock, resources)
        self.noisy_neighbors = group_values(
            np.concatenate([channels[rows["is_noisy"]], reached_channels[owners]]),
            np.concatenate([senders[rows["is_noisy"]], violators]),
            channel_count,
        )
        is_blocked = np.bincount(channels[self.cap_cells[senders] == 0], minlength=channel_count) > 0

        rows, receivers, senders, channels = read_table([p.requests for p in payloads], demand.REQUEST_DTYPE)
        cells = np.minimum(rows["seconds"] / fleet.cell_seconds, MAX_CELLS, dtype=float)
        probes, cell_counts = rows["probe"].astype(np.int64), rows["cell_count"].astype(np.int64)
        is_possible = (self.cap_cells[receivers] > 0) & ((self.cap_cells > 0) & (self.pulse_limits > 0))[
            senders
        ]
        is_possible &= (cell_counts == 0) | ~is_blocked[channels]
        # Retests clear nothing until the noise unit is known, which may take every neighbor's first look.
        is_unscreened = np.bincount(channels, rows["is_first"] & is_possible, channel_count) > 0
        is_possible &= rows["is_first"] | (self.channels["is_calibrated"] | ~is_unscreened)[channels]
        requests = Requests(receivers, senders, channels, probes, rows["is_first"].copy(), cell_counts, cells)
        self.requests = requests.select_rows(is_possible)
