"""Choose the next measurement for each open pair."""

import itertools
import math
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.channel import CERTAIN_SCORE, ChannelState
from vantra.detection.confirmation import budget
from vantra.detection.confirmation.aligned import offer_aligned_train
from vantra.detection.confirmation.priors import estimate_effect, get_previous_effect
from vantra.detection.confirmation.raw_trains import is_train_paired, shape_raw_train
from vantra.detection.confirmation.relayed_sizes import MAX_RELATIVE_ERROR, is_sizing_exposed
from vantra.detection.confirmation.slots import can_use_slot
from vantra.detection.effect_review import select_step_tests
from vantra.detection.evidence import Neighbor, Table
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.membership import list_later_senders
from vantra.detection.model import kalman
from vantra.detection.model.bursts import list_burst_senders
from vantra.detection.model.events import BLOCK_LENGTH
from vantra.detection.model.neighbors import is_survey_due
from vantra.detection.model.noise_unit import MIN_DIFFERENCE_COUNT
from vantra.detection.model.pulse_gains import Sampling, compute_cell_gains, compute_pulse_gains
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS, MAX_LONG_DELAY_TRIALS
from vantra.detection.model.screening import compute_first_deficit
from vantra.detection.model.sizing import has_imprecise_shape
from vantra.detection.model.step_tests import compute_step_seconds
from vantra.detection.repeated_looks import count_repeats
from vantra.detection.request_causes import list_rule_ids
from vantra.detection.washout_lengths import (
    compute_screening_washout,
    compute_train_washout,
    compute_washout_reference,
    compute_washout_seconds,
    is_washout_requested,
    list_doubtful_senders,
    mark_unit_reminders,
)
from vantra.experiment import demand
from vantra.experiment.demand import MIN_REFERENCE_COUNT, PULSE_CELLS, LagPolicy, LagReport
from vantra.experiment.lag import FloatArray, Lag
from vantra.experiment.rule_ids import RuleId
from vantra.experiment.trains import (
    MAX_CELL_COUNT,
    MIN_CELL_COUNT,
    compute_needed_deflection,
    count_min_cells,
)

# A confirmation waits until at most this fraction of its channel's senders, or one, are still screened.
MAX_OPEN_FRACTION = 0.1
MAX_AWAITED_COUNT = 12  # Or until these have had this many experiments each.
# Reads are made in the middle of a cell, so the time errors of slow reads and of clocks reach no boundary.
MAX_IGNORED_SPREAD_CELLS = 0.25
STALLED_EXPERIMENT_COUNT = 2 * MAX_AWAITED_COUNT
# After this many time constants, the rest of the loop's own transient is fitted.
SETTLING_TIME_CONSTANTS = 1.5
MAX_SIZING_COUNT = 3  # Trains after a confirmation.
MAX_UNCONFIRMED_SPREAD_COUNT = 2  # Senders that hold for a channel because they seem to raise its spread.
MAX_SHARING_SENDER_COUNT = 2  # Whose retests share the holds of all loops with a refuted sender's looks.
LATE_READING_COUNT = 2  # After the expected fall of a response with its own shape.
# A channel's first looks follow a washout if they fit this many holds, and it is below this fraction of each.
MAX_SHORT_PASS_HOLD_COUNT, MAX_FIRST_WASHOUT_FRACTION = 4, 0.6
MIN_FIRST_WASHOUT_CAP_CELLS = 175  # A washout delays all receivers of its sender, whatever their own trials.
MAX_ADDED_REFERENCE_COUNT = (
    4  # Readings before a hold's first pulse, one for each experiment without a phase.
)
MAX_CELLS = np.iinfo(np.uint16).max
_LOOK_CELLS = np.array([1.5 * PULSE_CELLS + 1, 2.0 * PULSE_CELLS])  # A pulse with its references.


