"""The directions in which a diagnosis pushes, and the levels along them."""

from collections.abc import Mapping

from vantra.fleet.model import Loop, Parameter
from vantra.fleet.positions import compute_position, compute_value

# Level 0 is neutral, and this level is the end of a direction.
MAX_LEVEL = 100
_POSITION_DIGITS = 4  # Enough for a level of a direction whose positions are themselves levels.

# The (name, position) of each parameter that is not neutral, sorted. A side is a direction with one
# parameter, at -1 or 1.
Direction = tuple[tuple[str, float], ...]


def build_direction(positions: Mapping[str, float]) -> Direction:
    rounded = ((name, round(position, _POSITION_DIGITS)) for name, position in positions.items())
    return tuple(sorted(item for item in rounded if item[1]))


def scale_direction(direction: Direction, level: int) -> Direction:
    return build_direction({name: position * level / MAX_LEVEL for name, position in direction})


def round_direction(direction: Direction) -> Direction:
    """Move each parameter to the nearest level of its side."""
    return build_direction({name: round(x * MAX_LEVEL) / MAX_LEVEL for name, x in direction})


def find_level(direction: Direction, push: Direction) -> int | None:
    """Return the level of `push` along `direction`, or None if it lies elsewhere."""
    if len(push) != len(direction) or push[0][0] != direction[0][0]:
        return None
    level = round(MAX_LEVEL * push[0][1] / direction[0][1])
    return level if 0 < level <= MAX_LEVEL and scale_direction(direction, level) == push else None


def split_sides(direction: Direction) -> list[Direction]:
    return [((name, 1.0 if position > 0 else -1.0),) for name, position in direction]


def list_probe_directions(loop: Loop) -> list[Direction]:
    return [convert_values(loop, loop.compute_push_values(index)) for index in range(loop.probe_count)]


def convert_values(loop: Loop, values: Mapping[str, float]) -> Direction:
    return build_direction({name: compute_position(loop.parameters[name], x) for name, x in values.items()})


def compute_bounded_value(parameter: Parameter, position: float) -> float:
    """Return the value without rounding residue, which could put it beyond an extreme."""
    return sorted((parameter.low, float(f"{compute_value(parameter, position):.14g}"), parameter.high))[1]


def compute_values(loop: Loop, push: Direction) -> dict[str, float]:
    return {name: compute_bounded_value(loop.parameters[name], position) for name, position in push}
