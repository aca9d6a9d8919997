"""Describes a finished assessment in the units of the fleet."""

import math
from collections.abc import Mapping

import numpy as np

from vantra.diagnosis.assessment import Assessment
from vantra.diagnosis.cases import Target
from vantra.diagnosis.curves import Curve
from vantra.diagnosis.directions import (
    MAX_LEVEL,
    Direction,
    compute_bounded_value,
    compute_values,
    scale_direction,
    split_sides,
)
from vantra.diagnosis.limits import CHECK_STANDARD_ERRORS, exceeds_tolerance
from vantra.protocol.diagnoses import (
    SHORTENED_REASON,
    ChannelDiagnosis,
    CurvePoint,
    DiagnosisRecord,
    JointCheck,
    ParameterLimit,
    ResponseCurve,
    SideResponse,
    SustainedCheck,
    list_provisional_receivers,
)
from vantra.protocol.verdicts import UndecidedReason

# The stored curve is within this fraction of the tolerance, or of its own size, of the fitted one.
CURVE_RESOLUTION = 0.02
CONFIRMED_PROBABILITY = 0.95
# Twice the standard error that all refinements of one level reach. No smaller tolerance can be verified.
MIN_TOLERANCE_NOISE_UNITS = 0.25
# Of the hold cap. The planner's pushes take 3/8 or more, unless void attempts or long lags shorten them.
MIN_SUSTAINED_CAP_FRACTION = 0.25


def build_diagnosis(
    assessment: Assessment, sweep_id: int, now: float, abandoned: Mapping[str, str]
) -> DiagnosisRecord:
    case, measured = assessment.case, assessment.measured_targets
    receivers = {verdict.receiver for verdict in case.verdicts}
    missing = receivers - {target.receiver for target in case.targets}
    missing.update(target.receiver for target in case.targets if target not in measured)
    inconclusive = assessment.list_inconclusive_targets() + [
        x for x in measured if x.tolerance < MIN_TOLERANCE_NOISE_UNITS * assessment.measure_noise_unit(x)
    ]
    durations = [
        (x, y.seconds) for x, test in assessment.sustained_tests.items() for y in test.results.values()
    ]
    durations += [
        (x, max(check.push_seconds)) for x, check in assessment.raw_checks.items() if check.push_seconds
    ]
    shortened = [x for x, seconds in durations if seconds < MIN_SUSTAINED_CAP_FRACTION * x.max_hold_seconds]
    return DiagnosisRecord(
        case.sender.id,
        sweep_id,
        now,
        assessment.list_tokens(),
        assessment.max_level / MAX_LEVEL,
        tuple(_describe_limit(assessment, name) for name in case.sender.parameters) if measured else (),
        tuple(_describe_channel(assessment, target) for target in measured),
        (),
        tuple(sorted(receivers)),
        {x.receiver: SHORTENED_REASON for x in shortened}
        | {x.receiver: UndecidedReason.INCONCLUSIVE.value for x in inconclusive}
        | list_provisional_receivers(case.verdicts)
        | dict.fromkeys(sorted(missing), UndecidedReason.MISSING_READINGS.value)
        | dict(abandoned),
        tuple(case.verdicts),
        min((seconds for _, seconds in durations), default=0.0),
    )


def _describe_limit(assessment: Assessment, name: str) -> ParameterLimit:
    sender = assessment.case.sender
    parameter = sender.parameters[name]
    sides = [((name, sign),) for sign in (-1.0, 1.0)]
    low, high = (assessment.levels.get(side, MAX_LEVEL) for side in sides)
    low_cause, high_cause = map(assessment.causes.get, sides)
    return ParameterLimit(
        sender.id,
        name,
        parameter.low if low == MAX_LEVEL else compute_bounded_value(parameter, -low / MAX_LEVEL),
        parameter.high if high == MAX_LEVEL else compute_bounded_value(parameter, high / MAX_LEVEL),
        parameter.neutral,
        parameter.low,
        parameter.high,
        (low_cause.receiver, low_cause.channel.id) if low_cause else None,
        (high_cause.receiver, high_cause.channel.id) if high_cause else None,
    )


def _describe_channel(assessment: Assessment, target: Target) -> ChannelDiagnosis:
    sender, lag = assessment.case.sender, assessment.lags[target]
    joint, test = assessment.joint_estimates.get(target), assessment.sustained_tests.get(target)

    def describe_check(
        push: Direction, effect: float, error: float
    ) -> tuple[dict[str, float], float, float, bool]:
        return compute_values(sender, push), effect, error, exceeds_tolerance(target, effect, error)

    checks = [
        JointCheck(*describe_check(x, *result))
        for x, result in (joint.get_results() if joint else {}).items()
    ]
    raw_check = assessment.raw_checks.get(target)
    pushed_names = {side[0][0] for side in assessment.case.sides}
    return ChannelDiagnosis(
        target.receiver,
        target.channel.id,
        target.moment,
        target.channel.unit,
        "minimize" if target.moment == "variance" else target.channel.goal,
        float(target.summary.min_effect),
        float(target.tolerance),
        float(lag.time_constant),
        float(lag.delay),
        tuple(_describe_curve(assessment, target, x) for x in sender.parameters if x in pushed_names),
        tuple(checks),
        next(x.unheld_loops for x in assessment.case.verdicts if x.receiver == target.receiver),
        tuple(
            SustainedCheck(*describe_check(x.push, x.effect, x.error), x.seconds)
            for x in (test.results.values() if test else ())
        ),
        float(test.slow_lag.total_seconds) if test and test.slow_lag else None,
        {
            name: _describe_steady_range(assessment, target, name)
            for name in sorted({x[0][0] for x in (test.steady_levels if test else ())})
        },
        raw_check.horizon_seconds if raw_check else None,
        bool(raw_check and raw_check.has_excursion_harm),
        target.sender_count,
    )