def _describe_sampling(channel: ChannelState) -> tuple[FloatArray, Sampling, float]:
    """Return the arguments of the gain functions, and the squared size of `min_effect` in their unit."""
    sensor, noise, spectrum = channel.model.sensor, channel.model.noise, channel.build_spectrum()
    # Missing readings act like more white noise.
    spectrum[kalman.WHITE] *= max(
        (sensor.sampled_seconds / channel.period_seconds + 20) / (sensor.reading_count + 20), 1
    )
    sampling = Sampling(
        channel.settings.trial_seconds,
        channel.trial_seconds,
        channel.period_seconds,
        channel.max_hold_seconds,
    )
    size = channel.min_effect / noise.scale if noise.scale else channel.settings.min_effect
    return spectrum, sampling, size**2 / noise.placebo_factor


def update_gains(channel: ChannelState) -> NDArray[np.float16]:
    """Return the gains of `demand.CHANNEL_DTYPE`, which the model keeps until it changes."""
    if not channel.model.gains:
        spectrum, sampling, factor = _describe_sampling(channel)
        bound = channel.compute_lag_bound(channel.planned_ranges)
        gains = factor * compute_pulse_gains(tuple(spectrum.tolist()), bound, sampling)
        channel.model.gains = gains.clip(1e-4, 1e4).astype("<f2").tobytes()
    return np.frombuffer(channel.model.gains, "<f2").reshape(3, 2, -1)


def _compute_gain_rate(channel: ChannelState) -> float:
    """Return the squared deflection per second of the receiver's hold, at the best pulse width."""
    rates = update_gains(channel)[0].astype(float) / _LOOK_CELLS
    return float(rates.max()) / channel.settings.trial_seconds


def estimate_hold_count(channel: ChannelState) -> float:
    """Return how many whole holds it takes to clear one test of the channel."""
    deficit = compute_first_deficit(1 - channel.settings.detection_probability)
    return deficit / _compute_gain_rate(channel) / channel.max_hold_seconds


def select_unsized_tests(ledger: Ledger) -> dict[int, Suspect]:
    """Return, by confirmed sender, a test whose response is too slow for its pulses to have sized it."""
    unsized = {}
    for index, channel in enumerate(ledger.channels):
        for sender, neighbor in channel.model.neighbors.items():
            pair, tests = ledger.pairs[sender], channel.tests
            is_due = pair.is_confirmed and ledger.is_open[sender] and pair.sizing_count < MAX_SIZING_COUNT
            if not (is_due and (neighbor.sizing_seconds or neighbor.shapes)) or channel.is_misdescribed(
                sender
            ):
                continue
            rows = ((tests["sender"] == sender) & (tests["score"] > CERTAIN_SCORE)).nonzero()[0]
            has_shape = mark_members(tests["probe"][rows], list(neighbor.shapes))
            for row in rows[has_shape & ~tests["is_variance"][rows]].tolist():
                if tests["error"][row] > MAX_RELATIVE_ERROR * abs(tests["effect"][row]):
                    unsized[sender] = Suspect(index, row)
            rows = rows[~has_shape & bool(neighbor.sizing_seconds)]
            errors = tests["error"][rows] / np.abs(tests["effect"][rows])
            if len(rows):
                # The clearest probe shows the lag of all, but each has its own rounding error.
                best = (errors if channel.model.sensor.is_coarse else tests["score"][rows]).argmax()
                is_extrapolated = has_imprecise_shape(channel.model.own_lag) and not pair.sizing_count
                if errors[best] > MAX_RELATIVE_ERROR or is_extrapolated:
                    unsized[sender] = Suspect(index, int(rows[best]))
    return unsized


def _estimate_size(channel: ChannelState, test: int) -> float:
    """Return the multiple of `min_effect` for which a suspect's confirmation is sized."""
    size = max(abs(estimate_effect(channel, test)) / channel.min_effect, 0.5)
    return float(max(size / 2 ** int(channel.tests["failure_count"][test]), min(size, 1.0)))


