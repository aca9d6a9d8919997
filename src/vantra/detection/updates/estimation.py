"""Update a channel's tests from its stored readings.

`fitting` fits the readings, `measurement` estimates the tests, the rules decide them and `sizing` sizes
their responses.
"""

from collections.abc import Collection, Sequence

import numpy as np

from vantra.detection.arrays import IndexArray, mark_members
from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import ChannelModel, Table
from vantra.detection.model.coincidences import measure_coincidences
from vantra.detection.model.design import compute_median
from vantra.detection.model.events import SIGNIFICANT_SCORE
from vantra.detection.model.exclusions import measure_exclusions
from vantra.detection.model.fitting import ChannelFit, fit_channel
from vantra.detection.model.looks import History
from vantra.detection.model.measurement import (
    Measurement,
    isolate_probes,
    measure_tests,
)
from vantra.detection.model.neighbors import predict_effects
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.screening import compute_first_deficit
from vantra.detection.rules import raw_readings
from vantra.detection.rules.interface import MeasuredTests
from vantra.detection.updates.combination import apply_model_rules, write_results
from vantra.detection.updates.irregular_tests import (
    describe_terms,
    list_changed_senders,
    write_irregularities,
)
from vantra.detection.updates.response_times import PairContext, load_history, write_response_times
from vantra.detection.updates.responses import write_responses, write_suspects
from vantra.detection.updates.reversals import discard_reversed_looks
from vantra.protocol.verdicts import TimeSpan

MAX_PASS_COUNT = 4  # A pass that finds a shape or a spread is repeated with it in the model.


def update_tests(channel: ChannelState, senders: set[int] | None, context: PairContext) -> SegmentFit | None:
    """Update the tests of `senders` after a new segment, or all tests if `senders` is None.

    Returns the fit of the newest segment, if it has a look at one of them.
    """
    previous, searched_senders = channel.tests.copy(), {*context.measured_senders, *(senders or ())}
    for _ in range(MAX_PASS_COUNT):
        terms, had_coincidence = describe_terms(channel), channel.model.noise.has_coincidence
        had_spread = channel.tests["is_variance"] & (channel.tests["score"] > VISIBLE_SCORE)
        fits = _update_tests_once(channel, senders, context, previous, searched_senders)
        searched_senders = list_changed_senders(terms, describe_terms(channel))
        has_lost_spread = (had_spread & ~channel.tests["is_variance"]).any()  # It has widened the errors.
        if not (searched_senders or has_lost_spread or channel.model.noise.has_coincidence > had_coincidence):
            break
        senders = None
    return fits[-1] if fits and fits[-1].segment is channel.model.segments[-1] else None


def update_fit(channel: ChannelState, senders: Collection[int] | None) -> ChannelFit:
    """Store what the newest segment shows. `senders` is None if a new own lag outdates the noise model."""
    if senders is None:
        channel.model.noise.fitted_count = 0
    fit = fit_channel(channel.model.segments, channel, senders)
    for name in ChannelModel.__struct_fields__:
        setattr(channel.model, name, getattr(fit.model, name))
    return fit


