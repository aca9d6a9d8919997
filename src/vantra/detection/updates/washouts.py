"""Record the washouts that a hold supplies, and withdraw the tests that the release rule keeps open."""

import math
from collections.abc import Collection, Mapping

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor, PairEvidence, Washout, WashoutLooks
from vantra.detection.ledger import Ledger
from vantra.detection.model.events import SIGNIFICANT_SCORE, list_edges
from vantra.detection.model.hold_residuals import MIN_CALM_FRACTION, RISE_COUNT, SETTLED_COUNT, HoldResiduals
from vantra.detection.model.isolated_values import is_rate_release_possible
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.release_steps import has_rise
from vantra.detection.model.shape_search import MAX_RELEASE_TRIALS
from vantra.detection.rules.interface import Bound, MeasurementRequest, RuleResult
from vantra.detection.rules.release import (
    HALVING_COUNT,
    MAX_MISSED_COUNT,
    START_TOLERANCE_TRIALS,
    has_any_response,
    has_shown_response,
)
from vantra.detection.updates.combination import open_tests, replace_request
from vantra.detection.washout_lengths import (
    compute_washout_seconds,
    evaluate_release,
    list_doubtful_senders,
    mark_masked_tests,
    mark_unit_reminders,
)
from vantra.experiment.rule_ids import RuleId

# A miss counts this much if it is probably no limit of the two loops: a fault, or pulses for other receivers.
TRANSIENT_WEIGHT = 0.25
# The first veto halves a washout. A shorter one may meet a periodic veto by chance, so it is tried twice.
VETO_WEIGHT = 0.5
LONG_HOLD_RATIO = 1.25  # Of a hold that had room for its washout.
UNREPORTED_WEIGHT = 0.5  # A hold that was only planned may have failed, so it takes two.
RETURN_PROBABILITY = 0.8  # That a spread of `VARIANCE_FACTOR` times `min_effect` causes them, at least.
MAX_COUPLED_REQUEST_COUNT = 12  # A confirmed pair is final after these, even if its level keeps shifting.
MAX_RISE_LOOK_COUNT = 12  # After washouts. A rise that has no shape by then only raises the stated bound.
MIN_CALM_COUNT = 2  # Washouts whose calm a pulse has ended. A single one may be an idle interval.


def count_missed_washout(pair: PairEvidence, is_vetoed: bool) -> None:
    """Count a hold that was planned for the pair, and that ended before its look."""
    for washout in pair.washouts.values():
        if not washout.is_requested or has_any_response(washout):
            continue
        if is_vetoed:
            washout.missed_count = max(washout.missed_count + VETO_WEIGHT, HALVING_COUNT)
            washout.allowed_seconds = 0.0
        else:
            washout.missed_count += TRANSIENT_WEIGHT


def count_interrupted_hold(pair: PairEvidence) -> None:
    """Count a hold with any experiment of the pair's sender that gave no result."""
    for washout in pair.washouts.values():
        washout.interrupted_count += has_any_response(washout)


def _score_returns(washout: Washout, looks: WashoutLooks) -> float:
    """Return the log-likelihood ratio that the probe, and not chance, ends the calm of its washouts."""
    chance = min(RISE_COUNT * (washout.onset_count + 0.5) / (washout.reading_count + 1), RETURN_PROBABILITY)
    count = len(looks.calm_scales)
    return count * math.log(RETURN_PROBABILITY / chance) + (looks.count - count) * math.log(
        (1 - RETURN_PROBABILITY) / (1 - chance)
    )


def _update_calm_scale(ledger: Ledger, index: int) -> bool:
    """Set `NoiseModel.calm_scale`. Return whether it has become known or unknown."""
    channel, min_score = ledger.channels[index], SIGNIFICANT_SCORE + math.log(len(ledger.pairs))
    scales = {
        sender: float(np.median(looks.calm_scales))
        for sender, pair in enumerate(ledger.pairs)
        if (washout := pair.washouts.get(index))
        for looks in washout.looks.values()
        if len(looks.calm_scales) >= MIN_CALM_COUNT and _score_returns(washout, looks) > min_score
    }
    noise = channel.model.noise
    was_known, noise.calm_scale = bool(noise.calm_scale), min(scales.values(), default=0.0)
    if scales and not was_known:  # The other senders' looks may have met the spread, and seem to cause it.
        is_exposed = ledger.is_open & ~np.array([pair.is_confirmed for pair in ledger.pairs])
        is_exposed[list(scales)] = False
        channel.reset_tests(is_exposed[channel.tests["sender"]])
    return bool(scales) != was_known