def _request_train(ledger: Ledger, suspect: Suspect) -> tuple[Any, ...]:
    """Return the request for the shortest train that is likely to confirm a test, or to size it."""
    channel, cell_seconds = ledger.channels[suspect.channel], ledger.settings.trial_seconds
    test = channel.tests[suspect.test]
    sender, probe = test.item()[:2]
    pair, lag = ledger.pairs[sender], channel.build_signal_model().get_lag(sender)
    min_count = count = MIN_CELL_COUNT
    if shape := channel.build_signal_model().get_shape(sender, probe):
        lag = shape.rise
    if pair.is_confirmed:
        seconds = (
            lag.total_seconds + channel.period_seconds
            if shape
            else channel.model.neighbors[sender].sizing_seconds
        )
        width = math.ceil((1 + pair.sizing_count) * seconds / cell_seconds)
    else:
        grant = budget.compute_pool_debit(ledger.evidence, ledger.settings.false_alarm_rate)
        level = max(pair.attempt.level if pair.attempt else budget.compute_level(pair, grant), 1e-12)
        min_count = count_min_cells(level)
        spectrum, sampling, factor = _describe_sampling(channel)
        size = _estimate_size(channel, suspect.test)
        gains = factor * size**2 * compute_cell_gains(spectrum, lag.time_constant, sampling) + 1e-9
        if test["is_variance"]:  # However large it is, a deviation is as noisy as its mean.
            gains = np.minimum(gains, PULSE_CELLS * cell_seconds / channel.period_seconds / 2)
        needed = compute_needed_deflection(level) ** 2 * 1.3 ** int(test["failure_count"])
        counts = np.maximum(needed / gains + 2, min_count)  # A level and two edges are fitted.
        best = int((counts * PULSE_CELLS * np.maximum(counts / MAX_CELL_COUNT, 1) ** 0.25).argmin())
        count, width = min(math.ceil(counts[best]), MAX_CELL_COUNT), int(PULSE_CELLS[best])
    lag_seconds = min(lag.total_seconds, channel.max_hold_seconds / 4 + lag.delay)
    if shape:
        # A cell must outlast the difference of the delays, or its pulse or its gap does not show.
        seconds = abs(shape.fall.delay - shape.rise.delay) + min(
            shape.fall.time_constant / 4, lag_seconds + 4 * cell_seconds
        )
        width, count = (
            width + round(seconds / cell_seconds),
            min_count if seconds > width * cell_seconds else count,
        )
        lag_seconds = max(
            lag_seconds, 1.25 * shape.fall.total_seconds + LATE_READING_COUNT * channel.period_seconds
        )
    min_seconds = max(float(test["width_seconds"]), channel.horizon_seconds * channel.is_misdescribed(sender))
    if min_seconds > width * cell_seconds:
        # Its cells must be as long as the pulses that show the response, however strong that is.
        width, count = math.ceil(min_seconds / cell_seconds), min_count
    if raw := channel.model.neighbors.get(sender, Neighbor()).raw_responses.get(probe):
        width, count, min_count, lag_seconds = shape_raw_train(channel, raw, min_seconds)
    # A reading whose measurements lie on both sides of a cell boundary is unusable.
    if (spread_seconds := channel.model.sensor.spread_seconds) > MAX_IGNORED_SPREAD_CELLS * cell_seconds:
        width = max(width, round(channel.period_seconds / cell_seconds))
        width += math.ceil(spread_seconds / cell_seconds)
        lag_seconds += channel.period_seconds + spread_seconds  # The closing phase needs a whole reading.
    lag_cells = round(lag_seconds / cell_seconds)
    return (
        sender,
        suspect.channel,
        probe,
        False,
        False,
        0.0,
        count,
        min_count,
        min(width, MAX_CELLS),
        min(lag_cells, MAX_CELLS),
        RuleId.SIZING if pair.is_confirmed else RuleId.CONFIRMATION,
    )


def _request_grant(ledger: Ledger, suspect: Suspect) -> tuple[int, float, bool]:
    """Return an entry of `DemandPayload.grants`. A started attempt has its level already."""
    channel, rate = ledger.channels[suspect.channel], ledger.settings.false_alarm_rate
    sender, probe = channel.tests[suspect.test].item()[:2]
    pair = ledger.pairs[sender]
    if pair.attempt and (pair.attempt.channel, pair.attempt.probe) == (suspect.channel, probe):
        return sender, 0.0, False
    # The length of a train on raw readings does not follow from its level.
    is_raw = probe in channel.model.neighbors.get(sender, Neighbor()).raw_responses
    may_borrow = budget.may_borrow(pair, rate) and not is_raw
    return sender, budget.compute_pool_debit(ledger.evidence, rate), may_borrow


