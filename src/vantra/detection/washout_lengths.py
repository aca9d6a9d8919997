"""How long a washout the next look or train of a pair needs, and what the two loops' limits allow."""

import math

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import CERTAIN_SCORE, ChannelState
from vantra.detection.confirmation.raw_trains import is_train_paired
from vantra.detection.evidence import PairEvidence, Washout, WashoutLooks
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.model.hold_residuals import SETTLED_COUNT
from vantra.detection.model.raw_scale import PRECISE_COUNT, SETTLING_TRIALS, measure_settled_scale
from vantra.detection.model.shape_search import MAX_RELEASE_TRIALS, compute_longest_release
from vantra.detection.rules import release
from vantra.detection.rules.interface import MeasurementRequest, RuleResult
from vantra.detection.rules.release import (
    HALVING_COUNT,
    START_TOLERANCE_TRIALS,
    has_any_response,
    has_masked_response,
    is_mostly_steady,
)
from vantra.experiment.demand import MIN_PHASE_COUNT, SPARE_TRIAL_COUNT
from vantra.experiment.rule_ids import RuleId
from vantra.experiment.trains import MIN_CELL_COUNT

MAX_CAP_FRACTION = 0.6  # Of a repeated washout. The rest of a hold is needed to measure a response.
PLANNED_CAP_FRACTION = 0.96  # The planner keeps slack below a cap, and rounds to cells.
MAX_LOOK_COUNT = 3  # After washouts and without a response. Later looks need none, even if the level changes.
# After this many holds, a response without a known release gets the ordinary washout, after which it showed.
MAX_INTERRUPTED_COUNT = 8
MAX_SETTLING_HOLD_COUNT = 2  # A sweep's first holds, in which all loops take part, and one more for a fault.
MIN_READING_FRACTION = 0.85  # Of the scheduled readings, on a channel that records only a washout's end.
MAX_CALM_UNIT_RATIO = 2.0  # Of the noise unit to the noise between spikes, on a channel without a load.


def evaluate_release(ledger: Ledger, index: int, sender: int) -> dict[int, RuleResult]:
    """Return the results of the release rule for `sender` on the channel at `index`."""
    washout = ledger.pairs[sender].washouts.get(index, Washout())
    return release.evaluate_rule(ledger.channels[index].copy_state(), washout, sender)


def mark_masked_tests(ledger: Ledger, index: int, sender: int) -> NDArray[np.bool_]:
    """Mark the sender's tests of full probes whose looks may have met a response that was already on."""
    is_masked = np.zeros(len(ledger.channels[index].tests), bool)
    for row, result in evaluate_release(ledger, index, sender).items():
        is_masked[row] = isinstance(result, MeasurementRequest)
    return is_masked


def list_doubtful_senders(ledger: Ledger, index: int) -> list[int]:
    """Return the open senders whose next washout may show that a spread has inflated the noise unit."""
    if ledger.channels[index].model.noise.calm_scale:
        return []
    return [
        sender
        for sender, (pair, is_open) in enumerate(zip(ledger.pairs, ledger.is_open.tolist(), strict=True))
        if is_open and not pair.is_confirmed and (washout := pair.washouts.get(index))
        if any(x.calm_scales and has_masked_response(washout, x) for x in washout.looks.values())
    ]


def mark_unit_reminders(channel: ChannelState) -> NDArray[np.bool_]:
    """Mark the tests that are open only so that the pairs that wait for a doubtful sender get decided."""
    tests = channel.tests
    return np.asarray(
        (tests["rule_id"] == RuleId.CALIBRATION) & (tests["deficit"] > 0) & channel.is_calibrated
    )


