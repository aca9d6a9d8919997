"""Choose the width and the number of screening pulses that minimize the expected held time."""

import numpy as np

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.demand import PULSE_CELLS
from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, group_values, iterate_row_slices
from vantra.planning.rounds.demand import BATCH_SIZE, Requests, RoundDemand

# Loops that hold for a request that is served alone: its receiver, its sender, and neighbors or idle time.
RETEST_LOOP_COUNT = 2.8
# Of the settling and reference time of a retest, which it shares with other requests.
OVERHEAD_FACTOR = 1.2
# Held time per cell of a pulse, relative to that of the receivers that it serves.
IDLE_FACTOR = 1.7
# Pulses serve at least this fraction of some request if they can, or a hard one would be deferred forever.
MIN_SERVED_FRACTION = 0.9
# If the cheapest pulses serve less than this of every request, several holds are needed at any width. The
# width with the most gain per hold then needs the fewest.
MULTIPLE_HOLD_FRACTION = 0.5


@compile_kernel
def _choose_pulses(
    offsets: IntArray,
    rows: IntArray,
    needs: FloatArray,
    gains: FloatArray,
    widths: IntArray,
    limits: FloatArray,
) -> IntArray:
    """Return each group's width and pulse count.

    Each request has its row of `gains`, and in `needs` its deficit, the cost of serving that later and the
    fixed cost of a retest. Each group has in `limits` its cost per cell, its least and largest width, its
    longest duration and its largest pulse count.
    """
    result = np.zeros((len(limits), 2), np.int64)
    for group in range(len(limits)):
        cell_cost, min_width, max_width, max_cells, max_count = limits[group]
        best_cost, best_fraction, best_rate, efficient_width = np.inf, 0.0, 0.0, 0.0
        for index in range(max(np.searchsorted(widths, min_width, side="right") - 1, 0), len(widths)):
            width, count = max(widths[index], min_width), 1
            if width > max(max_width, min_width):
                break
            if best_fraction < MULTIPLE_HOLD_FRACTION and width <= max_cells:
                # The senders' pulses follow each other, and the references take one more width.
                rate, pulses_per_hold = 0.0, max((max_cells - width) // (width + min_width), 1.0)
                for request in range(offsets[group], offsets[group + 1]):
                    rate += pulses_per_hold * gains[rows[request], 0, index] / needs[request, 0]
                if rate > best_rate:
                    best_rate, efficient_width = rate, width
            while count <= max_count and (2 * count - 1) * width <= max_cells:
                cost = cell_cost * (2 * count - 1) * width
                if cost >= best_cost:
                    break
                shortfall, max_fraction = np.inf, 0.0
                for request in range(offsets[group], offsets[group + 1]):
                    gain = gains[rows[request], 0, index] + (count - 1) * gains[rows[request], 1, index]
                    fraction = gain / needs[request, 0]
                    max_fraction = max(max_fraction, fraction)
                    shortfall = min(shortfall, needs[request, 1] * max(MIN_SERVED_FRACTION - fraction, 0.0))
                    if fraction < 2:
                        # An uncoupled test stays open with about this probability.
                        risk = np.exp(-2.3 * fraction * np.sqrt(fraction))
                        cost += needs[request, 1] * (max(1 - fraction, 0.0) + risk * min(fraction, 0.5))
                        cost += needs[request, 2] * risk
                cost += 2 * shortfall
                if cost < best_cost:
                    best_cost, result[group, 0], result[group, 1] = cost, width, count
                    best_fraction = max_fraction
                count += 1 + count // 3
        if best_fraction < MULTIPLE_HOLD_FRACTION and result[group, 0] and efficient_width:
            result[group, 0] = efficient_width
            result[group, 1] = min((max_cells // efficient_width + 1) // 2, max_count)
    return result


def choose_pulses(demand: RoundDemand, requests: Requests, groups: IntArray, limits: FloatArray) -> IntArray:
    """Return the width and the count of each group's pulses. `limits` lacks the kernel's first column."""
    # A receiver's channels are measured at the same time, so each bears a share of its hold.
    cell_costs = 1 + np.bincount(groups, (demand.hold_shares * IDLE_FACTOR)[requests.channels])
    # The requests that a pulse leaves open share the lock's time in their next one too.
    prices = np.zeros(len(limits))
    prices[groups] = demand.lock_prices[requests.senders]
    price_shares = prices / np.bincount(groups)
    overheads = OVERHEAD_FACTOR * (demand.settling_cells + 2 * demand.delay_cells + 4 * demand.period_cells)
    limits, result = np.column_stack([cell_costs + prices, limits]), np.zeros((len(limits), 2), np.int64)
    all_offsets, order = group_values(groups, np.arange(len(groups)), len(limits))
    for batch in iterate_row_slices(all_offsets, BATCH_SIZE):
        offsets = all_offsets[batch.start : batch.stop + 1]
        rows = order[offsets[0] : offsets[-1]]
        shares = price_shares[groups[rows]]
        costs = (RETEST_LOOP_COUNT + shares) * requests.cells[rows]
        needs = np.column_stack([requests.deficits[rows], costs, overheads[requests.channels[rows]] + shares])
        result[batch] = _choose_pulses(
            offsets - offsets[0], requests.gain_rows[rows], needs, demand.gains, PULSE_CELLS, limits[batch]
        )
    return result