def _list_slot_requests(ledger: Ledger, suspects: dict[int, Suspect]) -> tuple[tuple[int, float, float], ...]:
    """Return `DemandPayload.slot_requests`. The level is that of a started attempt, or 0."""
    rows = []
    for sender, (index, test) in suspects.items():
        channel, pair = ledger.channels[index], ledger.pairs[sender]
        is_sharp = (
            channel.model.sensor.spread_seconds <= MAX_IGNORED_SPREAD_CELLS * ledger.settings.trial_seconds
        )
        may_start = budget.is_first_attempt(pair, ledger.settings.false_alarm_rate)
        if is_sharp and (pair.attempt or may_start) and can_use_slot(channel, test):
            rows.append((sender, _estimate_size(channel, test), pair.attempt.level if pair.attempt else 0.0))
    return tuple(rows)


def _compute_max_delay(channel: ChannelState) -> float:
    trials = MAX_LONG_DELAY_TRIALS if channel.policy.has_long_delays else MAX_EXCESS_DELAY_TRIALS
    return channel.compute_lag_bound(channel.planned_ranges) + trials * channel.trial_seconds


def _request_screening(
    ledger: Ledger, index: int, is_screened: NDArray[np.bool_], is_coupled: NDArray[np.bool_]
) -> Table:
    channel = ledger.channels[index]
    tests = channel.tests[is_screened]
    is_first = np.isinf(tests["error"])
    is_needed = is_first | (tests["deficit"] > 0)
    if not (is_needed & ~is_first).any() and not (is_first.any() and channel.is_calibrated):
        # They wait for the noise unit, which any hold can supply. An unmeasured sender may be unavailable.
        is_needed[(~is_first).nonzero()[0][:1]] = True
    tests, is_first = tests[is_needed], is_first[is_needed]
    keys = zip(tests["sender"].tolist(), tests["probe"].tolist(), strict=True)
    factors = np.array(
        [channel.list_probe_factors(sender)[probe] if probe > 1 else 1.0 for sender, probe in keys]
    )
    requests = np.zeros(len(tests), demand.REQUEST_DTYPE)
    requests["sender"], requests["channel"], requests["probe"] = tests["sender"], index, tests["probe"]
    requests["is_first"], requests["is_partial"] = is_first, factors > 1
    requests["rule_id"] = list_rule_ids(ledger, index, tests, is_coupled)
    first_deficits = compute_first_deficit(1 - channel.settings.detection_probability) / factors**2
    # The shortest look cannot refute a slow or late response, so a stalled pair's looks grow by a trial each.
    experiment_counts = np.array([pair.experiment_count for pair in ledger.pairs])[tests["sender"]]
    min_seconds = (experiment_counts - STALLED_EXPERIMENT_COUNT) * channel.trial_seconds
    # So do looks whose readings all lay too near an edge. A longer pulse would only meet more error codes.
    if not (channel.model.sensor.is_coarse or channel.model.sensor.list_error_codes()):
        empty_counts = np.array([pair.empty_count for pair in ledger.pairs])[tests["sender"]]
        min_seconds = np.maximum(
            min_seconds, (empty_counts - 1) * MIN_REFERENCE_COUNT * channel.period_seconds
        )
    hold_seconds = np.maximum(min_seconds, 2.0 * tests["push_seconds"])  # The gaps are as wide as the pulses.
    deficits = np.maximum(tests["deficit"], _compute_gain_rate(channel) * hold_seconds)
    # The short looks at a partial probe need the pulses of their own rule, even if the pair is coupled.
    # Repeats of its full probes would overlap a late release, and spoil its size.
    is_further = requests["is_partial"] & (requests["rule_id"] == RuleId.FURTHER_EFFECTS)
    rule_ids = np.where(is_further, tests["rule_id"], requests["rule_id"])
    requests["min_cell_count"] = count_repeats(ledger, channel, requests, rule_ids)
    is_misdescribed = mark_members(
        tests["sender"], [*filter(channel.is_misdescribed, channel.model.neighbors)]
    )
    widths = np.maximum(tests["width_seconds"], channel.horizon_seconds * is_misdescribed)
    # A partial probe's usual pulse has one reading, which would refute a coincidence only after many looks.
    needs_block = requests["is_partial"] & (rule_ids == RuleId.EVENT_RATE)
    widths = np.maximum(widths, BLOCK_LENGTH * channel.period_seconds * needs_block)
    requests["width_cells"] = np.ceil(widths / channel.settings.trial_seconds)
    requests["deficit"] = np.where(is_first, first_deficits, deficits.clip(0.1, 1e3))
    delays = np.where(is_first, _compute_max_delay(channel) * (factors == 1), tests["delay"])
    delays = np.maximum(delays, _compute_max_delay(channel) * (min_seconds > 0))
    requests["lag_cells"] = np.minimum(delays / channel.settings.trial_seconds + 0.5, MAX_CELLS)
    return requests


