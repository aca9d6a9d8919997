"""The check that a sender's own trials have not kept its response on during the looks at it.

A response that is released late can be at its full size before a push, which then changes nothing. A washout
is an interval in which the sender stays at neutral for longer than any release, while the receiver records.
Long holds supply most washouts at no cost. A pair without one requests it when nothing else keeps it open.
"""

import math
from collections.abc import Collection, Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.confirmation.raw_trains import is_train_paired
from vantra.detection.evidence import Neighbor, PairEvidence, Washout, WashoutLooks
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.model.events import SIGNIFICANT_SCORE, list_edges
from vantra.detection.model.raw_scale import (
    PRECISE_COUNT,
    SETTLING_TRIALS,
    measure_settled_scale,
)
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS
from vantra.detection.model.shape_search import MAX_RELEASE_TRIALS, compute_longest_release
from vantra.detection.readings.exact_values import is_rate_release_possible
from vantra.detection.rules.clearing import MIN_DEFICIT_FRACTION
from vantra.detection.rules.coincidence import compute_min_event
from vantra.detection.rules.hold_residuals import (
    MIN_CALM_FRACTION,
    RISE_COUNT,
    SETTLED_COUNT,
    HoldResiduals,
)
from vantra.detection.rules.release_levels import has_steady_level
from vantra.detection.rules.release_steps import compute_rise_bound, has_rise
from vantra.detection.rules.screening import compute_first_deficit
from vantra.experiment.demand import MIN_PHASE_COUNT, SPARE_TRIAL_COUNT
from vantra.experiment.trains import MIN_CELL_COUNT

MAX_CAP_FRACTION = 0.6  # Of a repeated washout. The rest of a hold is needed to measure a response.
PLANNED_CAP_FRACTION = 0.96  # The planner keeps slack below a cap, and rounds to cells.
# From the first of these counts, each hold that misses a washout halves it. From the other, none is required.
HALVING_COUNT, MAX_MISSED_COUNT = 2, 4
# A miss counts this much if it is probably no limit of the two loops: a fault, or pulses for other receivers.
TRANSIENT_WEIGHT = 0.25
# The first veto halves a washout. A shorter one may meet a periodic veto by chance, so it is tried twice.
VETO_WEIGHT = 0.5
LONG_HOLD_RATIO = 1.25  # Of a hold that had room for its washout.
MAX_LOOK_COUNT = 3  # After washouts and without a response. Later looks need none, even if the level changes.
MAX_SETTLING_HOLD_COUNT = 2  # A sweep's first holds, in which all loops take part, and one more for a fault.
START_TOLERANCE_TRIALS = 2  # A hold begins at a trial boundary, and its first reading is up to a trial later.
UNREPORTED_WEIGHT = 0.5  # A hold that was only planned may have failed, so it takes two.
RETURN_PROBABILITY = 0.8  # That a spread of `VARIANCE_FACTOR` times `min_effect` causes them, at least.
MAX_CHANCE = 0.25  # Of a disturbance at a pulse. Above it, chance can keep a majority for many holds.
MAX_COUPLED_REQUEST_COUNT = 12  # A confirmed pair is final after these, even if its level keeps shifting.
MAX_RISE_LOOK_COUNT = 12  # After washouts. A rise that has no shape by then only raises the stated bound.
MIN_CALM_COUNT = 2  # Washouts whose calm a pulse has ended. A single one may be an idle interval.


