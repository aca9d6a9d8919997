"""Describes a finished assessment in the units of the fleet."""

from collections.abc import Mapping

import numpy as np

from vantra.diagnosis.assessment import Assessment, exceeds_tolerance
from vantra.diagnosis.cases import Target
from vantra.diagnosis.directions import MAX_LEVEL, compute_bounded_value, compute_values
from vantra.protocol.diagnoses import (
    ChannelDiagnosis,
    CurvePoint,
    DiagnosisRecord,
    JointCheck,
    ParameterLimit,
    ResponseCurve,
    SideResponse,
)
from vantra.protocol.verdicts import UndecidedReason

# The stored curve is within this fraction of the tolerance, or of its own size, of the fitted one.
CURVE_RESOLUTION = 0.02
# Twice the standard error that all refinements of one level reach. No smaller tolerance can be verified.
MIN_TOLERANCE_NOISE_UNITS = 0.25


def build_diagnosis(
    assessment: Assessment, sweep_id: int, now: float, abandoned: Mapping[str, str]
) -> DiagnosisRecord:
    case, measured = assessment.case, assessment.measured_targets
    receivers = {verdict.receiver for verdict in case.verdicts}
    missing = receivers - {target.receiver for target in case.targets}
    missing.update(target.receiver for target in case.targets if target not in measured)
    inconclusive = assessment.unexplained_targets + [
        x for x in measured if x.tolerance < MIN_TOLERANCE_NOISE_UNITS * x.summary.noise_unit
    ]
    return DiagnosisRecord(
        case.sender.id,
        sweep_id,
        now,
        assessment.list_tokens(),
        assessment.max_level / MAX_LEVEL,
        tuple(_describe_limit(assessment, name) for name in case.sender.parameters) if measured else (),
        tuple(_describe_channel(assessment, target) for target in measured),
        tuple(case.tolerances.values()),
        tuple(sorted(receivers)),
        {x.receiver: UndecidedReason.INCONCLUSIVE.value for x in inconclusive}
        | dict.fromkeys(sorted(missing), UndecidedReason.MISSING_READINGS.value)
        | dict(abandoned),
        tuple(case.verdicts),
    )


def _describe_limit(assessment: Assessment, name: str) -> ParameterLimit:
    sender = assessment.case.sender
    parameter = sender.parameters[name]
    (low, low_cause), (high, high_cause) = (
        assessment.limits.get(((name, sign),), (MAX_LEVEL, None)) for sign in (-1.0, 1.0)
    )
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
    sender, lag, checks = assessment.case.sender, assessment.lags[target], []
    if joint := assessment.joint_estimates.get(target):
        errors = np.sqrt(np.diag(joint.covariance)).tolist()
        checks = [
            JointCheck(compute_values(sender, push), effect, error, exceeds_tolerance(target, effect, error))
            for push, effect, error in zip(joint.pushes, joint.effects.tolist(), errors, strict=True)
        ]
    pushed_names = {side[0][0] for side in assessment.curves}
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
    )


def _describe_curve(assessment: Assessment, target: Target, name: str) -> ResponseCurve:
    parameter, tolerance = assessment.case.sender.parameters[name], float(target.tolerance)
    sides, points, fitted = [], [], {parameter.neutral: 0.0}
    for sign in (-1.0, 1.0):
        if (curves := assessment.curves.get(((name, sign),))) is None:
            continue

        def get_value(level: int, sign: float = sign) -> float:
            return compute_bounded_value(parameter, sign * level / MAX_LEVEL)

        curve = curves[target]
        medians = np.median(curve.samples[:, : assessment.max_level + 1], axis=0).tolist()
        shape, probability, knee = curve.summarize_shape()
        knee_value, largest_effect = None if knee is None else get_value(knee), max(medians, key=abs)
        sides.append(
            SideResponse(
                "high" if sign > 0 else "low", shape, probability, knee_value, tolerance * largest_effect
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


def _select_vertices(effects: list[float]) -> list[int]:
    """Return few levels between which `effects` is linear, to within `CURVE_RESOLUTION`."""
    levels, exact = [0, len(effects) - 1], np.array(effects)
    while True:
        errors = np.abs(np.interp(np.arange(len(exact)), levels, exact[levels]) - exact)
        errors /= np.maximum(np.abs(exact), 1)
        if errors.max() <= CURVE_RESOLUTION:
            return levels
        levels = sorted([*levels, int(errors.argmax())])