def _request_step_test(channel: ChannelState, step: Suspect) -> Table:
    """Return the request for one long pulse."""
    requests = np.zeros(1, demand.REQUEST_DTYPE)
    requests[["sender", "probe"]] = channel.tests[["sender", "probe"]][step.test].item()
    requests["channel"], requests["rule_id"], requests["deficit"] = step.channel, RuleId.SIZING, 0.1
    requests["width_cells"] = math.ceil(compute_step_seconds(channel) / channel.settings.trial_seconds)
    return requests


def _list_refuted_senders(ledger: Ledger, channel: ChannelState) -> list[int]:
    """Return the open senders whose responses trains keep refuting, and that other loops may relay."""
    refuted = channel.list_refuted_senders()
    return [x for x in refuted if ledger.is_open[x] and not ledger.pairs[x].is_confirmed]


def _list_deferred_senders(
    ledger: Ledger, channel: ChannelState, is_screened: NDArray[np.bool_]
) -> list[int]:
    """Return the refuted senders whose looks wait, or all loops would hold for the other retests too."""
    if not (refuted := _list_refuted_senders(ledger, channel)):
        return []
    tests = channel.tests[is_screened]
    retested = set(tests["sender"][np.isfinite(tests["error"]) & (tests["deficit"] > 0)].tolist())
    others = [x for x in retested.difference(refuted) if not ledger.pairs[x].required_windows]
    return refuted if len(others) > MAX_SHARING_SENDER_COUNT else []


