"""Test a suspect's train on fresh readings (P6).

Nothing that enters the test depends on the draw: the channel's model is that of earlier holds, and
disturbances are selected with a free amplitude for every cell of the train.
"""

import math
import zlib
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from scipy.ndimage import median_filter

from vantra.detection.channel import STRONG_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.confirmation import aligned, budget, cfar
from vantra.detection.confirmation.draws import Draw, describe_draw
from vantra.detection.confirmation.raw_trains import select_raw_train
from vantra.detection.evidence import EXPLORER_DTYPE, LOOK_DTYPE, Segment
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.model.design import NO_INDEX, Design, compute_median
from vantra.detection.model.events import SIGNIFICANT_SCORE, list_edges
from vantra.detection.model.isolated_values import mark_isolated_readings, measure_rate_changes
from vantra.detection.model.probe_shape import ProbeShape, compute_shape_responses
from vantra.detection.model.regression import SegmentFit, share_lines
from vantra.detection.model.survey import build_survey_columns
from vantra.detection.readings.phases import CompletedPush
from vantra.detection.readings.sensor import BLOCK_LENGTH
from vantra.experiment.lag import FloatArray
from vantra.protocol.rounds import SlotDesign, TrainDesign
from vantra.protocol.verdicts import EvidenceTrace

# An attempt fails when its level falls to this fraction of the initial one.
MIN_LEVEL_FRACTION = 0.3
MAX_TRAIN_COUNT = 8  # Or after this many trains, so that the next attempt has longer ones.
# An attempt whose level has grown continues, as the next would start lower. This bounds its stored traces.
MAX_GROWING_TRAIN_COUNT = 32
# Parameters follow a train if they share this fraction of its variance.
MIN_RELAYED_FRACTION = 0.4


def _replace_columns(
    design: Design, is_kept: NDArray[np.bool_], added: FloatArray, deviation: float
) -> Design:
    """Return `design` with `added` first, and without looks."""
    count = added.shape[1]
    indexes = np.full(count + int(is_kept.sum()), NO_INDEX)
    return design._replace(
        looks=design.looks[:0],
        columns=np.column_stack([added, design.columns[:, is_kept]]),
        deviations=np.append(np.full(count, deviation), design.deviations[is_kept]),
        owners=indexes,
        sources=indexes,
        is_curve_error=np.append(np.zeros(count, bool), design.is_curve_error[is_kept]),
    )


def _fit_without_draw(
    channel: ChannelState, segment: Segment, look: int, test: int, draw: Draw
) -> tuple[SegmentFit, FloatArray] | None:
    """Return a fit of everything but the train, and the response to a step at each of its boundaries.

    For a probe with its own shape, the steps are at the readings instead.
    """
    sender, probe, effect = channel.tests[test].item()[:3]
    boundaries = draw.boundaries - segment.start
    explorers, model = np.frombuffer(segment.explorers, EXPLORER_DTYPE), channel.build_signal_model()
    # A covariate can react to the draw, so only loops that the verdict names as possible relays are
    # subtracted. If their parameters follow the draw and explain the response, nothing is left to detect.
    logs = [log for log in segment.logs if log.sender in explorers["sender"][explorers["is_unavailable"]]]
    segment = replace(segment, logs=logs)
    if not (design := channel.build_design(segment, model, look)):
        return None
    steps = model.get_lag(sender).compute_step_responses(design.times, boundaries).T
    if model.own_shape and model.get_lag(sender) == model.own_lag:
        steps = model.own_shape.compute_values(design.times[:, None] - boundaries)
    cells = (steps[:, :-1] - steps[:, 1:])[:, draw.is_candidate]
    if model.get_shape(sender, probe):  # Its response may change at any later reading.
        is_later = design.times > boundaries[0]
        steps, cells = np.tri(len(is_later))[:, is_later], np.eye(len(is_later))[:, is_later]
    fit = SegmentFit(
        segment, _replace_columns(design, design.sources != look, cells, abs(effect) / design.scale), model
    )
    fit.fit_exposure()
    fit.products[np.diag_indices(cells.shape[1])] += 1e12  # The cells only served to select disturbances.
    fit.solve_equations(fit.products[:-1])
    if model.lines:
        designs = ((x, channel.build_design(x, model)) for x in channel.model.segments)
        share_lines([*(SegmentFit(x, y, model) for x, y in designs if y), fit])
    return fit, steps


def _transform_readings(channel: ChannelState, fit: SegmentFit, test: int) -> FloatArray | None:
    """Return the series that shows a change of the spread, or of the rate of isolated values; else None.

    The rate's score is that of the earlier holds.
    """
    sender, probe = channel.tests[test].item()[:2]
    design, segment = fit.design, fit.segment
    if channel.tests["is_variance"][test]:
        values = design.values - design.columns @ fit.coefficients
        deviations = np.abs(values - median_filter(values, BLOCK_LENGTH + 1, mode="mirror"))
        return np.asarray(math.sqrt(math.pi / 2) * deviations)
    if channel.model.sensor.caused_values and fit.model.get_shape(sender, probe):
        [change] = measure_rate_changes(channel, [(sender, probe)])
        is_isolated = mark_isolated_readings(channel, segment, design.times)
        if change.score > SIGNIFICANT_SCORE and not is_isolated.all():
            return np.asarray((design.values - compute_median(design.values[~is_isolated])) * is_isolated)
    return None