def _compute_washout_range(ledger: Ledger, index: int, sender: int) -> tuple[float, float]:
    """Return the washout that leaves room to measure a response, and the longest before one pulse."""
    channel, settings = ledger.channels[index], ledger.settings
    loop = ledger.topology.loops[ledger.pairs[sender].sender]
    cap_seconds = min(channel.max_hold_seconds, loop.get_max_hold_seconds(settings))
    trial_seconds = max(channel.period_seconds, loop.get_trial_seconds(settings))
    # Taking over from the tuner and handing back take a phase each, at the slower loop's pace.
    own_phase, phase = (
        trial_seconds + x.compute_ramp_seconds() + x.min_dwell_seconds for x in (ledger.loop, loop)
    )
    reserved_seconds = MIN_PHASE_COUNT * phase + 2 * max(own_phase, phase) + SPARE_TRIAL_COUNT * trial_seconds
    limit = max(PLANNED_CAP_FRACTION * cap_seconds - reserved_seconds, 0.0)
    margin = SETTLED_COUNT * channel.period_seconds
    return (
        min(MAX_RELEASE_TRIALS * channel.trial_seconds + margin, MAX_CAP_FRACTION * cap_seconds, limit),
        min(compute_longest_release(cap_seconds, channel.trial_seconds) + margin, limit),
    )


def compute_washout_seconds(ledger: Ledger, index: int, sender: int, is_longest: bool = True) -> float:
    """Return the washout that the two loops' limits allow on the channel at `index`.

    It outlasts `max_release_seconds`. Once a response has shown, it lasts as long as its release needs.
    """
    washout = ledger.pairs[sender].washouts.get(index, Washout())
    seconds, longest_seconds = _compute_washout_range(ledger, index, sender)
    channel, has_response = ledger.channels[index], _has_any_response(washout)
    margin = SETTLED_COUNT * channel.period_seconds
    if has_response and washout.release_seconds:
        longest_seconds = min(longest_seconds, max(seconds, washout.release_seconds + margin))
    elif not is_longest:
        longest_seconds = seconds
    elif not has_response:
        release = max(MAX_RELEASE_TRIALS * channel.trial_seconds, ledger.settings.max_release_seconds or 0.0)
        longest_seconds = min(longest_seconds, release + margin)
    if washout.missed_count < HALVING_COUNT:
        return longest_seconds
    return max(seconds / (1 << int(washout.missed_count) - 1), min(washout.allowed_seconds, longest_seconds))


def count_missed_washout(pair: PairEvidence, is_vetoed: bool) -> None:
    """Count a hold that was planned for the pair, and that ended before its look."""
    for washout in pair.washouts.values():
        if not washout.is_requested or _has_any_response(washout):
            continue
        if is_vetoed:
            washout.missed_count = max(washout.missed_count + VETO_WEIGHT, HALVING_COUNT)
            washout.allowed_seconds = 0.0
        else:
            washout.missed_count += TRANSIENT_WEIGHT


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