def _list_neighbors(ledger: Ledger, channel: ChannelState, index: int, needs_all_held: bool) -> Table:
    model, resources = channel.model, ledger.loop.get_channel_resources(channel.configuration)
    rows = np.zeros(len(ledger.pairs), demand.NEIGHBOR_DTYPE)
    rows["sender"], rows["channel"] = np.arange(len(rows)), index
    rows["is_required"] = rows["is_surveyed"] = ledger.mark_required_senders(channel)
    # The members of one resource hold together as its receivers, which usually calibrates their channels.
    is_uncalibrated = not channel.is_calibrated and (len(resources) > 1 or len(model.segments) > 0)
    is_exposed = channel.is_calibrated and is_survey_due(channel)
    # The pulses that size a misdescribed response are no train, so nobody else would hold for them.
    relayed = (x for x in model.neighbors if ledger.is_open[x] and ledger.pairs[x].needs_held_relays)
    may_be_relayed = needs_all_held or any(map(channel.is_misdescribed, relayed))
    if is_uncalibrated or is_exposed or model.noise.is_unexplained or may_be_relayed:
        members = {x for resource in resources for x in ledger.topology.senders_by_resource[resource]}
        for sender, pair in enumerate(ledger.pairs):
            if pair.sender in members:
                rows["is_surveyed"][sender] = True
                rows["is_noisy"][sender] = pair.is_silent and (is_uncalibrated or model.noise.is_unexplained)
                rows["is_noisy"][sender] |= may_be_relayed
                rows["is_covariate"][sender] = model.noise.is_unexplained
        # The planner holds none of them if they exceed the limit together with the receiver and a sender.
        if ledger.settings.max_held_fraction < 1:
            rows["is_noisy"] &= rows["is_noisy"].sum() + 2 <= demand.compute_held_limit(ledger.topology)
    is_calibrating = not channel.is_calibrated and bool(model.segments)
    reference_senders = model.neighbors.keys() - list_burst_senders(channel) if is_calibrating else ()
    for sender, neighbor in model.neighbors.items():
        if neighbor.largest_size:
            must_hold = (
                neighbor.must_hold or sender in reference_senders or bool(neighbor.shapes or neighbor.spreads)
            )
            rows["is_noisy"][sender] |= must_hold or ledger.pairs[sender].is_silent
            rows["is_covariate"][sender] = True
    # No curve subtracts a rise of the spread. If many senders seem to cause one, the channel is bursty.
    scores = np.zeros(len(rows))
    np.maximum.at(scores, channel.tests["sender"], channel.tests["score"] * channel.tests["is_variance"])
    is_likely = np.array([pair.is_confirmed for pair in ledger.pairs])
    is_likely[scores.argsort()[-MAX_UNCONFIRMED_SPREAD_COUNT:]] = True
    rows["is_noisy"] |= is_likely & (scores > 0)
    # Their logs tell whether they may have been a part of the noise before they joined.
    rows["is_covariate"][list_later_senders(model)] = True
    rows = rows[: ledger.sender_count]
    return np.asarray(rows[rows["is_required"] | rows["is_surveyed"]])


def _describe_channel(channel: ChannelState, deficit: float, empty_count: int) -> tuple[Any, ...]:
    """`empty_count` is the largest of the open pairs."""
    bound, delay_seconds = channel.compute_lag_bound(channel.planned_ranges), _compute_max_delay(channel)
    own = channel.model.own_lag
    # A loop that could not push may still have a transient, which no term of the model describes.
    lag = Lag(0.0 if own.was_missed else bound) if own.is_absent else channel.own_lag
    settling_seconds = lag.delay + SETTLING_TIME_CONSTANTS * lag.time_constant
    if own.shape:
        settling_seconds = own.shape.memory_seconds + SETTLING_TIME_CONSTANTS * min(
            own.shape.time_constant, lag.time_constant
        )
    # A lag that only one look suggests may be that of a disturbance.
    proven = (x for x in channel.model.neighbors.values() if x.is_confirmed or x.curves or x.previous_effects)
    delays = (x.lag.delay for x in proven if x.size and x.lag)
    settling_seconds = max([settling_seconds, *delays])
    settling_seconds += (
        channel.period_seconds * channel.model.counter.is_counter
    )  # A rate needs two readings.
    if not channel.is_calibrated and len(channel.model.segments) > 1:
        settling_seconds += MIN_DIFFERENCE_COUNT * channel.period_seconds / 2
    # A job that fills a hold has one reading before it, which a sensor that repeats values always loses.
    settling_seconds += channel.period_seconds * min(2 * max(empty_count - 1, 0), MAX_ADDED_REFERENCE_COUNT)
    projected_seconds = deficit / _compute_gain_rate(channel)
    return (
        settling_seconds,
        bound,
        channel.period_seconds,
        delay_seconds,
        projected_seconds,
        update_gains(channel),
    )


