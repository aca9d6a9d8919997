"""Collect the receivers' requests that the loops' constraints allow in this round."""

import copy
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from vantra.experiment import demand
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import MIN_CELL_COUNT
from vantra.fleet.probes import MAX_DEFAULT_PROBE_COUNT
from vantra.fleet.validation import MAX_PROBES_PER_LOOP
from vantra.planning.rounds.arrays import (
    IntArray,
    RaggedArray,
    compute_offsets,
    gather_rows,
    group_values,
    iterate_row_slices,
    reduce_groups,
    round_nearest,
    round_up,
    sort_distinct,
)
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.protocol.verdicts import UNMAPPED_PRIORITY

UNLIMITED_PULSES = 1 << 30
MAX_CELLS = 1e6
MAX_HOLD_SLACK_FRACTION = 0.025
BATCH_SIZE = 500_000  # Bounds the temporary arrays, which take hundreds of bytes per request.
LATE_FRACTION = 0.75  # Of the time to the deadline; with less left, a sweep starts to hurry.
LOCK_DUTY_FRACTION = 0.7  # Of the time, for which a lock can be busy. Rests and references take the rest.
SATURATED_LOCK_PRICE = 30.0  # A cell of a saturated lock costs as much as this many loops holding for it.
# With more lateness no train waits, so that the couplings are on the map if time runs out.
MAX_WAITING_LATENESS = 0.45
# More rounds without a verdict suggest that endless retests keep the trains waiting, so lateness begins.
MAX_UNPRODUCTIVE_ROUND_COUNT = 8
# Carried pairs have no current verdict, so they come first. This last part of the time to the deadline is
# shared, so that pairs that never finish cannot keep all others from being measured.
SHARED_DEADLINE_FRACTION = 1 / 4
# A round is at most this long unless a job needs more, so that results guide the next one.
MAX_ROUND_CELLS = 480
PROBE_KEY_COUNT = max(MAX_PROBES_PER_LOOP, MAX_DEFAULT_PROBE_COUNT)
# A response is within 5% of its end after this many lags, and a wider pulse then mainly averages noise.
SATURATING_LAG_COUNT = 3
AVERAGING_CELLS = 8  # About as long as that pays under drift.