def _may_keep_values(channel: ChannelState, sender: int, probes: Iterable[int], seconds: float) -> bool:
    """Return whether a full probe may keep isolated values frequent during a washout of `seconds`."""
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
    starts = list_edges(fit.segment, sender)[:, 0]
    washout.onset_count += int((~residuals.mark_rises(residuals.onset_times, starts)).sum())
    washout.shift_count += int((~residuals.mark_rises(residuals.shift_times, starts)).sum())
    washout.reading_count += len(fit.design.times)
    for probe in sorted(set(keys["probe"][(keys["sender"] == sender) & keys["is_valid"]].tolist())):
        if channel.get_probe_factor(sender, probe) > 1:
            continue
        looks = washout.looks.setdefault(probe, WashoutLooks())
        edges = list_edges(fit.segment, sender, probe)
        rise = float(edges[0, 0])
        level, has_shape = residuals.compute_level(rise), bool(fit.model.get_shape(sender, probe))
        has_step = has_shape or residuals.has_shift(rise)  # A shape leaves no shift in the residuals.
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
            residuals.steps.add_rise(looks, edges)
            looks.has_rise = looks.count < MAX_RISE_LOOK_COUNT and has_rise(channel, looks)
            if has_response:
                release_seconds = residuals.find_last_change(float(starts[0])) - start
                washout.release_seconds = max(washout.release_seconds, release_seconds)
            looks.calm_scales += [scale] * has_returned
            looks.is_rate_release_possible = _may_keep_values(channel, sender, [probe], rise - start)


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
    pushed = set(fit.design.looks["sender"].tolist())
    for sender in sorted(holds.keys() & set(channel.tests["sender"].tolist())):
        pair = ledger.pairs[sender]
        if pair.is_washed_out or not (ledger.is_open[sender] or sender in measured):
            continue
        washout = pair.washouts.setdefault(index, Washout())
        start, end = (x - segment.start for x in holds[sender])
        seconds = compute_washout_seconds(ledger, index, sender) - tolerance
        if sender in measured:
            is_due = washout.is_requested and pair.sender in retested_senders
            is_due = is_due and bool(mark_masked_tests(ledger, index, sender).any())
            count = sum(x.count for x in washout.looks.values())
            _record_looks(channel, residuals, washout, sender, start, seconds)
            is_missed = count == sum(x.count for x in washout.looks.values())
            if is_due and is_missed and not _has_any_response(washout):
                is_long = min(end - start, times[-1]) > LONG_HOLD_RATIO * seconds
                washout.missed_count += TRANSIENT_WEIGHT if is_long else 1.0
                washout.allowed_seconds = float(list_edges(segment, sender)[0, 0]) - start
                has_room = washout.allowed_seconds >= SETTLED_COUNT * channel.period_seconds
                if washout.missed_count >= HALVING_COUNT + 1 and not (has_room or is_long):
                    washout.missed_count = MAX_MISSED_COUNT  # No shorter washout would rule out a release.
        edges = list_edges(segment, sender).ravel().tolist() if sender in pushed else []
        bounds = [start, *edges, min(end, float(times[-1]))]
        spans = [(x, y) for x, y in zip(bounds[::2], bounds[1::2], strict=True) if y - x >= seconds]
        if spans and (scale := residuals.get_scale(spans[0][1])) < math.inf:
            weight = 1.0 if sender in measured else UNREPORTED_WEIGHT
            probes = channel.tests["probe"][channel.tests["sender"] == sender].tolist()
            settled_at = spans[0][1] - SETTLED_COUNT * channel.period_seconds
            has_fall, bound = residuals.steps.measure_fall(spans[0][0], settled_at)
            if (
                residuals.is_steady(scale)
                and not has_fall
                and not residuals.has_more_values(spans[0], is_at_pulse=False)
                and not _may_keep_values(channel, sender, probes, spans[0][1] - spans[0][0])
            ):
                washout.steady_bound = min(washout.steady_bound, bound)
                washout.steady_levels.append(residuals.compute_level(time := (settled_at + spans[0][1]) / 2))
                washout.steady_times.append(segment.start + time)
                washout.steady_count += weight
                for looks in washout.looks.values():
                    looks.has_steady_hold |= any(x > segment.start for x, _ in looks.timed_levels[-1:])
                washout.steady_seconds = min(washout.steady_seconds, spans[0][1] - spans[0][0])
                washout.unseen_seconds = min(washout.unseen_seconds, float(times[0] - start))
            else:
                washout.changed_count += weight
    return _update_calm_scale(ledger, index)


def _has_shown_response(washout: Washout, looks: WashoutLooks) -> bool:
    """Return whether half of the pulses after a washout show a response; all, if chance often does."""
    is_common = RISE_COUNT * (washout.onset_count + washout.shift_count) > MAX_CHANCE * washout.reading_count
    return looks.has_rise or (1 if is_common else 2) * looks.response_count >= max(looks.count, 1)


def _has_response(washout: Washout, looks: WashoutLooks) -> bool:
    return looks.is_rate_release_possible or _has_shown_response(washout, looks)


def _has_any_response(washout: Washout) -> bool:
    return any(_has_response(washout, x) for x in washout.looks.values())


def _is_steady(washout: Washout) -> bool:
    return washout.steady_count >= 1 and washout.steady_count > washout.changed_count


def _is_covered(channel: ChannelState, washout: Washout, looks: WashoutLooks) -> bool:
    """Return whether steady washouts show that no release has masked the `looks`."""
    # A release that ended before the first reading has masked only the looks with a shorter lead.
    min_lead = washout.unseen_seconds - START_TOLERANCE_TRIALS * channel.trial_seconds
    is_steady = _is_steady(washout) and looks.lead_seconds >= min_lead
    return is_steady and has_steady_level(washout, looks, compute_min_event(channel))