def _may_keep_values(channel: ChannelState, sender: int, probe: int | None, seconds: float) -> bool:
    """Return whether `probe`, or any full one, may keep isolated values frequent for `seconds`."""
    if not channel.model.sensor.isolated_values:
        return False
    probes = channel.tests["probe"][channel.tests["sender"] == sender].tolist() if probe is None else [probe]
    max_release = max(seconds - SETTLED_COUNT * channel.period_seconds, 0.0)
    keys = ((sender, x) for x in probes if channel.get_probe_factor(sender, x) == 1)
    return any(is_rate_release_possible(channel, key, max_release) for key in keys)


def _record_looks(
    channel: ChannelState,
    residuals: HoldResiduals,
    washout: Washout,
    sender: int,
    start: float,
    seconds: float,
) -> None:
    """Add the looks at `sender`, whose hold began at `start` and whose washout takes `seconds`."""
    fit, keys = residuals.fit, residuals.fit.design.looks
    washout.onset_count += residuals.count_other_events(residuals.onset_times, sender)
    washout.shift_count += residuals.count_other_events(residuals.shift_times, sender)
    washout.reading_count += len(fit.design.times)
    for probe in sorted({y for x, y, is_valid in keys.tolist() if x == sender and is_valid}):
        if channel.get_probe_factor(sender, probe) > 1:
            continue
        looks = washout.looks.setdefault(probe, WashoutLooks())
        edges = list_edges(fit.segment, sender, probe)
        rise = edges.item(0)
        level, has_shape = residuals.compute_level(rise), bool(fit.model.get_shape(sender, probe))
        has_step = has_shape or residuals.has_shift(rise, rise)  # A shape leaves no shift in the residuals.
        looks.timed_levels.append((fit.segment.start + rise, level))
        looks.has_step, levels = looks.has_step or has_step, [*looks.levels, level]
        looks.lead_seconds, looks.levels = max(looks.lead_seconds, rise - start), [min(levels), max(levels)]
        scale, has_returned = residuals.get_scale(rise), residuals.has_noise_returned(rise)
        washout.is_requested |= has_returned and scale < MIN_CALM_FRACTION * channel.model.noise.unit
        # Under a short cap, a whole washout has too few readings for `scale`.
        if rise - start >= seconds and (scale < math.inf or rise >= seconds):
            has_response = has_returned or has_step
            if seconds < MAX_RELEASE_TRIALS * channel.trial_seconds:  # A longer one outlasts those releases.
                has_response |= residuals.has_gap_ended(rise)
            has_response |= residuals.has_more_values((start, rise), is_at_pulse=True)
            looks.count, looks.response_count = looks.count + 1, looks.response_count + has_response
            looks.washout_seconds = min(looks.washout_seconds, rise - start)
            scores, information = residuals.steps.measure_rise(edges)
            looks.rise_scores = np.add(looks.rise_scores or 0.0, scores).tolist()
            looks.rise_information = np.add(looks.rise_information or 0.0, information).tolist()
            looks.has_rise = looks.count < MAX_RISE_LOOK_COUNT and has_rise(channel, looks)
            if has_response:
                release_seconds = residuals.find_last_change(list_edges(fit.segment, sender).item(0)) - start
                washout.release_seconds = max(washout.release_seconds, release_seconds)
            looks.calm_scales += [scale] * has_returned
            looks.is_rate_release_possible = _may_keep_values(channel, sender, probe, rise - start)


