"""A parameter's position is -1 at `low`, 0 at `neutral` and 1 at `high`, linear on each side."""

from vantra.fleet.model import Parameter


def compute_position(parameter: Parameter, value: float) -> float:
    change = value - parameter.neutral
    high_span, low_span = parameter.high - parameter.neutral, parameter.neutral - parameter.low
    span = (high_span if change * (high_span + low_span) > 0 else low_span) or high_span + low_span
    return change / span if span else 0.0


def compute_value(parameter: Parameter, position: float) -> float:
    span = parameter.high - parameter.neutral if position > 0 else parameter.neutral - parameter.low
    return parameter.neutral + position * span