def compute_ruled_out_release(ledger: Ledger, index: int, sender: int) -> float:
    """Return `ChannelBound.release_seconds` for the channel at `index`."""
    channel, pair = ledger.channels[index], ledger.pairs[sender]
    if pair.is_washed_out:
        return pair.ruled_out_releases.get(channel.model.id, 0.0)
    washout, lengths = pair.washouts.get(index, Washout()), []
    for probe in channel.tests["probe"][channel.tests["sender"] == sender].tolist():
        if channel.get_probe_factor(sender, probe) == 1:
            looks = washout.looks.get(probe, WashoutLooks())
            seconds = washout.steady_seconds if _is_covered(channel, washout, looks) else 0.0
            seconds = max(seconds, looks.washout_seconds if looks.count else 0.0)
            lengths.append(0.0 if _has_response(washout, looks) else seconds)
    # The last readings of a washout are the reference, so a release must have ended before them.
    return max(float(np.floor(min(lengths, default=0.0) - SETTLED_COUNT * channel.period_seconds)), 0.0)


def compute_release_effect(ledger: Ledger, index: int, sender: int) -> float:
    """Return `ChannelBound.release_effect` for the channel at `index`; infinite if nothing bounds it."""
    channel, pair = ledger.channels[index], ledger.pairs[sender]
    if pair.is_washed_out:
        return pair.ruled_out_release_effects.get(channel.model.id, math.inf)
    washout, bounds = pair.washouts.get(index, Washout()), []
    for probe in channel.tests["probe"][channel.tests["sender"] == sender].tolist():
        if channel.get_probe_factor(sender, probe) == 1:
            looks = washout.looks.get(probe, WashoutLooks())
            bound = washout.steady_bound if _is_covered(channel, washout, looks) else math.inf
            bounds.append(min(bound, compute_rise_bound(channel, looks)))
    return max(bounds, default=math.inf)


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
        if (looks.has_rise or looks.response_count > 1) and _has_shown_response(washout, looks)
        if not neighbors.get(sender, Neighbor()).shapes
    }


def count_masked_rises(ledger: Ledger, index: int, sender: int, probe: int) -> int:
    """Return how many pulses have undone a fall during their washouts, beyond the probe's fitted response."""
    neighbor = ledger.channels[index].model.neighbors.get(sender, Neighbor())
    washout = ledger.pairs[sender].washouts.get(index, Washout())
    looks = washout.looks.get(probe, WashoutLooks())
    is_explained = probe in neighbor.shapes or probe in neighbor.spreads or looks.calm_scales
    has_release = (washout.release_seconds or washout.changed_count) and _has_shown_response(washout, looks)
    return looks.response_count if has_release and not is_explained else 0


def mark_masked_tests(ledger: Ledger, index: int, sender: int) -> NDArray[np.bool_]:
    """Mark the sender's tests of full probes whose looks may have met a response that was already on."""
    channel, washout = ledger.channels[index], ledger.pairs[sender].washouts.get(index, Washout())
    is_masked = np.asarray(channel.tests["sender"] == sender)
    for row in is_masked.nonzero()[0].tolist():
        probe = int(channel.tests["probe"][row])
        looks = washout.looks.get(probe, WashoutLooks())
        is_full = channel.get_probe_factor(sender, probe) == 1
        is_due = not (looks.count or _is_covered(channel, washout, looks))
        is_due &= washout.missed_count < MAX_MISSED_COUNT
        is_masked[row] = is_full and (is_due or _has_response(washout, looks))
    return is_masked


def _is_unit_in_doubt(ledger: Ledger, index: int) -> bool:
    """Return whether an open pair's next washout may show that a spread has inflated the noise unit."""
    return not ledger.channels[index].model.noise.calm_scale and any(
        x.calm_scales and _has_response(pair.washouts[index], x)
        for pair, is_open in zip(ledger.pairs, ledger.is_open.tolist(), strict=True)
        if is_open and not pair.is_confirmed and index in pair.washouts
        for x in pair.washouts[index].looks.values()
    )