def record_washouts(
    ledger: Ledger,
    index: int,
    fit: SegmentFit,
    holds: Mapping[int, tuple[float, float]],
    retested_senders: Collection[str],
) -> bool:
    """Add the newest segment of the channel at `index`. Return whether its noise model is outdated.

    `holds` has, by sender, the interval in which it held, in service time. Only a sender with a valid look
    has reported that it did. Only a hold that was planned for one of `retested_senders` can miss its washout.
    """
    channel, segment, times = ledger.channels[index], fit.segment, fit.design.times
    residuals, measured = HoldResiduals(channel, fit), segment.list_measured_senders()
    tolerance = START_TOLERANCE_TRIALS * channel.trial_seconds
    pushed, last_time = set(fit.design.looks["sender"].tolist()), times.item(-1)
    for sender in sorted(holds.keys() & set(channel.tests["sender"].tolist())):
        pair = ledger.pairs[sender]
        if pair.is_washed_out or not (ledger.is_open[sender] or sender in measured):
            continue
        washout = pair.washouts.get(index) or pair.washouts.setdefault(index, Washout())
        start, end = holds[sender][0] - segment.start, holds[sender][1] - segment.start
        seconds = compute_washout_seconds(ledger, index, sender) - tolerance
        if sender in measured:
            is_due = washout.is_requested and pair.sender in retested_senders
            is_due = is_due and bool(mark_masked_tests(ledger, index, sender).any())
            count = sum(x.count for x in washout.looks.values())
            _record_looks(channel, residuals, washout, sender, start, seconds)
            is_missed = count == sum(x.count for x in washout.looks.values())
            if is_due and is_missed and not has_any_response(washout):
                is_long = min(end - start, last_time) > LONG_HOLD_RATIO * seconds
                washout.missed_count += TRANSIENT_WEIGHT if is_long else 1.0
                washout.allowed_seconds = float(list_edges(segment, sender)[0, 0]) - start
                has_room = washout.allowed_seconds >= SETTLED_COUNT * channel.period_seconds
                if washout.missed_count >= HALVING_COUNT + 1 and not (has_room or is_long):
                    washout.missed_count = MAX_MISSED_COUNT  # No shorter washout would rule out a release.
        edges = list_edges(segment, sender).ravel().tolist() if sender in pushed else []
        bounds = [start, *edges, min(end, last_time)]
        spans = [(x, y) for x, y in zip(bounds[::2], bounds[1::2], strict=True) if y - x >= seconds]
        if spans and (scale := residuals.get_scale(spans[0][1])) < math.inf:
            weight = 1.0 if sender in measured else UNREPORTED_WEIGHT
            settled_at = spans[0][1] - SETTLED_COUNT * channel.period_seconds
            has_fall, bound = residuals.steps.measure_fall(spans[0][0], settled_at)
            is_steady = residuals.is_steady(scale) and not (
                residuals.has_more_values(spans[0], is_at_pulse=False)
                or _may_keep_values(channel, sender, None, spans[0][1] - spans[0][0])
            )
            # A small step leaves a look as unmasked as the levels of other holds could show it to be.
            for looks in washout.looks.values() if is_steady else ():
                looks.has_steady_hold |= any(x > segment.start for x, _ in looks.timed_levels[-1:])
            if is_steady and not has_fall and not residuals.has_shift(*spans[0]):
                washout.steady_bound = min(washout.steady_bound, bound)
                washout.steady_levels.append(residuals.compute_level(time := (settled_at + spans[0][1]) / 2))
                washout.steady_times.append(segment.start + time)
                washout.steady_count += weight
                washout.steady_seconds = min(washout.steady_seconds, spans[0][1] - spans[0][0])
                washout.unseen_seconds = min(washout.unseen_seconds, times.item(0) - start)
            else:
                washout.changed_count += weight
    return _update_calm_scale(ledger, index)


def list_released_tests(ledger: Ledger, index: int) -> set[tuple[int, int]]:
    """Return each sender and probe whose pulses show a response after washouts on the channel at `index`.

    One shift may belong to an adjacent pulse. And beside another probe's shape, a second one would fit the
    release at the start of each hold. A shape would also fit a run of isolated values, whose rate has its
    own test.
    """
    if ledger.channels[index].model.sensor.isolated_values:
        return set()
    neighbors = ledger.channels[index].model.neighbors
    return {
        (sender, probe)
        for sender, pair in enumerate(ledger.pairs)
        if (washout := pair.washouts.get(index)) and washout.is_requested
        for probe, looks in washout.looks.items()
        if (looks.has_rise or looks.response_count > 1) and has_shown_response(washout, looks)
        if not neighbors.get(sender, Neighbor()).shapes
    }


def count_masked_rises(ledger: Ledger, index: int, sender: int, probe: int) -> int:
    """Return how many pulses have undone a fall during their washouts, beyond the probe's fitted response."""
    neighbor = ledger.channels[index].model.neighbors.get(sender, Neighbor())
    washout = ledger.pairs[sender].washouts.get(index, Washout())
    looks = washout.looks.get(probe, WashoutLooks())
    is_explained = probe in neighbor.shapes or probe in neighbor.spreads or looks.calm_scales
    has_release = (washout.release_seconds or washout.changed_count) and has_shown_response(washout, looks)
    return looks.response_count if has_release and not is_explained else 0


def _withdraw_tests(ledger: Ledger, index: int, sender: int, results: Mapping[int, RuleResult]) -> bool:
    """Request a look after a washout at each of the sender's tests with a request. Return whether any."""
    channel, pair = ledger.channels[index], ledger.pairs[sender]
    requests = {row: x for row, x in results.items() if isinstance(x, MeasurementRequest)}
    for row, request in requests.items():
        washout = pair.washouts.setdefault(index, Washout())
        if not (pair.is_confirmed or has_any_response(washout)):
            probe, ranges = channel.tests[["probe", "cleared"]][row].item()
            washout.looks.setdefault(probe, WashoutLooks()).withdrawn_ranges = ranges
        washout.is_requested = True
        replace_request(channel, row, request)
    return bool(requests)


def _combine_bounds(results: Mapping[int, RuleResult]) -> Bound:
    bounds = [x if isinstance(x, Bound) else Bound(math.inf) for x in results.values()] or [Bound(math.inf)]
    return Bound(max(x.effect for x in bounds), release_seconds=min(x.release_seconds for x in bounds))


