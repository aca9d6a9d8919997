"""Select the tests that may have their own shape or a second moment, and write what `irregular` finds."""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import TypeVar

import numpy as np
from msgspec.structs import astuple

from vantra.detection.arrays import BoolArray, mark_members
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Estimate, Neighbor, Table
from vantra.detection.model.coincidences import Coincidences
from vantra.detection.model.event_rates import count_excluded_delays
from vantra.detection.model.events import MAX_COINCIDENCE_SCORE, SIGNIFICANT_SCORE
from vantra.detection.model.irregular import Irregularity, ProbeAnalysis
from vantra.detection.model.looks import History
from vantra.detection.model.measurement import SUSPECT_SCORE, Measurement
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.screening import compute_first_deficit
from vantra.detection.model.shape_search import MAX_RELEASE_TRIALS, compute_longest_release
from vantra.experiment.lag import FloatArray

MAX_AMBIGUOUS_LOOK_COUNT = 8  # After these, a shape or a spread that has not become clear is absent.
# With fewer, a late release is fitted to the edge at a hold's start, which follows an unknown trial.
MIN_RELEASE_LOOK_COUNT = 4
# Beside a spread, the mean is measured with up to this many readings. A third of the spread then shows.
MAX_PUSHED_COUNT = 120
MIN_PUSHED_COUNT = 40  # From these, a spread has about `MAX_RELATIVE_ERROR`.
MAX_RELATIVE_ERROR = 0.125
LONG_LOOK_FACTOR = 10  # Of a first look's deficit. On a channel with white noise, it takes about 40 readings.
# After these, a probe of a coupled sender is no longer screened at other lags than that sender's.
MAX_OTHER_LAG_LOOK_COUNT = 12
SEARCH_INTERVAL = 4  # Looks between the searches for a shape, after `MAX_AMBIGUOUS_LOOK_COUNT`.
MAX_ERROR_RATIO = 4.0  # A fit whose error is this far below that of the plain mean has rejected the spread.
MAX_TERM_RATIO = 1.5  # A smaller change of a term does not outdate the fit.
MAX_RELEASE_RATIO = 1.5  # Of the fitted release of a spread to the latest one that the search looks for.

T = TypeVar("T")
# The shapes and the spreads of a channel's model as positive numbers, by their kind, sender and probe.
Terms = dict[tuple[str, int, int], FloatArray]


def describe_terms(channel: ChannelState) -> Terms:
    sizes: Terms = {}
    for sender, neighbor in channel.model.neighbors.items():
        sizes |= {
            ("shape", sender, x): y.build_row() + channel.trial_seconds for x, y in neighbor.shapes.items()
        }
        sizes |= {("spread", sender, x): np.array([y.effect]) for x, y in neighbor.spreads.items()}
    return sizes


def list_changed_senders(old: Terms, new: Terms) -> set[int]:
    """Return the senders whose terms outdate the fit under `old`."""
    ratios = {key: new[key] / old[key] for key in old.keys() & new.keys()}
    changed = (key for key, x in ratios.items() if np.abs(np.log(x)).max() > math.log(MAX_TERM_RATIO))
    return {sender for _, sender, _ in (*(old.keys() ^ new.keys()), *changed)}


def _update_entry(entries: dict[int, T], probe: int, value: T | None) -> dict[int, T]:
    """Return a copy, because fits of the channel share `entries`."""
    return {x: y for x, y in (entries | {probe: value}).items() if y is not None}


def _drop_endless_shape(channel: ChannelState, result: Irregularity) -> Irregularity:
    """Return `result` without the shape of a spread that would outlast every washout.

    Such a spread explains the noise of all readings, so none could refute it or calibrate the channel.
    """
    if not (result.spread and result.shape):
        return result
    fall, trial_seconds = result.shape.fall, channel.trial_seconds
    max_seconds = MAX_RELEASE_RATIO * compute_longest_release(channel.max_hold_seconds, trial_seconds)
    is_endless = fall.total_seconds > max_seconds or fall.time_constant > max(
        MAX_RELEASE_TRIALS * trial_seconds, 2 * channel.own_lag.time_constant
    )
    return result._replace(shape=None) if is_endless else result