def _withdraw_tests(ledger: Ledger, index: int, sender: int, is_masked: NDArray[np.bool_]) -> None:
    """Request a look after a washout at each of the sender's tests that `is_masked` marks."""
    channel, washout = ledger.channels[index], ledger.pairs[sender].washouts.setdefault(index, Washout())
    if not (ledger.pairs[sender].is_confirmed or _has_any_response(washout)):
        for probe, ranges in channel.tests[["probe", "cleared"]][is_masked].tolist():
            washout.looks.setdefault(probe, WashoutLooks()).withdrawn_ranges = ranges
    channel.tests["cleared"][is_masked] = 0
    channel.tests["deficit"][is_masked] = _compute_min_deficit(ledger)
    channel.tests["delay"][is_masked] = MAX_EXCESS_DELAY_TRIALS * channel.trial_seconds
    washout.is_requested = True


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


def _compute_min_deficit(ledger: Ledger) -> float:
    return MIN_DEFICIT_FRACTION * compute_first_deficit(1 - ledger.settings.detection_probability)


def request_coupled_washouts(ledger: Ledger, is_complete: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Like `request_washouts`, for confirmed senders, whose verdicts must list the masked effects too."""
    is_waiting = np.zeros(len(ledger.pairs), bool)
    for sender in is_complete.nonzero()[0].tolist():
        pair = ledger.pairs[sender]
        if pair.is_washed_out or pair.coupled_washout_count >= MAX_COUPLED_REQUEST_COUNT:
            continue
        for index, channel in enumerate(ledger.channels):
            tests, looks = channel.tests, pair.washouts.get(index, Washout()).looks
            is_masked, is_visible = mark_masked_tests(ledger, index, sender), tests["score"] > VISIBLE_SCORE
            neighbor = channel.model.neighbors.get(sender, Neighbor())
            # A visible response needs one look after a washout, unless its own release is known to be late.
            measured = [x for x, y in looks.items() if y.count]
            measured = [x for x in measured if count_masked_rises(ledger, index, sender, x) != 1]
            measured += [x for x, y in neighbor.shapes.items() if y.is_released_late(channel.trial_seconds)]
            is_masked &= ~(is_visible & np.isin(tests["probe"], measured))
            if is_masked.any():
                _withdraw_tests(ledger, index, sender, is_masked)
                is_waiting[sender] = True
            if probes := tests["probe"][is_masked & is_visible].tolist():
                neighbor.unfinished_probes = [*neighbor.unfinished_probes, *probes]
                channel.model.neighbors[sender] = neighbor
        pair.coupled_washout_count += bool(is_waiting[sender])
    return is_waiting


def request_washouts(ledger: Ledger, is_cleared: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Withdraw the masked tests of the senders that `is_cleared` marks. Mark those that must stay open."""
    is_waiting = np.zeros(len(ledger.pairs), bool)
    senders = [x for x in is_cleared.nonzero()[0].tolist() if not ledger.pairs[x].is_washed_out]
    for index, channel in enumerate(ledger.channels if senders else ()):
        tests = channel.tests
        rows = np.isin(tests["sender"], senders if _is_unit_in_doubt(ledger, index) else []).nonzero()[0]
        is_waiting[tests["sender"][rows]] = True
        # One of them keeps a request, so that they are decided even if the other pair is abandoned.
        tests["cleared"][rows[:1]], tests["deficit"][rows[:1]] = 0, _compute_min_deficit(ledger)
        for sender in senders:
            if (is_masked := mark_masked_tests(ledger, index, sender)).any():
                _withdraw_tests(ledger, index, sender, is_masked)
                is_waiting[sender] = True
    for sender in senders:
        if not is_waiting[sender]:
            pair = ledger.pairs[sender]
            ids = {x: ledger.channels[x].model.id for x in pair.washouts if x < len(ledger.channels)}
            pair.ruled_out_releases = {ids[x]: compute_ruled_out_release(ledger, x, sender) for x in ids}
            pair.ruled_out_release_effects = {ids[x]: compute_release_effect(ledger, x, sender) for x in ids}
            pair.is_washed_out, pair.washouts = True, {}
    return is_waiting


def is_washout_requested(pair: PairEvidence) -> bool:
    return any(x.is_requested for x in pair.washouts.values())


def _is_settling_due(channel: ChannelState) -> bool:
    """Return whether the channel's pulses are so short that only a washout lets its responses decay."""
    seconds = SETTLING_TRIALS * channel.trial_seconds + PRECISE_COUNT * channel.period_seconds
    is_possible = seconds < MAX_CAP_FRACTION * channel.max_hold_seconds
    is_due = channel.needs_settled_readings and len(channel.model.segments) < MAX_SETTLING_HOLD_COUNT
    return is_possible and is_due and measure_settled_scale(channel) == math.inf


def compute_screening_washout(ledger: Ledger, index: int, sender: int) -> float:
    """Return the seconds of washout that the next look at `sender` needs on the channel at `index`."""
    channel, washout = ledger.channels[index], ledger.pairs[sender].washouts.get(index, Washout())
    # Without it, a spread that is released late would fill the readings of every sender's look.
    is_needed = bool(channel.model.noise.calm_scale)
    is_needed |= _is_settling_due(channel)
    is_needed |= any(x == channel.model.id for x, _ in ledger.pairs[sender].remeasured_tests)
    is_longest = _has_any_response(washout)
    if washout.is_requested:
        look_count = max((x.count for x in washout.looks.values()), default=0)
        is_needed |= not _is_steady(washout) and look_count < MAX_LOOK_COUNT
        is_longest |= bool(mark_masked_tests(ledger, index, sender).any())
    return compute_washout_seconds(ledger, index, sender, is_longest) if is_needed or is_longest else 0.0


def estimate_hold_limit(ledger: Ledger, index: int, sender: int) -> float:
    """Return the longest hold of the pair. Only missed washouts show the cap of the sender's agent."""
    channel, washout = ledger.channels[index], ledger.pairs[sender].washouts.get(index, Washout())
    if washout.missed_count < HALVING_COUNT or not washout.allowed_seconds:
        return channel.max_hold_seconds
    return min(channel.max_hold_seconds, washout.allowed_seconds / MAX_CAP_FRACTION)


def compute_train_washout(ledger: Ledger, suspect: Suspect) -> float:
    """Return the seconds after which a late release is over, so that the train's first rise shows."""
    channel = ledger.channels[suspect.channel]
    sender, probe, _, _, score = channel.tests[suspect.test].item()[:5]
    shape = channel.build_signal_model().get_shape(sender, probe)
    washout = ledger.pairs[sender].washouts.get(suspect.channel, Washout())
    if not (shape and score >= CERTAIN_SCORE and (washout.is_requested or washout.changed_count)):
        return 0.0
    if is_train_paired(channel, suspect.test):  # The opposite probe ends the response.
        return 0.0
    seconds = shape.fall.delay + START_TOLERANCE_TRIALS * channel.trial_seconds
    # One level shift also fits a shape that never falls, so only repeated rises justify half of a hold.
    is_repeated = washout.looks.get(probe, WashoutLooks()).response_count > 1
    if 2 * seconds > channel.max_hold_seconds and not is_repeated:
        return 0.0
    return min(seconds, compute_washout_seconds(ledger, suspect.channel, sender))


def is_release_too_late(ledger: Ledger, suspect: Suspect) -> bool:
    """Return whether no hold has room for the suspect's washout, and for a train's rise and its fall."""
    channel = ledger.channels[suspect.channel]
    seconds = 2 * compute_train_washout(ledger, suspect) + MIN_CELL_COUNT * channel.period_seconds
    return seconds > estimate_hold_limit(ledger, suspect.channel, int(channel.tests["sender"][suspect.test]))