def _measure_steps(
    fit: SegmentFit, steps: FloatArray, window: slice, series: FloatArray | None
) -> cfar.Steps:
    """Test `series` without the noise model, or else the readings with it."""
    if series is not None:
        tested = np.column_stack([steps, series])[window]
        residuals, window = tested - tested.mean(axis=0), slice(None)
    else:
        tested, residuals = fit.project_series(steps)
    products = tested.T @ residuals
    return cfar.Steps(products[:-1, :-1], products[:-1, -1], residuals[window, -1])


def _bind_shape(
    fit: SegmentFit, look: int, shape: ProbeShape, boundaries: FloatArray
) -> Callable[[NDArray[np.bool_]], FloatArray]:
    """Return `Steps.compute_changes`. The response continues from the probe's earlier pulses in the hold."""
    times, row = fit.design.times[fit.design.times > boundaries[0]], shape.build_row()
    earlier = list_edges(fit.segment, *np.frombuffer(fit.segment.looks, LOOK_DTYPE)[look].item()[:2])
    earlier = earlier[earlier[:, 1] < boundaries[0]]
    edges = np.vstack([earlier, np.column_stack([boundaries[:-1], boundaries[1:]])])

    def compute_changes(schedules: NDArray[np.bool_]) -> FloatArray:
        is_pushed = np.vstack([np.zeros(schedules.shape[1], bool), schedules])  # The first has no train.
        is_pushed = np.pad(is_pushed, ((0, 0), (len(earlier), 0)), constant_values=True)
        responses, remainders = compute_shape_responses(times, edges, row, is_pushed)
        levels = np.minimum(responses + shape.initial_fraction * remainders, 1.0).T
        return np.asarray(np.diff(levels[1:] - levels[0], prepend=0.0))

    return compute_changes


def _is_relayed(fit: SegmentFit, response: FloatArray, window: slice, effect: float) -> bool:
    """Return whether an unheld loop's parameters follow `response`, and explain most of its `effect`.

    This depends on the draw, but it only ever rejects a detection.
    """
    design, logs = fit.design, fit.segment.logs
    if not logs or not np.ptp(response[window]):
        return False
    shapes = (build_survey_columns(design.times, log, fit.model.get_lag(log.sender)) for log in logs)
    # The other pulses move the parameters too, so they are projected out of every series.
    series = fit.project_series(np.column_stack([design.subtracted, response, *shapes]))[1][window]
    series[:, 0] += series[:, -1]
    covariance = np.cov(series[:, :-1].T)
    variances = covariance.diagonal() + 1e-12
    best = 2 + int((covariance[0] ** 2 / variances)[2:].argmax())
    slope = covariance[1, best] / variances[best]
    shared_fraction = slope * covariance[1, best] / variances[1]
    information = variances[1] * max(1 - shared_fraction, 1e-9)
    direct_effect = (covariance[0, 1] - slope * covariance[0, best]) / information
    explained = direct_effect**2 * information
    residual = variances[0] - covariance[0, best] ** 2 / variances[best] - explained
    is_visible = explained * (len(series) - 3) > VISIBLE_SCORE**2 * residual
    return bool(shared_fraction > MIN_RELAYED_FRACTION and not (is_visible and direct_effect / effect > 0.5))


def _build_trace(
    ledger: Ledger,
    channel: ChannelState,
    push: CompletedPush,
    fit: SegmentFit,
    response: FloatArray,
    window: slice,
) -> EvidenceTrace:
    """`response` is that to the drawn pulses, or 0 for a change of the spread."""
    design, segment = fit.design, fit.segment
    whitened, residuals = fit.project_series(response[:, None])
    effect = whitened[:, 0] @ residuals[:, 1] / (whitened[:, 0] @ residuals[:, 0] + 1e-12)
    coefficients = fit.coefficients - effect * fit.covariance @ (fit.whitened[:, :-1].T @ whitened[:, 0])
    fitted, values = effect * response[window], design.values[window]
    noise = values - fitted - design.columns[window] @ coefficients
    values = values + design.subtracted[window]
    fitted += compute_median(values - fitted)
    readings, adjusted, fitted = (
        segment.baseline + design.scale * x for x in (values, fitted + noise - compute_median(noise), fitted)
    )
    return EvidenceTrace(
        push.sender,
        ledger.loop.id,
        channel.model.id,
        push.token,
        (segment.start + design.times[window]).tolist(),
        readings.tolist(),
        [(start, end) for start, end in push.edges.tolist()],
        adjusted.tolist(),
        fitted.tolist(),
        [0],
    )