def _write_test(channel: ChannelState, test: Table, result: Irregularity, is_confirmed: bool) -> None:
    """`test` is a view of one row."""
    sender, probe, *fields = test.item()[:5]
    neighbor, row = channel.model.neighbors.get(sender, Neighbor()), Estimate(*fields)
    mean = None if test["is_variance"] else row
    spread = result.spread or (
        row if test["is_variance"] and not (result.shape or result.is_chance) else None
    )
    is_sized = (
        mean and mean.score > 2 * CERTAIN_SCORE and not (spread and abs(mean.effect) < 2 * spread.effect)
    )
    if mean and result.mean:
        # A robust fit sizes the most frequent pushed value, such as that of a timeout, instead of the mean.
        is_sized = is_sized and result.mean.error < MAX_ERROR_RATIO * mean.error
    if result.mean and (result.shape or not is_sized):
        mean = result.mean
    # A mean that the spread exceeds is the weaker evidence. Failed trains alternate between the two.
    is_variance = spread is not None and (
        not mean or mean.score < SUSPECT_SCORE or abs(mean.effect) < spread.effect
    )
    if result.spread and mean and mean.score > SUSPECT_SCORE and not is_confirmed:
        is_variance ^= bool(test["failure_count"] % 2)
    test["effect"], test["error"], test["score"] = astuple((spread if is_variance else mean) or row)
    test["is_variance"] = is_variance
    is_visible = bool(is_variance and mean and mean.score > VISIBLE_SCORE)
    neighbor.means = _update_entry(neighbor.means, probe, mean if is_visible else None)
    neighbor.shapes = _update_entry(neighbor.shapes, probe, result.shape)
    neighbor.spreads = _update_entry(neighbor.spreads, probe, result.spread)
    first_deficit = compute_first_deficit(1 - channel.settings.detection_probability)
    is_unfinished = result.is_ambiguous and result.look_count < MAX_AMBIGUOUS_LOOK_COUNT
    if is_confirmed and result.shape and result.shape.is_released_late(channel.trial_seconds):
        is_unfinished |= result.look_count < MIN_RELEASE_LOOK_COUNT
    max_error = max(
        MAX_RELATIVE_ERROR * abs(mean.effect if mean else 0.0), channel.min_effect / VISIBLE_SCORE
    )
    has_exact_values = len(channel.model.sensor.isolated_values) > len(
        channel.model.sensor.list_error_codes()
    )
    # The readings of a short pulse may all be timeouts, although the push only makes them frequent.
    needed_count = MIN_PUSHED_COUNT * bool(result.spread or (is_confirmed and has_exact_values))
    if result.spread and mean and mean.error > max_error:
        needed_count = MAX_PUSHED_COUNT
    if result.pushed_count < needed_count:
        is_unfinished, test["deficit"] = True, LONG_LOOK_FACTOR * first_deficit
    if result.shape or result.spread:
        test["cleared"], test["deficit"] = 0, np.maximum(test["deficit"], first_deficit)
        neighbor.size = max(neighbor.size, abs(float(test["effect"][0])))
    if result.shape:
        test["delay"] = result.shape.fall.total_seconds
        test["bound"] = np.abs(test["effect"]) + 2 * test["error"]
    if is_unfinished and test["score"] > VISIBLE_SCORE:
        neighbor.unfinished_probes = [*neighbor.unfinished_probes, probe]
        test["deficit"] = np.maximum(test["deficit"], first_deficit * result.look_count)
    if neighbor != Neighbor():
        channel.model.neighbors[sender] = neighbor


def _mark_probes(tests: Table, probes: Mapping[int, Collection[int]]) -> BoolArray:
    is_marked = np.zeros(len(tests), bool)
    for sender, indexes in probes.items():
        if indexes:
            is_marked |= (tests["sender"] == sender) & mark_members(tests["probe"], indexes)
    return is_marked