class Requests(NamedTuple):
    """Columns of `REQUEST_DTYPE`, with fleet-wide loop and channel indexes.

    A large fleet has 10 million rows, so the integers have at most 32 bits. Widen them to compute a key.
    """

    receivers: IntArray
    senders: IntArray
    channels: IntArray
    probes: IntArray
    is_first: NDArray[np.bool_]
    is_partial: NDArray[np.bool_]
    deficits: NDArray[np.float32]
    cell_counts: IntArray
    min_cell_counts: IntArray
    width_cells: IntArray
    lag_cells: IntArray
    gain_rows: IntArray  # In `RoundDemand.gains`.
    cells: FloatArray  # About how long it takes if it is served alone.
    resources: IntArray  # One through which the sender reaches the channel.
    is_carried: NDArray[np.bool_]  # An earlier sweep left the pair open, and it comes first.
    washout_cells: IntArray  # For which the sender and the receiver hold before the sender's first pulse.
    rule_ids: NDArray[np.uint8]
    priorities: IntArray  # See `ReceiverDemand.pair_priorities`.
    is_urgent: NDArray[np.bool_]  # It does not wait to be shared by more.
    ration_weights: NDArray[np.float32]  # Scales its progress. 0 unless its sender's time is rationed.
    holds_relays: NDArray[np.bool_]  # It is a train for which all loops on the channel's resources hold.
    grants: NDArray[np.float32]  # The false-alarm budget for which a confirmation is sized.
    may_borrow: NDArray[np.bool_]  # It can be shorter with a larger grant.
    is_returning: NDArray[np.bool_]  # See `DemandPayload.returning_suspects`.
    is_paired: NDArray[np.bool_]  # See `DemandPayload.paired_trains`.
    is_aligned: NDArray[np.bool_]  # It `holds_relays`, except for the loops that can align their trials.
    reference_cells: IntArray  # If not 0, the receiver holds only for this last part of the washout.
    is_sizing_pulse: NDArray[np.bool_]  # It has replaced a sizing train; see `saturation`.
    is_washout_optional: NDArray[np.bool_]  # See `DemandPayload.first_washouts`.

    @property
    def probe_keys(self) -> IntArray:
        """Equal for the requests of one sender and probe."""
        return np.asarray(self.senders.astype(np.int64) * PROBE_KEY_COUNT + self.probes)

    def compute_sender_washouts(self, loop_count: int) -> IntArray:
        """Return the longest washout by sender. All of its jobs follow it, or they would interrupt it."""
        return reduce_groups(np.maximum, self.senders, self.washout_cells, np.zeros(loop_count, np.int64))

    def select_rows(self, selection: NDArray[np.bool_]) -> "Requests":
        return self if selection.all() else Requests._make(column[selection] for column in self)

    def iterate_batches(self, jobs: IntArray) -> Iterator[tuple["Requests", IntArray]]:
        """Yield about `BATCH_SIZE` rows and their `jobs` at a time, for consecutive ranges of senders."""
        if len(jobs) <= BATCH_SIZE:
            yield self, jobs
            return
        batches = (np.cumsum(np.bincount(self.senders)) // BATCH_SIZE).astype(np.int16)[self.senders]
        for batch in range(batches.max() + 1):
            if len(rows := np.flatnonzero(batches == batch)):
                yield Requests._make(column[rows] for column in self), jobs[rows]


def _narrow_integers(values: NDArray[Any]) -> IntArray:
    return values.astype(np.int16 if values.itemsize == 1 else np.int32)


@compile_kernel
def _find_shared_resources(
    locks: RaggedArray, resources: RaggedArray, senders: IntArray, channels: IntArray
) -> IntArray:
    shared = np.zeros(len(senders), np.int64)
    for row in range(len(senders)):
        for lock in range(locks.offsets[senders[row]], locks.offsets[senders[row] + 1]):
            for entry in range(resources.offsets[channels[row]], resources.offsets[channels[row] + 1]):
                if resources.values[entry] == locks.values[lock]:
                    shared[row] = locks.values[lock]
    return shared


class RoundDemand:
    """The requests, and what each loop may do, for one round."""

    def __init__(self, fleet: FleetArrays, request: RoundRequest) -> None:
        self._fleet = fleet
        self.void_fraction = request.void_fraction
        self.untolerated_void_fraction = request.untolerated_void_fraction
        self.hazard_per_cell = request.hazard_per_second * fleet.cell_seconds
        # For which a lock can be busy until the deadline.
        self.remaining_cells = max(LOCK_DUTY_FRACTION * request.remaining_seconds / fleet.cell_seconds, 1.0)
        self.lock_prices = SATURATED_LOCK_PRICE * fleet.is_saturated  # By sender.
        # By loop: it holds for the trains whose bystanders exceed the held limit; see `train_cohort`.
        self.is_train_member: NDArray[np.bool_] | None = None
        self._read_constraints(request)
        self._read_payloads(request)
        # By sender, from 0 to 1: how much the sweep's duration matters more than its held time.
        self.lateness = self._compute_lateness(request)

    def estimate_pulse_cells(self, requests: Requests) -> FloatArray:
        """Return the width of one useful pulse for each request, however many pulses it needs."""
        widths = SATURATING_LAG_COUNT * self.lag_cells + AVERAGING_CELLS
        return np.asarray(np.minimum(requests.cells, widths[requests.channels]))

    def mark_urgent_requests(self, requests: Requests) -> NDArray[np.bool_]:
        """Mark the requests that do not wait to be shared by more."""
        is_late = (self.lateness > MAX_WAITING_LATENESS)[requests.senders]
        return np.asarray(requests.is_urgent | requests.is_carried | is_late & (requests.cell_counts > 0))

    def restrict_holds(
        self, requests: Requests, is_restricted: NDArray[np.bool_], may_hold: NDArray[np.bool_]
    ) -> "RoundDemand":
        """Return a copy for a round that serves only `requests`.

        The channels that `is_restricted` marks do without the noisy neighbors that `may_hold` does not.
        """
        restricted, loops = copy.copy(self), self._fleet.channel_loops
        channels, noisy = gather_rows(self.noisy_neighbors, np.arange(len(loops)))
        is_held = may_hold[noisy] | ~is_restricted[channels]
        restricted.noisy_neighbors = group_values(channels[is_held], noisy[is_held], len(loops))
        cells = np.bincount(requests.channels, requests.cells, len(loops))
        restricted.hold_shares = cells / np.bincount(loops, cells + 1e-9)[loops]
        return restricted

    def restrict_relays(self, is_member: NDArray[np.bool_]) -> "RoundDemand":
        """Return a copy with `is_train_member`."""
        restricted = copy.copy(self)
        restricted.is_train_member = is_member
        return restricted

    def list_required_loops(self, requests: Requests) -> tuple[IntArray, IntArray]:
        """Return (request index, loop) for each train and each neighbor that must hold for it.

        An aligned train has its level beside any relay. So on a saturated lock, where many pairs stay open
        for days, it holds only those required neighbors that show a response or await a first look. So
        does a sizing pulse, which counts only if it leaves the size unchanged.
        """
        trains, loop_count = (
            np.flatnonzero((requests.cell_counts > 0) | requests.is_sizing_pulse),
            len(self.can_align),
        )
        owners, loops = gather_rows(self.required_neighbors, requests.channels[trains])
        rows = trains[owners]
        may_align = requests.is_aligned[rows] & self._fleet.is_saturated[requests.senders[rows]]
        if not (is_optional := may_align & self.can_align[loops] | requests.is_sizing_pulse[rows]).any():
            return rows, loops
        channels, neighbors = gather_rows(self.covariates, np.arange(len(self.channels)))
        channels = np.append(channels, self.requests.channels[self.requests.is_first])
        neighbors = np.append(neighbors, self.requests.senders[self.requests.is_first])
        keys = requests.channels[rows].astype(np.int64) * loop_count + loops
        is_held = ~is_optional | np.isin(keys, channels * loop_count + neighbors)
        return rows[is_held], loops[is_held]

    def list_possible_relays(self, requests: Requests) -> tuple[IntArray, IntArray]:
        """Return those of `list_bystanders` that hold for their trains."""
        rows, loops = self.list_bystanders(requests)
        is_held = ~(requests.is_aligned[rows] & self.can_align[loops])
        if self.is_train_member is not None:
            is_held &= self.is_train_member[loops] | (np.bincount(rows)[rows] < self._fleet.held_limit)
        return rows[is_held], loops[is_held]

    def list_bystanders(self, requests: Requests) -> tuple[IntArray, IntArray]:
        """Return (request index, loop) for each train that `holds_relays` and each loop that can hold.

        A clearance bounds the effect of one loop, but a train detects the sum of all that react to it.
        """
        fleet, trains = self._fleet, np.flatnonzero(requests.holds_relays)
        owners, resources = gather_rows(fleet.channel_resources, requests.channels[trains])
        entries, loops = gather_rows(fleet.senders_by_lock, resources)
        rows = trains[owners[entries]]
        is_kept = (self.cap_cells[loops] > 0) & (loops != requests.receivers[rows])
        return np.divmod(sort_distinct((rows * len(fleet.loop_ids) + loops)[is_kept]), len(fleet.loop_ids))

    def list_unavailable_neighbors(self, loops: IntArray) -> dict[int, tuple[str, ...]]:
        """Return `Hold.unavailable_loops` by loop index, for those of `loops` that have any."""
        owners, senders = gather_rows(self._fleet.senders, loops)
        is_selected = self.is_unavailable[senders]
        neighbors: dict[int, list[str]] = {}
        for loop, sender in np.column_stack([loops[owners[is_selected]], senders[is_selected]]).tolist():
            neighbors.setdefault(loop, []).append(self._fleet.loop_ids[sender])
        return {loop: tuple(loop_ids) for loop, loop_ids in neighbors.items()}

    def estimate_lock_cells(self, requests: Requests, groups: IntArray, group_count: int) -> FloatArray:
        """Return the lock time of each of `groups`, whose requests for one probe share their pulses."""
        keys = 2 * (groups.astype(np.int64) * PROBE_KEY_COUNT + requests.probes) + (requests.cell_counts > 0)
        # A need of more than a hold is too uncertain to count.
        cells = np.minimum(requests.cells, self.cap_cells[requests.receivers]) + 1
        cells = reduce_groups(np.maximum, keys, cells, np.zeros(2 * PROBE_KEY_COUNT * group_count))
        return np.asarray(cells.reshape(-1, 2 * PROBE_KEY_COUNT).sum(axis=1))

    def sum_lock_loads(self, requests: Requests) -> FloatArray:
        """Return the time that `requests` need of each lock."""
        fleet = self._fleet
        cells = self.estimate_lock_cells(requests, requests.senders, len(fleet.loop_ids))
        senders, locks = gather_rows(fleet.locks, np.arange(len(cells)))
        return np.asarray(np.bincount(locks, cells[senders], len(fleet.lock_indexes)), float)

    def _compute_lateness(self, request: RoundRequest) -> FloatArray:
        """A sender is late near the deadline, while rounds decide nothing, or while a lock is overloaded."""
        fleet = self._fleet
        senders, locks = gather_rows(fleet.locks, np.arange(len(fleet.loop_ids)))
        excesses = self.sum_lock_loads(self.requests)[locks] / self.remaining_cells - 1
        lateness = max(
            1 - request.remaining_fraction / LATE_FRACTION,
            request.unproductive_round_count / MAX_UNPRODUCTIVE_ROUND_COUNT - 1,
        )
        return reduce_groups(np.maximum, senders, excesses, np.full(len(fleet.loop_ids), lateness)).clip(0, 1)

    def _read_constraints(self, request: RoundRequest) -> None:
        fleet, default = self._fleet, LoopConstraint()
        constraints = [request.constraints.get(loop_id, default) for loop_id in fleet.loop_ids]
        margins = fleet.margin_seconds + fleet.phase_seconds
        self.available_at = available_at = np.array([c.available_at for c in constraints], float)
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
        self.budget_cells = np.array([c.remaining_budget_seconds for c in constraints]) / fleet.cell_seconds
        self.was_interrupted = np.array([c.was_interrupted for c in constraints], bool)
        self.can_align = np.array([c.can_align for c in constraints], bool) & (self.cap_cells > 0)
        self.round_cells = min(int(self.cap_cells.max(initial=0)), MAX_ROUND_CELLS)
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
        seconds = np.array([astuple(c.guardrail_margins) for c in constraints], float).reshape(-1, 2)
        self.guardrail_lead_cells, self.guardrail_gap_cells = round_up(seconds.T / fleet.cell_seconds)
        is_reduced = np.array([c.amplitude < 1 for c in constraints], bool)[loops]
        self._violators_by_lock = group_values(locks[is_reduced], loops[is_reduced], len(fleet.lock_indexes))

    def _read_payloads(self, request: RoundRequest) -> None:
        fleet = self._fleet
        indexes, encoded_payloads, channel_parts, neighbor_parts, row_counts = [], [], [], [], []
        is_carried = np.zeros(len(fleet.senders.values), bool)  # By pair.
        self._washout_cells = np.zeros((len(fleet.senders.values), 2), np.int32)  # By pair: screening, train.
        self._first_washout_cells = np.zeros(len(fleet.senders.values), np.int16)  # By pair.
        self._reference_cells = np.zeros(len(fleet.senders.values), np.int16)  # By pair.
        self._priorities = np.full(len(fleet.senders.values), UNMAPPED_PRIORITY, np.int32)  # By pair.
        self._is_exposed, self._may_borrow, self._is_returning, self._is_paired = np.zeros(
            (4, len(fleet.senders.values)), bool
        )  # By pair.
        self._grants = np.zeros(len(fleet.senders.values), np.float32)  # By pair.
        self.alignment_offers: dict[tuple[int, int], tuple[float, float]] = {}  # By receiver and sender.
        # By receiver and sender; see `DemandPayload.slot_requests`.
        self.slot_requests: dict[tuple[int, int], tuple[float, float]] = {}
        self.is_unscreened = np.zeros(len(fleet.channel_loops), bool)  # By channel.
        for index, loop_id in enumerate(fleet.loop_ids):
            summary = request.demands.get(loop_id)
            if summary and summary.open_count and summary.sweep_id == request.sweep_id:
                payload = demand.decode_payload(summary.payload)
                if payload.layout_checksum == fleet.checksums[index]:
                    indexes.append(index)
                    encoded_payloads.append(summary.payload)
                    channel_parts.append(payload.channels)
                    neighbor_parts.append(payload.neighbors)
                    row_counts.append(len(payload.requests) // demand.REQUEST_DTYPE.itemsize)
                    for channel in payload.unscreened_channels:
                        self.is_unscreened[fleet.channel_offsets[index] + channel] = True
                    for sender, is_train, seconds in payload.washouts:
                        cells = min(math.ceil(seconds / fleet.cell_seconds), MAX_CELLS)
                        key = fleet.senders.offsets[index] + sender, int(is_train)
                        self._washout_cells[key] = max(self._washout_cells[key], cells)
                    for sender, seconds in payload.washout_references:
                        cells = min(math.ceil(seconds / fleet.cell_seconds), MAX_ROUND_CELLS)
                        self._reference_cells[fleet.senders.offsets[index] + sender] = cells
                    for sender, seconds in payload.first_washouts:
                        cells = min(math.ceil(seconds / fleet.cell_seconds), MAX_ROUND_CELLS)
                        self._first_washout_cells[fleet.senders.offsets[index] + sender] = cells
                    if summary.pair_priorities:
                        self._priorities[slice(*fleet.senders.offsets[index : index + 2])] = (
                            summary.pair_priorities
                        )
                    for sender, grant, may_borrow in payload.grants:
                        pair = fleet.senders.offsets[index] + sender
                        self._grants[pair], self._may_borrow[pair] = grant, may_borrow
                    for sender, size, level in payload.slot_requests:
                        loop = int(fleet.senders.values[fleet.senders.offsets[index] + sender])
                        self.slot_requests[index, loop] = size, level
                    for sender in payload.exposed_trains:
                        self._is_exposed[fleet.senders.offsets[index] + sender] = True
                    for sender in payload.returning_suspects:
                        self._is_returning[fleet.senders.offsets[index] + sender] = True
                    for sender in payload.paired_trains:
                        self._is_paired[fleet.senders.offsets[index] + sender] = True
                    for sender, information, level in payload.aligned_trains:
                        key = index, int(fleet.senders.list_row(index)[sender])
                        self.alignment_offers[key] = information, level
                    if summary.carried_senders and request.remaining_fraction > SHARED_DEADLINE_FRACTION:
                        is_carried[fleet.senders.offsets[index] + summary.carried_senders] = True
        loops = np.array(indexes, np.int64)
        channel_count = int(fleet.channel_offsets[-1])
        has_payload = np.repeat(
            np.isin(np.arange(len(fleet.loop_ids)), loops), np.diff(fleet.channel_offsets)
        )
        self.channels = np.zeros(channel_count, demand.CHANNEL_DTYPE)
        self.channels[has_payload] = np.frombuffer(b"".join(channel_parts), demand.CHANNEL_DTYPE)

        self._describe_channels()
        self._read_neighbors(loops, neighbor_parts)
        del channel_parts, neighbor_parts
        empty = self._read_requests(loops[:0], [], is_carried)
        columns, end = [np.empty(sum(row_counts), column.dtype) for column in empty], 0
        for batch in iterate_row_slices(compute_offsets(row_counts), BATCH_SIZE):
            requests = self._read_requests(loops[batch], encoded_payloads[batch], is_carried)
            start, end = end, end + len(requests.senders)
            for column, values in zip(columns, requests, strict=True):
                column[start:end] = np.asarray(values)
        self.requests = Requests._make(column[:end] for column in columns)
        self._share_washouts()

    def _share_washouts(self) -> None:
        """Let a receiver hold for a whole washout if the reverse pair is open, which then has one too."""
        requests, loop_count = self.requests, len(self._fleet.loop_ids)
        # Only a receiver that sees a washout fail requests a shorter one, such as between periodic vetoes.
        requests.reference_cells[self.was_interrupted[requests.senders]] = 0
        rows = np.flatnonzero(requests.reference_cells)
        is_sender = np.bincount(requests.senders[rows], minlength=loop_count) > 0
        others = np.flatnonzero(is_sender[requests.receivers])
        keys = requests.senders[rows].astype(np.int64) * loop_count + requests.receivers[rows]
        reverse_keys = requests.receivers[others].astype(np.int64) * loop_count + requests.senders[others]
        requests.reference_cells[rows[np.isin(keys, reverse_keys)]] = 0

    def _read_table(
        self, loops: IntArray, parts: list[bytes], dtype: np.dtype[np.void]
    ) -> tuple[NDArray[np.void], IntArray, IntArray, IntArray]:
        fleet = self._fleet
        rows = np.frombuffer(b"".join(parts), dtype)
        receivers = np.repeat(_narrow_integers(loops), [len(part) // dtype.itemsize for part in parts])
        senders = _narrow_integers(fleet.senders.values[fleet.senders.offsets[receivers] + rows["sender"]])
        return (
            rows,
            receivers,
            senders,
            _narrow_integers(fleet.channel_offsets[receivers] + rows["channel"]),
        )

    def _read_neighbors(self, loops: IntArray, parts: list[bytes]) -> None:
        fleet, channel_count = self._fleet, len(self.channels)
        rows, _, senders, channels = self._read_table(loops, parts, demand.NEIGHBOR_DTYPE)
        self.covariates, self.surveyed_neighbors = (
            group_values(channels[rows[name]], senders[rows[name]], channel_count)
            for name in ("is_covariate", "is_surveyed")
        )
        is_available = ~self.is_unavailable[senders]
        rows, senders, channels = rows[is_available], senders[is_available], channels[is_available]
        is_required = rows["is_required"]
        self.required_neighbors = group_values(channels[is_required], senders[is_required], channel_count)
        # A loop whose push violated a guardrail may also do so by exploring, and end another sender's push.
        reached_channels, resources = gather_rows(fleet.channel_resources, np.arange(channel_count))
        owners, violators = gather_rows(self._violators_by_lock, resources)
        self.noisy_neighbors = group_values(
            np.concatenate([channels[rows["is_noisy"]], reached_channels[owners]]),
            np.concatenate([senders[rows["is_noisy"]], violators]),
            channel_count,
        )
        self._is_blocked = (
            np.bincount(channels[is_required & (self.cap_cells[senders] == 0)], minlength=channel_count) > 0
        )

    def _read_requests(
        self, loops: IntArray, payloads: list[bytes], is_carried: NDArray[np.bool_]
    ) -> Requests:
        fleet, parts = self._fleet, [demand.decode_payload(payload).requests for payload in payloads]
        rows, receivers, senders, channels = self._read_table(loops, parts, demand.REQUEST_DTYPE)
        can_send = (self.cap_cells > 0) & (self.pulse_limits > 0)
        is_possible = (self.cap_cells[receivers] > 0) & can_send[senders]
        is_possible &= (rows["cell_count"] == 0) | ~self._is_blocked[channels]
        rows = rows[is_possible]
        receivers, senders, channels = (x[is_possible] for x in (receivers, senders, channels))
        probes, counts, min_counts, widths, lags = (
            _narrow_integers(rows[name])
            for name in ("probe", "cell_count", "min_cell_count", "width_cells", "lag_cells")
        )
        deficits = rows["deficit"].astype(np.float32)
        gain_rows = _narrow_integers(3 * channels + np.where(rows["is_partial"], 2, ~rows["is_first"]))
        rates = self._max_gain_rates[gain_rows]
        # The first pulse needs no gap of its own.
        first = np.minimum(deficits, self._max_first_gains[gain_rows])
        cells = np.maximum(first / rates[:, 0] + (deficits - first) / rates[:, 1], counts * widths).clip(
            1, MAX_CELLS
        )
        pairs = fleet.senders.offsets[receivers] + rows["sender"]
        washouts = self._washout_cells[pairs, np.sign(counts)]
        first_washouts = self._first_washout_cells[pairs] * (rows["is_first"] & ~rows["is_partial"])
        is_optional, washouts = (first_washouts > 0) & (washouts == 0), np.maximum(washouts, first_washouts)
        selected = np.flatnonzero(washouts)
        limits = self._compute_washout_limits(
            receivers[selected], senders[selected], channels[selected], counts[selected] > 0
        )
        washouts[selected] = np.minimum(washouts[selected], limits)
        return Requests(
            receivers,
            senders,
            channels,
            probes,
            rows["is_first"].copy(),
            rows["is_partial"].copy(),
            deficits,
            counts,
            min_counts,
            widths,
            lags,
            gain_rows,
            cells,
            _find_shared_resources(fleet.locks, fleet.channel_resources, senders, channels),
            is_carried[pairs],
            washouts,
            rows["rule_id"].copy(),
            self._priorities[pairs],
            np.zeros(len(rows), bool),
            np.zeros(len(rows), np.float32),
            (counts > 0) & ~self._is_exposed[pairs],
            (counts > 0) * self._grants[pairs],
            (counts > 0) & self._may_borrow[pairs],
            (counts > 0) & self._is_returning[pairs],
            (counts > 0) & self._is_paired[pairs],
            np.zeros(len(rows), bool),
            (counts == 0) * self._reference_cells[pairs],
            np.zeros(len(rows), bool),
            is_optional,
        )

    def _compute_washout_limits(
        self, receivers: IntArray, senders: IntArray, channels: IntArray, is_train: NDArray[np.bool_]
    ) -> IntArray:
        """Return the longest washouts beside which the shortest experiment fits the caps of this round."""
        fleet = self._fleet
        trials = np.maximum(fleet.trial_cells[senders], fleet.trial_cells[receivers])
        trials = np.maximum(trials, round_up(self.period_cells[channels]))
        phases = np.maximum(trials + fleet.ramp_cells[senders], fleet.dwell_cells[senders] + 1)
        counts = demand.MIN_PHASE_COUNT + MIN_CELL_COUNT * is_train
        caps = np.minimum(self.cap_cells[receivers], self.cap_cells[senders])
        return np.asarray((caps - counts * phases - demand.SPARE_TRIAL_COUNT * trials).clip(min=0))

    def _describe_channels(self) -> None:
        channels, loops = self.channels, self._fleet.channel_loops
        self.lag_cells, self.delay_cells, self.period_cells, settling_cells = (
            np.minimum(channels[name] / self._fleet.cell_seconds, MAX_CELLS, dtype=float)
            for name in ("lag_seconds", "max_delay_seconds", "period_seconds", "settling_seconds")
        )
        self.settling_cells = round_nearest(settling_cells)
        self.gains = channels["gains"].astype(float).reshape(-1, 2, len(demand.PULSE_CELLS))
        self._max_gain_rates = (self.gains / np.outer([1, 2], demand.PULSE_CELLS)).max(axis=2)
        self._max_first_gains = self.gains[:, 0].max(axis=1)
        seconds = channels["projected_seconds"].astype(float)
        self.hold_shares = seconds / np.bincount(loops, seconds + 1e-9)[loops]