def _describe_steady_range(assessment: Assessment, target: Target, name: str) -> tuple[float, float]:
    parameter, levels = (
        assessment.case.sender.parameters[name],
        assessment.sustained_tests[target].steady_levels,
    )
    low, high = (
        compute_bounded_value(parameter, sign * levels.get(((name, sign),), MAX_LEVEL) / MAX_LEVEL)
        for sign in (-1.0, 1.0)
    )
    return low, high


def _describe_curve(assessment: Assessment, target: Target, name: str) -> ResponseCurve:
    parameter, tolerance = assessment.case.sender.parameters[name], float(target.tolerance)
    sides, points, fitted = [], [], {parameter.neutral: 0.0}
    for sign in (-1.0, 1.0):
        side = ((name, sign),)
        if (curve := assessment.curves[target].get(side)) is None:
            continue

        def get_value(level: int, sign: float = sign) -> float:
            return compute_bounded_value(parameter, sign * level / MAX_LEVEL)

        samples = curve.samples[:, : assessment.max_levels[side] + 1]
        medians = np.median(samples, axis=0).tolist()
        level = int(np.abs(medians).argmax())
        shape, probability, knee = curve.summarize_shape(
            _is_response_confirmed(assessment, target, side, level)
        )
        sides.append(
            SideResponse(
                "high" if sign > 0 else "low",
                shape,
                probability,
                None if knee is None else get_value(knee),
                tolerance * medians[level],
                tolerance * float(samples[:, level].std()),
            )
        )
        levels, effects, covariance = (array.tolist() for array in curve.points)
        points += [
            CurvePoint(get_value(level), tolerance * effects[row], tolerance * covariance[row][row] ** 0.5)
            for row, level in enumerate(levels)
        ]
        fitted |= {get_value(level): tolerance * medians[level] for level in _select_vertices(medians)}
    points.sort(key=lambda point: point.value)
    values = tuple(sorted(fitted))
    return ResponseCurve(name, tuple(sides), tuple(points), values, tuple(fitted[x] for x in values))


def _is_response_confirmed(assessment: Assessment, target: Target, side: Direction, level: int) -> bool:
    """Return whether two independent measurements support the curve's sign at `level`.

    The curve assumes Gaussian noise, so it follows a single outlier. One measurement may be the part of
    the verdict's effect that the other parameters do not explain.
    """
    curve = assessment.curves[target][side]
    sign = np.sign(np.median(curve.samples[:, level]))
    if np.mean(sign * curve.samples[:, level] > 0) < CONFIRMED_PROBABILITY:
        return False
    curves, verdict_level = assessment.curves[target], round(MAX_LEVEL * target.verdict_amplitude)
    for effect in target.effects:
        sides = split_sides(assessment.case.probes[effect.probe_index])
        others = sum((curves[x].samples[:, verdict_level] for x in sides if x != side), np.zeros(1))
        remainder = sign * (effect.effect - target.tolerance * others.mean())
        error = math.hypot(effect.effect_error, target.tolerance * others.std())
        if side in sides and remainder > CHECK_STANDARD_ERRORS * error:
            return True
    counts = [assessment.count_pulses(target, scale_direction(side, x)) for x in curve.points.levels.tolist()]
    return _compute_robust_score(curve, counts) > CHECK_STANDARD_ERRORS


def _compute_robust_score(curve: Curve, pulse_counts: list[int]) -> float:
    """Return the size of the fitted curve in standard errors, without the single pulse that adds most."""
    levels, effects, covariance = curve.points
    fitted = curve.compute_medians()[levels]

    def compute_score(rows: list[int]) -> float:
        weights = np.linalg.solve(covariance[np.ix_(rows, rows)], fitted[rows])
        return float(weights @ effects[rows]) / math.sqrt(max(float(weights @ fitted[rows]), 1e-12))

    rows = list(range(len(levels)))
    return min(
        (compute_score([x for x in rows if x != row or pulse_counts[row] > 1]) for row in rows), default=0.0
    )


def _select_vertices(effects: list[float]) -> list[int]:
    """Return few levels between which `effects` is linear, to within `CURVE_RESOLUTION`."""
    levels, exact = [0, len(effects) - 1], np.array(effects)
    while True:
        errors = np.abs(np.interp(np.arange(len(exact)), levels, exact[levels]) - exact)
        errors /= np.maximum(np.abs(exact), 1)
        if errors.max() <= CURVE_RESOLUTION:
            return levels
        levels = sorted([*levels, int(errors.argmax())])