def _update_tests_once(
    channel: ChannelState,
    senders: set[int] | None,
    context: PairContext,
    previous: Table,
    searched_senders: set[int],
) -> list[SegmentFit]:
    """The decisions start from the `previous` tests, because an earlier pass had a wrong model."""
    fit = update_fit(channel, senders)
    if fit.senders and fit.segment_fits:
        indexes = mark_members(channel.tests["sender"], fit.senders).nonzero()[0]
        history = load_history(context, channel, indexes)
        for name in ("cleared", "first_deflection", "error", "rule_id", "deficit", "raw_bound"):
            history.tests[name] = previous[name][indexes]
        measurement = measure_tests(channel, fit, indexes, history)
        if discard_reversed_looks(
            channel, fit.segment_fits, history.tests, measurement.assessments, context.pairs
        ):
            return _update_tests_once(channel, set(fit.senders), context, previous, searched_senders)
        channel.model.noise.placebo_factor = measurement.placebo_factor
        if (newest := fit.segment_fits[-1]).segment is channel.model.segments[-1]:
            design = newest.design
            ramp = design.columns[:, design.ramp_index] * newest.coefficients[design.ramp_index]
            level = design.scale * (design.level + compute_median(newest.residuals + ramp))
            channel.model.baseline = newest.segment.baseline + level
        isolated = isolate_probes(channel, measurement, history)
        coincidences = measure_coincidences(channel, fit.segment_fits, history.tests)
        exclusions, tests = measure_exclusions(channel, isolated, history), history.tests.copy()
        measured = MeasuredTests(
            isolated, exclusions, coincidences, channel.planned_ranges, channel.is_calibrated
        )
        required_windows = apply_model_rules(channel, measured, history, tests)
        write_responses(context, channel, fit.senders, tests, measurement)
        noise = channel.model.noise
        noise.has_coincidence &= not fit.is_refit  # Only a refit measures all tests.
        noise.has_coincidence |= bool((coincidences.residual_scores > SIGNIFICANT_SCORE).any())
        write_irregularities(
            channel, fit.segment_fits, tests, isolated, coincidences, history, searched_senders
        )
        logged_effects = predict_effects(channel, tests, lambda x: context.loops[context.pairs[x].sender])
        expected_effects = np.where(history.previous_effects, history.previous_effects, logged_effects)
        write_suspects(channel, tests, measurement, expected_effects)
        write_response_times(context, channel, fit.senders, tests, measurement, history)
        required_windows |= _await_earlier_responses(channel, tests, isolated, history)
        for test, windows in required_windows.items():
            pair = context.pairs[tests["sender"][test]]
            by_channel = pair.required_windows
            by_channel[channel.model.id] = sorted({*by_channel.get(channel.model.id, ()), *windows})
            expiries = pair.window_expiries.setdefault(channel.model.id, {})
            expiries[int(tests["probe"][test])] = float(measurement.assessments[test].window_expiry)
        channel.tests[indexes] = tests
        _apply_rules(context, channel, fit.segment_fits, indexes, history)
    return fit.segment_fits


def _count_looks(channel: ChannelState, fits: Sequence[SegmentFit]) -> IndexArray:
    """Return the number of valid looks at each of the channel's tests."""
    parts = ((*channel.find_tests(x.design.looks), x.design.looks["is_valid"]) for x in fits)
    indexes = np.concatenate([x[is_found & is_valid] for x, is_found, is_valid in parts])
    return np.bincount(indexes, minlength=len(channel.tests))


def _apply_rules(
    context: PairContext,
    channel: ChannelState,
    fits: Sequence[SegmentFit],
    indexes: IndexArray,
    history: History,
) -> None:
    """Apply the independent rules to the tests at `indexes`, except those that a closed pair has cleared."""
    senders = history.tests["sender"]
    is_selected = np.isfinite(channel.tests["error"][indexes])
    if context.is_open is not None:
        is_selected &= context.is_open[senders] | (history.tests["cleared"] == 0)
    raw_history = raw_readings.RawHistory(
        indexes,
        history.tests,
        _count_looks(channel, fits)[indexes],
        np.array([pair.is_confirmed for pair in context.pairs])[senders],
        np.array([pair.is_washed_out for pair in context.pairs])[senders],
        np.array([len(pair.attempt.traces) if pair.attempt else 0 for pair in context.pairs])[senders],
    )
    results = raw_readings.evaluate_rule(
        raw_readings.RawFit(channel.copy_state(), fits), raw_history.select_tests(is_selected)
    )
    write_results(channel, results, context.pairs)


def _await_earlier_responses(
    channel: ChannelState, tests: Table, fit: Measurement, history: History
) -> dict[int, tuple[TimeSpan, ...]]:
    """Keep a coupled sender's other probes open until their times of day, and return those windows.

    Such a test can end without a clearance, for which the recurrence rule waits before it requires them.
    """
    windows = {
        test: x.required_windows
        for test, x in fit.assessments.items()
        if x.required_windows and test in history.response_times and not tests["deficit"][test]
    }
    tests["deficit"][list(windows)] = compute_first_deficit(1 - channel.settings.detection_probability)
    return windows