def find_release_bound(ledger: Ledger, index: int, sender: int) -> Bound:
    """Return what the washouts of `sender` exclude on the channel at `index`."""
    pair, channel_id = ledger.pairs[sender], ledger.channels[index].model.id
    if not pair.is_washed_out:
        return _combine_bounds(evaluate_release(ledger, index, sender))
    effect = pair.ruled_out_release_effects.get(channel_id, math.inf)
    return Bound(effect, release_seconds=pair.ruled_out_releases.get(channel_id, 0.0))


def restore_withdrawn_tests(ledger: Ledger, index: int, pushed_senders: Collection[int]) -> None:
    """Before a new segment, clear again the tests that lack only a washout, which it may supply at no cost.

    `request_washouts` withdraws those that it does not cover. A new look decides those of `pushed_senders`.
    """
    tests = ledger.channels[index].tests
    for sender, pair in enumerate(ledger.pairs):
        for probe, looks in pair.washouts[index].looks.items() if index in pair.washouts else ():
            ranges, looks.withdrawn_ranges = looks.withdrawn_ranges, 0
            if ranges and sender not in pushed_senders:
                # The evidence of a test may have been discarded since.
                is_restored = np.isfinite(tests["error"]) & (tests["first_deflection"] > 0)
                is_restored &= (tests["sender"] == sender) & (tests["probe"] == probe)
                tests["cleared"][is_restored], tests["deficit"][is_restored] = ranges, 0.0


def request_coupled_washouts(ledger: Ledger, is_complete: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Like `request_washouts`, for confirmed senders, whose verdicts must list the masked effects too."""
    is_waiting = np.zeros(len(ledger.pairs), bool)
    for sender in is_complete.nonzero()[0].tolist():
        pair = ledger.pairs[sender]
        if pair.is_washed_out or pair.coupled_washout_count >= MAX_COUPLED_REQUEST_COUNT:
            continue
        for index, channel in enumerate(ledger.channels):
            tests, looks = channel.tests, pair.washouts.get(index, Washout()).looks
            results, is_visible = evaluate_release(ledger, index, sender), tests["score"] > VISIBLE_SCORE
            neighbor = channel.model.neighbors.get(sender, Neighbor())
            # A visible response needs one look after a washout, unless its own release is known to be late.
            measured = [x for x, y in looks.items() if y.count]
            measured = [x for x in measured if count_masked_rises(ledger, index, sender, x) != 1]
            measured += [x for x, y in neighbor.shapes.items() if y.is_released_late(channel.trial_seconds)]
            results = {
                row: x
                for row, x in results.items()
                if isinstance(x, MeasurementRequest)
                and not (is_visible[row] and tests["probe"][row] in measured)
            }
            is_waiting[sender] |= _withdraw_tests(ledger, index, sender, results)
            if probes := [int(tests["probe"][row]) for row in results if is_visible[row]]:
                neighbor.unfinished_probes = [*neighbor.unfinished_probes, *probes]
                channel.model.neighbors[sender] = neighbor
        pair.coupled_washout_count += bool(is_waiting[sender])
    return is_waiting


def request_washouts(ledger: Ledger, is_cleared: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Withdraw the masked tests of the senders that `is_cleared` marks. Mark those that must stay open."""
    is_waiting = np.zeros(len(ledger.pairs), bool)
    senders = [x for x in is_cleared.nonzero()[0].tolist() if not ledger.pairs[x].is_washed_out]
    bounds: dict[int, dict[str, Bound]] = {x: {} for x in senders}
    for index, channel in enumerate(ledger.channels if senders else ()):
        if list_doubtful_senders(ledger, index):
            rows = mark_members(channel.tests["sender"], senders).nonzero()[0]
            is_waiting[channel.tests["sender"][rows]] = True
            # One of them keeps a request, so that they are decided even if the other pair is abandoned.
            if not (mark_unit_reminders(channel) & ledger.is_open[channel.tests["sender"]]).any():
                open_tests(channel, rows[:1])
                channel.tests["rule_id"][rows[:1]] = RuleId.CALIBRATION
        for sender in senders:
            results = evaluate_release(ledger, index, sender)
            is_waiting[sender] |= _withdraw_tests(ledger, index, sender, results)
            if index in ledger.pairs[sender].washouts:
                bounds[sender][channel.model.id] = _combine_bounds(results)
    for sender in senders:
        if not is_waiting[sender]:
            pair = ledger.pairs[sender]
            pair.ruled_out_releases = {x: y.release_seconds for x, y in bounds[sender].items()}
            pair.ruled_out_release_effects = {x: y.effect for x, y in bounds[sender].items()}
            pair.is_washed_out, pair.washouts = True, {}
    return is_waiting