def _report_lags(ledger: Ledger, suspects: dict[int, Suspect]) -> dict[str, LagReport]:
    reports: dict[str, LagReport] = {}
    for channel in ledger.channels:
        tests = channel.tests
        unscreened_count = int((np.isinf(tests["error"]) & ledger.is_open[tests["sender"]]).sum())
        for kind in ledger.list_resource_kinds(channel.configuration):
            report = reports.setdefault(kind, LagReport(ledger.evidence.lag_policies.get(kind, LagPolicy())))
            report.lagged_count += channel.is_lagged
            report.unmeasured_count += channel.is_waiting_for_lag
            report.pending_count += channel.is_lagged * unscreened_count
        max_delay = (
            2 * channel.own_lag.total_seconds + (MAX_EXCESS_DELAY_TRIALS + 0.5) * channel.trial_seconds
        )
        for sender, neighbor in channel.model.neighbors.items():
            if neighbor.is_slower is None:
                continue
            is_confirmed = ledger.pairs[sender].is_confirmed or bool(neighbor.previous_effects)
            for kind in ledger.list_resource_kinds(channel.configuration, sender):
                report = reports[kind]
                # A former coupling's lag is fitted to few looks until it is confirmed again, so meanwhile it
                # only sustains the policy.
                is_proven = ledger.pairs[sender].is_confirmed and neighbor.has_long_delay
                is_delayed = neighbor.is_confirmed and (neighbor.lag or Lag(0.0)).delay >= max_delay
                report.delayed_count += is_delayed and (is_proven or report.policy.has_long_delays)
                if channel.is_lagged and channel.model.own_lag.is_verified:
                    report.slower_count += is_confirmed and neighbor.is_slower
                    report.not_slower_count += is_confirmed and not neighbor.is_slower
                    report.suspected_slower_count += not is_confirmed and neighbor.is_slower
                    report.suspected_not_slower_count += not is_confirmed and not neighbor.is_slower
        for sender in (suspects.keys() & channel.model.neighbors.keys()) if channel.is_lagged else ():
            for kind in ledger.list_resource_kinds(channel.configuration, sender):
                reports[kind].pending_count += 1
    return dict(sorted(reports.items()))


def _is_screening_over(ledger: Ledger, channel: ChannelState, senders: set[int]) -> bool:
    """Return whether a train should no longer wait for `senders`, which would have to hold for it."""
    pairs = ledger.pairs
    senders = {x for x in senders if not (pairs[x].required_windows or is_washout_requested(pairs[x]))}
    if len(senders) <= max(1, MAX_OPEN_FRACTION * len(set(channel.tests["sender"].tolist()))):
        return True
    return sum(ledger.pairs[sender].experiment_count for sender in senders) > MAX_AWAITED_COUNT * len(senders)


def _list_first_washouts(ledger: Ledger, index: int, screening: Table) -> dict[int, float]:
    """Return, by sender, the washouts that cost less before the first looks than in holds of their own.

    A long first pass supplies washouts at no cost, and under a short cap they would prolong it too much.
    """
    channel, pairs = ledger.channels[index], ledger.pairs
    senders = sorted(set(screening["sender"][screening["is_first"] & ~screening["is_partial"]].tolist()))
    if not senders or channel.max_hold_seconds <= MIN_FIRST_WASHOUT_CAP_CELLS * ledger.settings.trial_seconds:
        return {}
    if len(channel.tests) * estimate_hold_count(channel) > MAX_SHORT_PASS_HOLD_COUNT:
        return {}
    washouts = {x: compute_washout_seconds(ledger, index, x) for x in senders if not pairs[x].is_washed_out}
    return {x: y for x, y in washouts.items() if y < MAX_FIRST_WASHOUT_FRACTION * channel.max_hold_seconds}


