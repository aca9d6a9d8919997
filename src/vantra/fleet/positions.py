"""A parameter's position is -1 at `low`, 0 at `neutral` and 1 at `high`, linear on each side."""

from vantra.fleet.model import Parameter


def compute_position(parameter: Parameter, value: float) -> float:
    change = value - parameter.neutral
    span = _get_span(parameter, is_high=change * (parameter.high - parameter.low) > 0)
    return change / span if span else 0.0


def compute_value(parameter: Parameter, position: float) -> float:
    return parameter.neutral + position * _get_span(parameter, is_high=position > 0)


def _get_span(parameter: Parameter, *, is_high: bool) -> float:
    """A side whose extreme equals `neutral` has the scale of the other, because a tuner can go beyond it."""
    span = parameter.high - parameter.neutral if is_high else parameter.neutral - parameter.low
    return span or parameter.high - parameter.low
