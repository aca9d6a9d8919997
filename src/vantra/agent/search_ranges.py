"""The bounds of an agent without `limits`, for the parameters whose search range its tuner has declared.

The owner has accepted that range, and the fleet's range with which the loop joined. A wider one is refused.
"""

from collections.abc import Mapping

from vantra.fleet.model import Loop

Ranges = dict[str, tuple[float, float]]


class SearchRanges:
    def __init__(self) -> None:
        # Both are replaced, never mutated, as the tuner's thread writes one and a marker keeps the other.
        self._search_ranges: Ranges = {}
        self.initial_ranges: Ranges = {}  # By parameter: the fleet's first `low` and `high`, sorted.

    def record_search_range(self, name: str, minimum: float, maximum: float) -> None:
        bounds = (*self._search_ranges.get(name, ()), float(minimum), float(maximum))
        self._search_ranges = self._search_ranges | {name: (min(bounds), max(bounds))}

    def record_loop(self, loop: Loop) -> None:
        ranges = {name: (min(x.low, x.high), max(x.low, x.high)) for name, x in loop.parameters.items()}
        self.initial_ranges = ranges | self.initial_ranges

    def find_violation(self, values: Mapping[str, float]) -> str | None:
        """Describe the first value that is beyond both ranges of its parameter, if there is one."""
        for name, value in values.items():
            searched, initial = self._search_ranges.get(name), self.initial_ranges.get(name)
            if searched and initial and not min(*searched, *initial) <= value <= max(*searched, *initial):
                return (
                    f"{name}={value!r} is outside the tuner's search range {searched!r} and the fleet's "
                    f"first range {initial!r}; set limits to allow it"
                )
        return None