def _compute_washout_range(ledger: Ledger, index: int, sender: int) -> tuple[float, float]:
    """Return the washout that leaves room to measure a response, and the longest before one pulse."""
    channel, settings = ledger.channels[index], ledger.settings
    loop = ledger.topology.loops[ledger.pairs[sender].sender]
    cap_seconds = min(channel.max_hold_seconds, loop.get_max_hold_seconds(settings))
    trial_seconds = max(channel.period_seconds, loop.get_trial_seconds(settings))
    # Taking over from the tuner and handing back take a phase each, at the slower loop's pace.
    own_phase = trial_seconds + ledger.compute_ramp_seconds(ledger.loop.id) + ledger.loop.min_dwell_seconds
    phase = trial_seconds + ledger.compute_ramp_seconds(loop.id) + loop.min_dwell_seconds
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
    channel, has_response = ledger.channels[index], has_any_response(washout)
    margin = SETTLED_COUNT * channel.period_seconds
    if has_response and washout.release_seconds:
        longest_seconds = min(longest_seconds, max(seconds, washout.release_seconds + margin))
    elif not is_longest or washout.interrupted_count >= MAX_INTERRUPTED_COUNT:
        longest_seconds = seconds
    elif not has_response:
        release = max(MAX_RELEASE_TRIALS * channel.trial_seconds, ledger.settings.max_release_seconds or 0.0)
        longest_seconds = min(longest_seconds, release + margin)
    if washout.missed_count < HALVING_COUNT:
        return longest_seconds
    return max(seconds / (1 << int(washout.missed_count) - 1), min(washout.allowed_seconds, longest_seconds))


def is_washout_requested(pair: PairEvidence) -> bool:
    return any(x.is_requested for x in pair.washouts.values())


def _is_settling_due(channel: ChannelState) -> bool:
    """Return whether the channel's pulses are so short that only a washout lets its responses decay."""
    seconds = SETTLING_TRIALS * channel.trial_seconds + PRECISE_COUNT * channel.period_seconds
    is_possible = seconds < MAX_CAP_FRACTION * channel.max_hold_seconds
    is_due = channel.needs_settled_readings and len(channel.model.segments) < MAX_SETTLING_HOLD_COUNT
    return is_possible and is_due and measure_settled_scale(channel) == math.inf


def _needs_whole_washout(ledger: Ledger, index: int, sender: int) -> bool:
    """Return whether the next look at `sender` on the channel at `index` needs calm readings before it."""
    channel = ledger.channels[index]
    # Without it, a spread that is released late would fill the readings of every sender's look.
    is_needed = bool(channel.model.noise.calm_scale) or _is_settling_due(channel)
    return is_needed or any(x == channel.model.id for x, _ in ledger.pairs[sender].remeasured_tests)


def compute_washout_reference(ledger: Ledger, index: int, sender: int) -> float:
    """Return for how many seconds at the end of a screening washout the channel at `index` must record.

    The pulse after a washout shows a masked response by its rise. The earlier readings matter once a rise has
    shown, and on a channel whose loads or isolated values take many readings to describe.
    """
    channel, pair = ledger.channels[index], ledger.pairs[sender]
    washout, noise = pair.washouts.get(index, Washout()), channel.model.noise
    has_rise = has_any_response(washout) or any(x.response_count for x in washout.looks.values())
    has_load = noise.lines or noise.unit > MAX_CALM_UNIT_RATIO * channel.quiet_scale
    is_irregular = has_load or channel.model.sensor.isolated_values or channel.is_level
    sensor = channel.model.sensor
    # The last part of a washout would have too few readings.
    is_irregular = is_irregular or (
        sensor.reading_count < MIN_READING_FRACTION * sensor.sampled_seconds / channel.period_seconds
    )
    if has_rise or is_irregular or pair.is_confirmed or washout.missed_count:
        return math.inf
    return math.inf if _needs_whole_washout(ledger, index, sender) else PRECISE_COUNT * channel.period_seconds


def compute_screening_washout(ledger: Ledger, index: int, sender: int) -> float:
    """Return the seconds of washout that the next look at `sender` needs on the channel at `index`."""
    washout = ledger.pairs[sender].washouts.get(index, Washout())
    is_needed, is_longest = _needs_whole_washout(ledger, index, sender), has_any_response(washout)
    if washout.is_requested:
        look_count = max((x.count for x in washout.looks.values()), default=0)
        is_needed |= not is_mostly_steady(washout) and look_count < MAX_LOOK_COUNT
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