def write_irregularities(
    channel: ChannelState,
    fits: Sequence[SegmentFit],
    tests: Table,
    fit: Measurement,
    coincidences: Coincidences,
    history: History,
    searched_senders: Collection[int],
) -> None:
    """Update `tests`, which have the estimates under their senders' lags. `fit` has isolated probes.

    The shapes of all but `searched_senders` stay as they are.
    """
    neighbors = channel.model.neighbors
    is_known = _mark_probes(tests, {x: y.shapes.keys() | y.spreads.keys() for x, y in neighbors.items()})
    was_unfinished = _mark_probes(tests, {x: y.unfinished_probes for x, y in neighbors.items()})
    for sender in tests["sender"][was_unfinished].tolist():
        neighbors[sender].unfinished_probes = []
    is_visible, is_open = tests["score"] > VISIBLE_SCORE, tests["deficit"] > 0
    is_other_probe = is_open & ~is_visible & mark_members(fit.rows, fit.rows[is_visible | is_known])
    has_other_lag = (np.abs(fit.effects) / fit.errors).max(axis=1) > SUSPECT_SCORE
    is_unexplained = (
        is_open & (coincidences.residual_scores > SIGNIFICANT_SCORE) | is_other_probe & has_other_lag
    )
    is_unexplained[list(history.released_tests)] = True
    is_selected = is_known | is_unexplained | (tests["score"] > SUSPECT_SCORE)
    if channel.model.sensor.isolated_values:
        is_selected |= coincidences.scores > SIGNIFICANT_SCORE
    if channel.model.sensor.isolated_values or coincidences.has_late_extremes:
        trials = count_excluded_delays(channel.trial_seconds, channel.max_hold_seconds)
        delay = channel.own_lag.delay + trials * channel.trial_seconds
        tests["delay"] = np.maximum(tests["delay"], delay * (coincidences.is_rate_open & is_open))
    has_new_shape = set[int]()
    for test in (is_selected | is_visible & history.is_confirmed).nonzero()[0].tolist():
        sender, probe, effect = tests[test].item()[:3]
        if not (analysis := ProbeAnalysis(channel, fits, coincidences.history, sender, probe)).fits:
            continue
        is_other = (tests["sender"] == sender) & (tests["probe"] != probe) & (tests["score"] > CERTAIN_SCORE)
        is_other &= ~mark_members(tests["probe"], analysis.neighbor.shapes) & ~tests["is_variance"]
        if analysis.known and not history.tests["is_variance"][test]:
            effect = history.tests["effect"][test]
        elif tests["is_variance"][test] or not is_visible[test]:
            effect = 0.0
        count = analysis.look_count
        is_due = sender in searched_senders and (
            count <= MAX_AMBIGUOUS_LOOK_COUNT or not count % SEARCH_INTERVAL
        )
        if rate_response := analysis.measure_rate_response(float(tests["effect"][test])):
            result = rate_response
        elif is_due:
            has_other_response = bool(is_other.any()) and sender not in has_new_shape
            result = analysis.find_irregularity(effect, bool(is_unexplained[test]), has_other_response)
        else:
            result = analysis.measure_irregularity(analysis.known, bool(was_unfinished[test]))
        result = _drop_endless_shape(channel, result)
        if result.shape and not analysis.known:  # The sender's lag may then fit its other probes.
            has_new_shape.add(sender)
        _write_test(channel, tests[test : test + 1], result, bool(history.is_confirmed[test]))
    is_small = (np.abs(tests["effect"]) + 2 * tests["error"] < fit.sizes[:, 0]) & (
        tests["score"] <= VISIBLE_SCORE
    )
    is_doubtful = has_other_lag | (coincidences.scores > MAX_COINCIDENCE_SCORE)
    # A misfit of the visible response never averages out, and without noise it is always significant.
    max_counts = (
        MAX_OTHER_LAG_LOOK_COUNT
        * (1 + is_doubtful)
        * bool(channel.model.noise.quiet_scale or channel.model.sensor.is_event_count)
    )
    tests["deficit"][is_other_probe & is_small & (fit.look_counts >= max_counts)] = 0.0