def confirm_suspect(
    ledger: Ledger,
    suspect: Suspect,
    segment: Segment,
    look: int,
    push: CompletedPush,
    design: TrainDesign | SlotDesign,
    grant: float,
    log_ratios: FloatArray | None = None,
) -> tuple[cfar.EdgeResult, list[EvidenceTrace]] | None:
    """Spend the pair's level on one train or slot. Return the edges and the attempt's traces of a detection.

    A new attempt spends `grant`. An aligned train has `log_ratios`, which replace the ranking of schedules.
    """
    channel, evidence = ledger.channels[suspect.channel], ledger.evidence
    sender, probe, effect = channel.tests[suspect.test].item()[:3]
    draw = describe_draw(push, design)
    schedule, boundaries, pair = draw.schedule, draw.boundaries - segment.start, ledger.pairs[sender]
    if not (result := _fit_without_draw(channel, segment, look, suspect.test, draw)):
        if log_ratios is not None:  # Through relays, the usable readings can depend on the draw.
            budget.charge_aborted_train(evidence, pair, ledger.settings.false_alarm_rate, grant)
        return None
    (fit, steps), is_variance = result, bool(channel.tests["is_variance"][suspect.test])
    raw_train = select_raw_train(channel, segment, (sender, probe), boundaries)
    if raw_train is None and isinstance(design, TrainDesign) and design.opposite_probe_index is not None:
        return None  # The model's terms for the opposite probe depend on the draw.
    attempt, pair.attempt = pair.attempt, None
    if attempt is None or (attempt.channel, attempt.probe) != (suspect.channel, probe):
        sign, rate = math.copysign(1.0, effect), ledger.settings.false_alarm_rate
        attempt = budget.start_attempt(evidence, pair, suspect.channel, probe, sign, rate, grant)
    shape = fit.model.get_shape(sender, probe)
    end = boundaries[-1] + fit.model.get_lag(sender).total_seconds
    first, last = fit.design.times.searchsorted([boundaries[0], math.inf if shape else end])
    window, scale = slice(max(first - 2, 0), last + 2), fit.design.scale
    rng = np.random.default_rng([push.token, zlib.crc32(ledger.loop.id.encode())])
    equations = _measure_steps(fit, steps, window, _transform_readings(channel, fit, suspect.test))
    if shape:
        equations = equations._replace(compute_changes=_bind_shape(fit, look, shape, boundaries))
    tested, train_count = raw_train.measure_steps(scale) if raw_train else equations, len(attempt.traces) + 1
    if log_ratios is None:
        size = attempt.sign * abs(effect) / scale
        edges = cfar.evaluate_edges(
            schedule, tested, size, attempt.level, rng, train_count, alternatives=draw.alternatives
        )
    else:
        pair.needs_held_relays |= aligned.has_late_response(
            schedule, tested, channel.model.noise.placebo_factor
        )
        edges = aligned.evaluate_edges(
            schedule, tested, log_ratios, attempt.sign, attempt.level, train_count, pair.needs_held_relays
        )
    response = steps @ equations.compute_changes(schedule[None])[0] * (not is_variance)
    shown = window
    if isinstance(design, SlotDesign):  # Most of its window has the pulses of other senders.
        edges_seconds = push.edges[0] - segment.start + (0.0, end - boundaries[-1])
        first, last = fit.design.times.searchsorted(edges_seconds)
        shown = slice(max(first - 2, 0), last + 2)
    trace = _build_trace(ledger, channel, push, fit, response, shown)
    if raw_train:
        trace = raw_train.replace_readings(trace, schedule, scale * (edges.rise - edges.fall) / 2)
    attempt.traces.append(trace)
    if edges.is_detection and not _is_relayed(fit, response, window, (edges.rise - edges.fall) / 2):
        budget.refund_attempt(evidence, attempt)
        edges = edges._replace(
            rise=edges.rise * scale, fall=edges.fall * scale, threshold=edges.threshold * scale
        )
        if len(attempt.traces) > 1:  # The last train's own p-value ignores the earlier trains.
            edges = edges._replace(p_value=attempt.initial_level)
        return edges, attempt.traces
    max_count = MAX_GROWING_TRAIN_COUNT if edges.next_level > attempt.initial_level else MAX_TRAIN_COUNT
    if edges.next_level > MIN_LEVEL_FRACTION * attempt.initial_level and len(attempt.traces) < max_count:
        attempt.level, pair.attempt = edges.next_level, attempt
    elif log_ratios is None or not (
        pair.needs_held_relays or channel.tests["score"][suspect.test] > STRONG_SCORE
    ):
        # Relays, or one bad reading, can fail an aligned train although the model describes its response.
        channel.tests["failure_count"][suspect.test] += 1
    return None