def build_payload(ledger: Ledger) -> bytes:
    """Return the encoded `DemandPayload`. Without open pairs, it only reports lags."""
    suspects, trains = ledger.select_suspects(), defaultdict(list)
    unsized, steps = select_unsized_tests(ledger), select_step_tests(ledger)
    for suspect in (suspects | unsized).values():
        trains[suspect.channel].append(suspect)
    is_coupled = np.array([pair.is_confirmed for pair in ledger.pairs], bool)
    is_coupled[list(suspects)] = True
    requests, neighbors, unscreened_channels = [], [], []
    washouts: list[tuple[int, bool, float]] = []
    references: dict[int, float] = defaultdict(float, dict.fromkeys(steps, math.inf))  # By sender.
    first_washouts = defaultdict[int, float](float)  # By sender.
    empty_count = max((x.empty_count for x in itertools.compress(ledger.pairs, ledger.is_open)), default=0)
    channels = np.zeros(len(ledger.channels) if ledger.is_open.any() else 0, demand.CHANNEL_DTYPE)
    for index, channel in enumerate(ledger.channels[: len(channels)]):
        is_screened = ledger.mark_screened_tests(channel, is_coupled)
        is_reminder = mark_unit_reminders(channel)
        if is_reminder.any() and (doubtful := list_doubtful_senders(ledger, index)):
            # No look decides a pair before the doubt has ended, which takes a look at a doubtful sender.
            is_screened &= ~is_reminder | mark_members(channel.tests["sender"], doubtful)
        if steps:  # A step test must be its sender's first pulse in a hold.
            is_screened &= ~mark_members(channel.tests["sender"], list(steps))
        if deferred := _list_deferred_senders(ledger, channel, is_screened):
            is_screened &= ~mark_members(channel.tests["sender"], deferred)
        channel_steps = {sender: x for sender, x in steps.items() if x.channel == index}
        if not (is_screened.any() or trains[index] or channel_steps):
            continue
        requests += [_request_step_test(channel, x) for x in channel_steps.values()]
        washouts += [(x, False, 2 * compute_step_seconds(channel)) for x in channel_steps]
        requests.append(screening := _request_screening(ledger, index, is_screened, is_coupled))
        senders = set(screening["sender"].tolist())
        for sender in sorted(senders):
            if seconds := compute_screening_washout(ledger, index, sender):
                washouts.append((sender, False, seconds))
                references[sender] = max(references[sender], compute_washout_reference(ledger, index, sender))
        for sender, seconds in _list_first_washouts(ledger, index, screening).items():
            first_washouts[sender] = max(first_washouts[sender], seconds)
            references[sender] = math.inf
        washouts += [
            (int(channel.tests["sender"][x.test]), True, compute_train_washout(ledger, x))
            for x in trains[index]
        ]
        senders -= suspects.keys()
        if trains[index]:
            if not _is_screening_over(ledger, channel, senders):
                unscreened_channels.append(index)
            requests.append(
                np.array([_request_train(ledger, x) for x in trains[index]], demand.REQUEST_DTYPE)
            )
        needs_all_held = bool(channel_steps or (not deferred and _list_refuted_senders(ledger, channel)))
        neighbors.append(_list_neighbors(ledger, channel, index, needs_all_held))
        # A train pushes half of the time, and needs about as large a deflection as a first look.
        train_deficit = (
            2 * len(trains[index]) * compute_first_deficit(1 - ledger.settings.detection_probability)
        )
        channels[index] = _describe_channel(
            channel, float(screening["deficit"].sum(dtype=float)) + train_deficit, empty_count
        )
    payload = demand.DemandPayload(
        demand.compute_layout_checksum(ledger.list_senders(), (x.model.id for x in ledger.channels)),
        b"".join(table.tobytes() for table in requests),
        channels.tobytes(),
        b"".join(table.tobytes() for table in neighbors),
        _report_lags(ledger, suspects),
        unscreened_channels=tuple(unscreened_channels),
        washouts=tuple(x for x in washouts if x[-1]),
        exposed_trains=tuple(x for x in unsized if is_sizing_exposed(ledger, x)),
        grants=tuple(_request_grant(ledger, x) for x in suspects.values()),
        slot_requests=_list_slot_requests(ledger, suspects),
        returning_suspects=tuple(
            x for x, y in suspects.items() if get_previous_effect(ledger.channels[y.channel], y.test)
        ),
        paired_trains=tuple(
            x for x, y in suspects.items() if is_train_paired(ledger.channels[y.channel], y.test)
        ),
        aligned_trains=tuple(filter(None, (offer_aligned_train(ledger, x) for x in suspects.values()))),
        washout_references=tuple((x, y) for x, y in references.items() if y < math.inf),
        first_washouts=tuple(first_washouts.items()),
    )
    return demand.encode_payload(payload)
